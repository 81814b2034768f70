package com.worthwise.keyword;

import com.worthwise.keyword.analysis.TitleChange;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Merges {@link TermRun}s, and drops or renumbers their chunks. It holds one page of each input, and 5 bytes for each chunk. */
public final class TermRunMerger {
    private record SizedStream(PostingStream stream, int chunkCount) {}

    private TermRunMerger() {}

    /** The new ordinals of all {@code inputs} together must be those from 0 to their count, each once. */
    public static RunSize mergeRuns(List<MergeInput> inputs, RunOutput output) {
        return mergeRuns(inputs, List.of(), output, new RunBuffers());
    }

    /** Also applies {@code retitledChunks}, which have new ordinals and do not overlap. */
    public static RunSize mergeRuns(
            List<MergeInput> inputs, List<TitleChange.Range> retitledChunks, RunOutput output, RunBuffers buffers) {
        buffers.startRun();
        RunEncoder encoder = new RunEncoder(mergeLengths(inputs), output, buffers);
        // The smallest inputs are merged first, so the postings of the largest are copied only once.
        PriorityQueue<SizedStream> streams = new PriorityQueue<>(Comparator.comparingInt(SizedStream::chunkCount));
        inputs.forEach(input -> streams.add(
                new SizedStream(new RunCursor(input, buffers), input.run().getChunkCount())));
        while (streams.size() > 1) {
            SizedStream left = streams.remove();
            SizedStream right = streams.remove();
            streams.add(new SizedStream(
                    new MergedStream(left.stream, right.stream, buffers), left.chunkCount + right.chunkCount));
        }
        for (SizedStream merged : streams) {
            PostingStream stream = new RetitledStream(merged.stream, retitledChunks, buffers);
            for (PackedPostings batch = stream.readBatch(); batch.count > 0; batch = stream.readBatch()) {
                encoder.addPostings(batch.elements, batch.count);
            }
        }
        return encoder.finishRun();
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
