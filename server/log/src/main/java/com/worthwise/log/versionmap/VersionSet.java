package com.worthwise.log.versionmap;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** A set of versions, of about 2 bytes each. It never has 0, which stands for no version. Not thread-safe. */
final class VersionSet {
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    /** By the high 32 bits of the versions, which a forced recovery changes. */
    private final NavigableMap<Integer, RoaringBitmap> bitmaps = new TreeMap<>();

    boolean containsVersion(long version) {
        RoaringBitmap bitmap = bitmaps.get(getHighBits(version));
        return bitmap != null && bitmap.contains((int) version);
    }

    void addVersion(long version) {
        if (version != 0) {
            getBitmap(version).add((int) version);
        }
    }

    void removeVersion(long version) {
        getBitmap(version).remove((int) version);
    }

    /** Adds a result of {@link #copySegment}. */
    void addSegment(long firstVersion, RoaringBitmap segment) {
        getBitmap(firstVersion).or(segment);
    }

    /** Returns the low 32 bits of the versions in a range that crosses no multiple of 2^32. */
    RoaringBitmap copySegment(long firstVersion, long versionCount) {
        long start = firstVersion & LOW_MASK;
        return getBitmap(firstVersion).selectRange(start, start + versionCount);
    }

    /** Returns the lowest version from {@code minVersion} on, or {@link Long#MAX_VALUE}. */
    long findNextVersion(long minVersion) {
        for (Map.Entry<Integer, RoaringBitmap> entry :
                bitmaps.tailMap(getHighBits(minVersion), true).entrySet()) {
            long lowBits = entry.getValue().nextValue(entry.getKey() == getHighBits(minVersion) ? (int) minVersion : 0);
            if (lowBits != -1) {
                return ((long) entry.getKey() << Integer.SIZE) | (lowBits & LOW_MASK);
            }
        }
        return Long.MAX_VALUE;
    }

    long getSizeBytes() {
        return bitmaps.values().stream()
                .mapToLong(RoaringBitmap::getLongSizeInBytes)
                .sum();
    }

    private RoaringBitmap getBitmap(long version) {
        return bitmaps.computeIfAbsent(getHighBits(version), _ -> new RoaringBitmap());
    }

    private static int getHighBits(long version) {
        return (int) (version >>> Integer.SIZE);
    }
}
