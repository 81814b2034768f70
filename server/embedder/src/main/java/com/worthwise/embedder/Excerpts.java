package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;

/** Selects a few characters of an input that has failed. If the server accepts them, the server works. */
public final class Excerpts {
    public static final int MAX_CODE_POINT_COUNT = 4;

    /** A prime above the size of any chunk, so that consecutive attempts visit every offset of a chunk in a scattered order. */
    private static final long OFFSET_STRIDE = 100_003;

    private Excerpts() {}

    /**
     * Returns an excerpt of the non-empty UTF-8 {@code text}, which varies with {@code attemptIndex}. It starts at a letter or digit,
     * because some servers refuse an input without a token. The first one is from the middle, because many texts begin alike, and a
     * proxy could answer a repeated excerpt from its cache while the server is down.
     */
    public static ByteString selectExcerpt(ByteString text, int attemptIndex) {
        int[] codePoints = text.toStringUtf8().codePoints().toArray();
        int[] offsets = IntStream.range(0, codePoints.length)
                .filter(offset -> Character.isLetterOrDigit(codePoints[offset]))
                .toArray();
        long position = offsets.length / 2 + attemptIndex * OFFSET_STRIDE;
        int offset = offsets.length == 0
                ? Math.floorMod(position, codePoints.length)
                : offsets[Math.floorMod(position, offsets.length)];
        int count = Math.min(Math.clamp(codePoints.length / 2, 1, MAX_CODE_POINT_COUNT), codePoints.length - offset);
        return ByteString.copyFromUtf8(new String(codePoints, offset, count));
    }
}
