package com.worthwise.keyword;

import java.util.BitSet;
import java.util.List;

/** Merges {@link TermRun}s, and drops or renumbers their chunks. It holds one page of each input, and 5 bytes for each chunk. */
public final class TermRunMerger {
    private static final int NO_ORDINAL = Integer.MAX_VALUE;

    /** The position of the merge in one input. */
    private static final class Position {
        final RunCursor cursor;
        final int[] newOrdinals;
        /** The index of the next posting of the cursor. */
        int index;
        /** The new ordinal of that posting, or {@link #NO_ORDINAL} at the end of the term. */
        int ordinal;

        Position(MergeInput input) {
            cursor = new RunCursor(input.run(), input.input());
            newOrdinals = input.newOrdinals();
        }

        /** Adds the postings of the term with {@code hash} whose new ordinals are below {@code endOrdinal}. */
        void copyPostings(long hash, int endOrdinal, RunEncoder encoder) {
            for (; cursor.getHash() == hash; cursor.advance()) {
                Postings postings = cursor.getPostings();
                for (int next = index; next < postings.count; next++) {
                    int newOrdinal = newOrdinals[postings.ordinals[next]];
                    if (newOrdinal >= endOrdinal) {
                        index = next;
                        ordinal = newOrdinal;
                        return;
                    }
                    if (newOrdinal >= 0) {
                        encoder.addPosting(newOrdinal, Postings.getFrequency(postings.impacts[next]));
                    }
                }
                index = 0;
            }
            ordinal = NO_ORDINAL;
        }
    }

    private TermRunMerger() {}

    /** The new ordinals of all {@code inputs} together must be those from 0 to their count, each once. */
    public static RunSize mergeRuns(List<MergeInput> inputs, RunOutput output) {
        RunEncoder encoder = new RunEncoder(mergeLengths(inputs), output);
        Position[] positions = inputs.stream().map(Position::new).toArray(Position[]::new);
        Position[] matches = new Position[positions.length];
        while (true) {
            long hash = RunCursor.END_HASH;
            for (Position position : positions) {
                hash = Math.min(hash, position.cursor.getHash());
            }
            if (hash == RunCursor.END_HASH) {
                return encoder.finishRun();
            }
            int matchCount = 0;
            for (Position position : positions) {
                matches[matchCount] = position;
                matchCount += position.cursor.getHash() == hash ? 1 : 0;
            }
            encoder.startTerm(hash);
            mergeTerm(hash, matches, matchCount, encoder);
        }
    }

    private static void mergeTerm(long hash, Position[] positions, int count, RunEncoder encoder) {
        if (count == 1) {
            positions[0].copyPostings(hash, NO_ORDINAL, encoder);
            return;
        }
        for (int index = 0; index < count; index++) {
            positions[index].copyPostings(hash, 0, encoder);
        }
        while (true) {
            Position first = positions[0];
            int secondOrdinal = NO_ORDINAL;
            for (int index = 1; index < count; index++) {
                Position position = positions[index];
                secondOrdinal = Math.min(secondOrdinal, Math.max(first.ordinal, position.ordinal));
                first = position.ordinal < first.ordinal ? position : first;
            }
            if (first.ordinal == NO_ORDINAL) {
                return;
            }
            first.copyPostings(hash, secondOrdinal, encoder);
        }
    }

    private static char[] mergeLengths(List<MergeInput> inputs) {
        int chunkCount = 0;
        for (MergeInput input : inputs) {
            chunkCount += countKeptChunks(input);
        }
        char[] lengths = new char[chunkCount];
        BitSet usedOrdinals = new BitSet(chunkCount);
        for (MergeInput input : inputs) {
            char[] inputLengths = input.run().readLengths(input.input());
            for (int ordinal = 0; ordinal < inputLengths.length; ordinal++) {
                int newOrdinal = input.newOrdinals()[ordinal];
                if (newOrdinal < 0) {
                    continue;
                }
                if (newOrdinal >= chunkCount || usedOrdinals.get(newOrdinal)) {
                    throw new IllegalArgumentException(
                            "newOrdinal=" + newOrdinal + " is repeated or not below chunkCount=" + chunkCount);
                }
                usedOrdinals.set(newOrdinal);
                lengths[newOrdinal] = inputLengths[ordinal];
            }
        }
        return lengths;
    }

    private static int countKeptChunks(MergeInput input) {
        if (input.newOrdinals().length != input.run().getChunkCount()) {
            throw new IllegalArgumentException("newOrdinals has " + input.newOrdinals().length
                    + " elements, but the run has chunkCount=" + input.run().getChunkCount());
        }
        int count = 0;
        int previousOrdinal = -1;
        for (int newOrdinal : input.newOrdinals()) {
            if (newOrdinal < 0) {
                continue;
            }
            if (newOrdinal <= previousOrdinal) {
                throw new IllegalArgumentException(
                        "newOrdinals must ascend, but " + newOrdinal + " follows " + previousOrdinal);
            }
            previousOrdinal = newOrdinal;
            count++;
        }
        return count;
    }
}
