package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.ChunkDivision;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inputs from which one chunk is embedded: its text or, once the embedder has refused that, its {@link ChunkDivision parts}. */
final class ChunkInput {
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
        List<ByteString> halves = ChunkDivision.dividePart(getNextPart());
        if (!halves.isEmpty()) {
            remainingParts.removeFirst();
            halves.reversed().forEach(remainingParts::addFirst);
        }
        return !halves.isEmpty();
    }

    /** Records the {@code vector} of the next part. Returns that of the chunk, or null if parts remain. */
    float @Nullable [] addVector(float[] vector) {
        if (!isDivided()) {
            return vector;
        }
        float[] sum = vectorSum == null ? new float[vector.length] : vectorSum;
        ChunkDivision.addPartVector(sum, remainingParts.removeFirst(), vector);
        vectorSum = sum;
        return remainingParts.isEmpty() ? sum : null;
    }
}
