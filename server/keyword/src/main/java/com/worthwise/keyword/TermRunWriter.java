package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import com.worthwise.keyword.analysis.ChunkTerms;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Inverts {@link ChunkTerms} into a {@link TermRun}. */
public final class TermRunWriter {
    /** More chunks are written in parts and merged, which bounds the memory of the sort. */
    private static final int MAX_SORTED_CHUNK_COUNT = 4096;

    /** A merge holds a page and a batch of each input. */
    private static final int MAX_PART_COUNT = 16;

    private TermRunWriter() {}

    /** The ordinal of a chunk is its index in {@code chunkTerms}. */
    public static RunSize writeRun(List<ByteBuffer> chunkTerms, RunOutput output) {
        if (chunkTerms.size() > MAX_SORTED_CHUNK_COUNT) {
            return mergeParts(chunkTerms, output);
        }
        char[] lengths = new char[chunkTerms.size()];
        int postingCount = 0;
        for (int ordinal = 0; ordinal < lengths.length; ordinal++) {
            lengths[ordinal] = (char) ChunkTerms.getLength(chunkTerms.get(ordinal));
            postingCount += ChunkTerms.getTermCount(chunkTerms.get(ordinal));
        }
        RunEncoder encoder = new RunEncoder(lengths, output);
        encoder.addPostings(sortPostings(chunkTerms, postingCount), postingCount);
        return encoder.finishRun();
    }

    /** Returns a run on the heap, as {@link TermRun#openWholeRun} does. */
    public static TermRun createWholeRun(List<ByteBuffer> chunkTerms) {
        FastByteArrayOutputStream bytes = new FastByteArrayOutputStream(1024);
        RunSize size = writeRun(chunkTerms, bytes::write);
        return TermRun.openWholeRun(ByteBuffer.wrap(bytes.array, 0, bytes.length), size.rootBytes());
    }

    /** A counting sort by the high bits of the hash leaves most buckets with one term, whose postings are already in order. */
    private static long[] sortPostings(List<ByteBuffer> chunkTerms, int postingCount) {
        int bucketBits = Bytes.countBits(postingCount / 2);
        int bucketShift = ChunkTerms.HASH_BITS - bucketBits;
        int[] bucketEnds = new int[(1 << bucketBits) + 1];
        for (ByteBuffer terms : chunkTerms) {
            for (int index = 0, count = ChunkTerms.getTermCount(terms); index < count; index++) {
                bucketEnds[1 + (int) (ChunkTerms.getHash(ChunkTerms.getTerm(terms, index)) >>> bucketShift)]++;
            }
        }
        for (int bucket = 1; bucket < bucketEnds.length; bucket++) {
            bucketEnds[bucket] += bucketEnds[bucket - 1];
        }
        long[] postings = new long[postingCount];
        for (int ordinal = 0; ordinal < chunkTerms.size(); ordinal++) {
            ByteBuffer terms = chunkTerms.get(ordinal);
            for (int index = 0, count = ChunkTerms.getTermCount(terms); index < count; index++) {
                long term = ChunkTerms.getTerm(terms, index);
                long hash = ChunkTerms.getHash(term);
                postings[bucketEnds[(int) (hash >>> bucketShift)]++] =
                        PackedPostings.createPosting(hash, ordinal, ChunkTerms.getFrequency(term));
            }
        }
        for (int index = 1; index < postingCount; index++) {
            if (postings[index] < postings[index - 1]) {
                int bucket = (int) (PackedPostings.getHash(postings[index]) >>> bucketShift);
                Arrays.sort(postings, bucket == 0 ? 0 : bucketEnds[bucket - 1], bucketEnds[bucket]);
            }
        }
        return postings;
    }

    private static RunSize mergeParts(List<ByteBuffer> chunkTerms, RunOutput output) {
        int partSize = Math.max(MAX_SORTED_CHUNK_COUNT, Math.ceilDiv(chunkTerms.size(), MAX_PART_COUNT));
        List<MergeInput> parts = new ArrayList<>();
        for (int start = 0; start < chunkTerms.size(); start += partSize) {
            int end = Math.min(chunkTerms.size(), start + partSize);
            TermRun run = createWholeRun(chunkTerms.subList(start, end));
            parts.add(new MergeInput(run, IntStream.range(start, end).toArray(), run::readRange));
        }
        return TermRunMerger.mergeRuns(parts, output);
    }
}
