package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Selects a few characters of an input that has failed. If the server accepts them, the server works. Every excerpt of a text can
 * contain what the server refuses, so a failed excerpt is followed by a substitute that shares nothing with the text.
 */
public final class Excerpts {
    public static final int MAX_CODE_POINT_COUNT = 4;

    /** A prime above the size of any chunk, so that consecutive attempts visit every offset of a chunk in a scattered order. */
    private static final long OFFSET_STRIDE = 100_003;

    private static final String SUBSTITUTE_PREFIX = "ping";
    private static final Pattern SUBSTITUTE = Pattern.compile(SUBSTITUTE_PREFIX + "\\d{1,6}");

    private Excerpts() {}

    /** Returns true if {@code input} has the form that {@link #selectExcerpt} returns for an odd {@code attemptIndex}. */
    public static boolean isSubstitute(String input) {
        return SUBSTITUTE.matcher(input).matches();
    }

    /**
     * Returns an excerpt of the non-empty UTF-8 {@code text}, which varies with {@code attemptIndex}. It starts at a letter or digit,
     * because some servers refuse an input without a token. The first one is from the middle, because many texts begin alike, and a
     * proxy could answer a repeated excerpt from its cache while the server is down.
     */
    public static ByteString selectExcerpt(ByteString text, int attemptIndex) {
        if (attemptIndex % 2 == 1) {
            return ByteString.copyFromUtf8(
                    SUBSTITUTE_PREFIX + Math.floorMod(text.hashCode() + attemptIndex, 1_000_000));
        }
        int[] codePoints = text.toStringUtf8().codePoints().toArray();
        int[] offsets = IntStream.range(0, codePoints.length)
                .filter(offset -> Character.isLetterOrDigit(codePoints[offset]))
                .toArray();
        long position = offsets.length / 2 + attemptIndex / 2 * OFFSET_STRIDE;
        int offset = offsets.length == 0
                ? Math.floorMod(position, codePoints.length)
                : offsets[Math.floorMod(position, offsets.length)];
        int count = Math.min(Math.clamp(codePoints.length / 2, 1, MAX_CODE_POINT_COUNT), codePoints.length - offset);
        return ByteString.copyFromUtf8(new String(codePoints, offset, count));
    }
}
