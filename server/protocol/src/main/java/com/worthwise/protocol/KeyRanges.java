package com.worthwise.protocol;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.KeyRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Operations on half-open key ranges, in which an empty end key is unbounded. */
public final class KeyRanges {
    public static final KeyRange ALL_KEYS = KeyRange.getDefaultInstance();

    private KeyRanges() {}

    public static KeyRange createRange(ByteString startKey, ByteString endKey) {
        return KeyRange.newBuilder().setStartKey(startKey).setEndKey(endKey).build();
    }

    public static boolean containsKey(KeyRange range, ByteString key) {
        return Keys.compareKeys(range.getStartKey(), key) <= 0 && isBelowEnd(key, range);
    }

    public static boolean containsRange(KeyRange outer, KeyRange inner) {
        return Keys.compareKeys(outer.getStartKey(), inner.getStartKey()) <= 0 && compareEnds(inner, outer) <= 0;
    }

    public static boolean isOverlapping(KeyRange left, KeyRange right) {
        return isBelowEnd(left.getStartKey(), right) && isBelowEnd(right.getStartKey(), left);
    }

    /** Returns the keys that two overlapping ranges share. */
    public static KeyRange intersectRanges(KeyRange left, KeyRange right) {
        KeyRange laterStart = Keys.compareKeys(left.getStartKey(), right.getStartKey()) >= 0 ? left : right;
        KeyRange earlierEnd = compareEnds(left, right) <= 0 ? left : right;
        return createRange(laterStart.getStartKey(), earlierEnd.getEndKey());
    }

    /** Returns {@code ranges} without the keys of {@code removed}, whose start key must be in the last of them. */
    public static List<KeyRange> subtractFromLastRange(List<KeyRange> ranges, KeyRange removed) {
        List<KeyRange> remaining = new ArrayList<>(ranges);
        KeyRange last = remaining.removeLast();
        if (!last.getStartKey().equals(removed.getStartKey())) {
            remaining.add(createRange(last.getStartKey(), removed.getStartKey()));
        }
        if (!removed.getEndKey().isEmpty() && containsKey(last, removed.getEndKey())) {
            remaining.add(createRange(removed.getEndKey(), last.getEndKey()));
        }
        return remaining;
    }

    /** Returns the share of the hashes after {@code prefix} that {@code range} covers, such as of a workspace's documents. */
    public static double computeShare(KeyRange range, ByteString prefix) {
        return (range.getEndKey().isEmpty() ? 1 : computePosition(range.getEndKey(), prefix))
                - computePosition(range.getStartKey(), prefix);
    }

    /** Returns the boundary that halves the hashes after {@code prefix} in {@code range}, to a precision of 32 bits. */
    public static ByteString computeMiddleKey(KeyRange range, ByteString prefix) {
        return interpolateKey(range, prefix, 0.5);
    }

    /** Returns the boundary below which {@code share} of those hashes lie. {@code share} must be below 1. */
    public static ByteString interpolateKey(KeyRange range, ByteString prefix, double share) {
        double position = computePosition(range.getStartKey(), prefix) + computeShare(range, prefix) * share;
        return ByteString.copyFrom(ByteBuffer.allocate(prefix.size() + Long.BYTES)
                .put(prefix.asReadOnlyByteBuffer())
                .putInt((int) (long) Math.scalb(position, Integer.SIZE))
                .array());
    }

    /** Returns {@code key} in hexadecimal, which sorts as the key does. */
    public static String formatKey(ByteString key) {
        return HexFormat.of().formatHex(key.toByteArray());
    }

    public static String formatRange(KeyRange range) {
        return "[" + formatKey(range.getStartKey()) + ", " + formatKey(range.getEndKey()) + ")";
    }

    private static double computePosition(ByteString key, ByteString prefix) {
        if (!key.startsWith(prefix)) {
            return Keys.compareKeys(key, prefix) < 0 ? 0 : 1;
        }
        double position = 0;
        for (int index = Math.min(key.size(), prefix.size() + Integer.BYTES) - 1; index >= prefix.size(); index--) {
            position = (position + Byte.toUnsignedInt(key.byteAt(index))) / 256;
        }
        return position;
    }

    private static boolean isBelowEnd(ByteString key, KeyRange range) {
        return range.getEndKey().isEmpty() || Keys.compareKeys(key, range.getEndKey()) < 0;
    }

    private static int compareEnds(KeyRange left, KeyRange right) {
        if (left.getEndKey().isEmpty() || right.getEndKey().isEmpty()) {
            return Boolean.compare(left.getEndKey().isEmpty(), right.getEndKey().isEmpty());
        }
        return Keys.compareKeys(left.getEndKey(), right.getEndKey());
    }
}
