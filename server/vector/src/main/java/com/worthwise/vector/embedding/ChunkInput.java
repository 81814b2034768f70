package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs from which one chunk is embedded: its text or, once the embedder has refused that, consecutive parts of
 * it. The chunk's vector is the sum of the parts' vectors, weighted by their lengths.
 */
final class ChunkInput {
    /** No model's length limit is below this, even at one token for each byte. */
    private static final int MAX_INDIVISIBLE_BYTES = 96;

    private final Deque<ByteString> remainingParts = new ArrayDeque<>(1);
    private float @Nullable [] vectorSum;

    ChunkInput(ByteString text) {
        remainingParts.add(text);
    }

    ByteString getNextPart() {
        return remainingParts.getFirst();
    }

    boolean isDivided() {
        return remainingParts.size() > 1 || vectorSum != null;
    }

    /** Replaces the next part by its halves, or returns false if it is too short for its length to be the cause. */
    boolean divideNextPart() {
        if (getNextPart().size() <= MAX_INDIVISIBLE_BYTES) {
            return false;
        }
        ByteString part = remainingParts.removeFirst();
        int offset = findDivisionOffset(part);
        // Some servers refuse an input without a token.
        List<ByteString> halves = Stream.of(part.substring(offset), part.substring(0, offset))
                .filter(half -> !half.toStringUtf8().isBlank())
                .toList();
        (halves.isEmpty() ? List.of(part) : halves).forEach(remainingParts::addFirst);
        return !halves.isEmpty();
    }

    /** Records the {@code vector} of the next part. Returns that of the chunk, or null if parts remain. */
    float @Nullable [] addVector(float[] vector) {
        if (!isDivided()) {
            return vector;
        }
        float[] sum = vectorSum == null ? new float[vector.length] : vectorSum;
        int weight = remainingParts.removeFirst().size();
        for (int index = 0; index < sum.length; index++) {
            sum[index] += weight * vector[index];
        }
        vectorSum = sum;
        return remainingParts.isEmpty() ? sum : null;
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
