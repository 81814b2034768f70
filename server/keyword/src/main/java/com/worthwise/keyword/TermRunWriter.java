package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import com.worthwise.keyword.analysis.ChunkTerms;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Inverts {@link ChunkTerms} into a {@link TermRun}. */
public final class TermRunWriter {
    /** More postings are sorted in passes, each for a range of hashes, which bounds the memory of the sort. */
    private static final int MAX_SORTED_POSTING_COUNT = 1 << 19;

    /** Each pass reads all terms, so a longer input gets larger passes instead. */
    private static final int MAX_PASS_COUNT = 24;

    private TermRunWriter() {}

    /** The ordinal of a chunk is its index in {@code chunkTerms}, whose buffers must have accessible arrays. */
    public static RunSize writeRun(List<ByteBuffer> chunkTerms, RunOutput output) {
        return writeRun(chunkTerms, output, new RunBuffers());
    }

    /** The same with {@code buffers}, which later runs can reuse. */
    public static RunSize writeRun(List<ByteBuffer> chunkTerms, RunOutput output, RunBuffers buffers) {
        buffers.startRun();
        char[] lengths = new char[chunkTerms.size()];
        int postingCount = 0;
        for (int ordinal = 0; ordinal < lengths.length; ordinal++) {
            lengths[ordinal] = (char) ChunkTerms.getLength(chunkTerms.get(ordinal));
            postingCount += ChunkTerms.getTermCount(chunkTerms.get(ordinal));
        }
        RunEncoder encoder = new RunEncoder(lengths, output, buffers);
        encodePostings(chunkTerms, postingCount, encoder, buffers);
        return encoder.finishRun();
    }

    /** Returns a run on the heap, as {@link TermRun#openWholeRun} does. */
    public static TermRun createWholeRun(List<ByteBuffer> chunkTerms) {
        FastByteArrayOutputStream bytes = new FastByteArrayOutputStream(1024);
        RunSize size = writeRun(chunkTerms, bytes::write);
        return TermRun.openWholeRun(ByteBuffer.wrap(bytes.array, 0, bytes.length), size.rootBytes());
    }

    /** A counting sort by the high bits of the hash leaves most buckets with one term, whose postings are already in order. */
    private static void encodePostings(
            List<ByteBuffer> chunkTerms, int postingCount, RunEncoder encoder, RunBuffers buffers) {
        int maxPassSize = Math.max(MAX_SORTED_POSTING_COUNT, postingCount / MAX_PASS_COUNT);
        int bucketBits = Bytes.countBits(Math.min(postingCount, maxPassSize) / 2);
        int bucketShift = ChunkTerms.HASH_BITS - bucketBits;
        // The size of each bucket, until its pass makes that the index of its next posting.
        int bucketCount = 1 << bucketBits;
        int[] buckets = buffers.takeBuckets(bucketCount);
        for (ByteBuffer terms : chunkTerms) {
            byte[] bytes = ChunkTerms.getArray(terms);
            for (int offset = ChunkTerms.getFirstOffset(terms), end = ChunkTerms.getEndOffset(terms);
                    offset < end;
                    offset += ChunkTerms.TERM_BYTES) {
                buckets[(int) (ChunkTerms.readHash(bytes, offset) >>> bucketShift)]++;
            }
        }
        PackedPostings sorted = buffers.takeList();
        sorted.reserveElements(Math.min(postingCount, maxPassSize));
        for (int start = 0, end = 0; start < bucketCount; start = end) {
            int passSize = 0;
            while (end < bucketCount && (passSize == 0 || passSize + buckets[end] <= maxPassSize)) {
                int bucketSize = buckets[end];
                buckets[end++] = passSize;
                passSize += bucketSize;
            }
            long[] postings = sorted.reserveElements(passSize);
            distributePostings(chunkTerms, bucketShift, start, end, buckets, postings);
            for (int index = 1; index < passSize; index++) {
                if (postings[index] < postings[index - 1]) {
                    int bucket = (int) (PackedPostings.getHash(postings[index]) >>> bucketShift);
                    Arrays.sort(postings, bucket == start ? 0 : buckets[bucket - 1], buckets[bucket]);
                }
            }
            encoder.addPostings(postings, passSize);
        }
    }

    /** Puts each posting of the buckets from {@code start} to {@code end} at its element of {@code nextIndexes}, and increments that. */
    private static void distributePostings(
            List<ByteBuffer> chunkTerms, int bucketShift, int start, int end, int[] nextIndexes, long[] postings) {
        for (int ordinal = 0; ordinal < chunkTerms.size(); ordinal++) {
            ByteBuffer terms = chunkTerms.get(ordinal);
            byte[] bytes = ChunkTerms.getArray(terms);
            for (int offset = ChunkTerms.getFirstOffset(terms), endOffset = ChunkTerms.getEndOffset(terms);
                    offset < endOffset;
                    offset += ChunkTerms.TERM_BYTES) {
                long hash = ChunkTerms.readHash(bytes, offset);
                int bucket = (int) (hash >>> bucketShift);
                if (Integer.compareUnsigned(bucket - start, end - start) < 0) {
                    postings[nextIndexes[bucket]++] =
                            PackedPostings.createPosting(hash, ordinal, ChunkTerms.readFrequency(bytes, offset));
                }
            }
        }
    }
}
