package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a chunk that is too long for the model is embedded: it is halved until its parts fit, and its vector is the sum of theirs,
 * weighted by their lengths. The stored vectors of every release depend on these rules.
 */
public final class ChunkDivision {
    /** No model's length limit is below this, even at one token for each byte. */
    private static final int MAX_INDIVISIBLE_BYTES = 96;

    private ChunkDivision() {}

    /** Returns the halves of the UTF-8 {@code part} that are not blank, or none if it is too short for its length to matter. */
    public static List<ByteString> dividePart(ByteString part) {
        if (part.size() <= MAX_INDIVISIBLE_BYTES) {
            return List.of();
        }
        int offset = findDivisionOffset(part);
        // Some servers refuse an input without a token.
        return Stream.of(part.substring(0, offset), part.substring(offset))
                .filter(half -> !half.toStringUtf8().isBlank())
                .toList();
    }

    /** Adds the {@code vector} of {@code part} to {@code vectorSum}. */
    public static void addPartVector(float[] vectorSum, ByteString part, float[] vector) {
        for (int index = 0; index < vectorSum.length; index++) {
            vectorSum[index] += part.size() * vector[index];
        }
    }

    /** Returns an offset near the middle of the UTF-8 {@code text}: after whitespace, or else between code points. */
    private static int findDivisionOffset(ByteString text) {
        int middle = text.size() / 2;
        for (int offset = middle; offset > middle / 2; offset--) {
            if (text.byteAt(offset - 1) == ' ' || text.byteAt(offset - 1) == '\n') {
                return offset;
            }
        }
        while ((text.byteAt(middle) & 0xC0) == 0x80) {
            middle--;
        }
        return middle;
    }
}
