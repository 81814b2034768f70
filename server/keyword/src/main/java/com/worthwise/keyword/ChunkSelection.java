package com.worthwise.keyword;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The best chunks so far that the storage has selected, as keys of {@link ChunkPool}. It asks about as few chunks as it can. */
final class ChunkSelection {
    /** A call of the storage can wait for the disk, so it is worth some further chunks. */
    private static final int MIN_BATCH_SIZE = 8;

    /** About the chunks of a document. */
    private static final int SAMPLE_INTERVAL = 8;

    private static final int MIN_SAMPLE_SELECTED_COUNT = 8;
    private static final int MAX_SAMPLE_SIZE = 1024;

    private final List<SourcePostings> sources;
    private final SearchStorage storage;
    private final int capacity;
    /** In descending order. */
    private final LongArrayList keys;

    private double checkedCount;
    private long selectedCount = 1;

    /** {@code checksPerSelection} is the first value of {@link #estimateChecksPerSelection}. */
    ChunkSelection(List<SourcePostings> sources, SearchStorage storage, int capacity, double checksPerSelection) {
        checkedCount = checksPerSelection;
        this.sources = sources;
        this.storage = storage;
        this.capacity = capacity;
        keys = new LongArrayList(Math.min(capacity, MAX_SAMPLE_SIZE) * 3 / 2 + MIN_BATCH_SIZE);
    }

    /**
     * Estimates how many chunks the storage must check to select one. Documents are in the order of their hashes, so the first ones of
     * the largest source are a random sample. They are adjacent on disk, and the same for every search.
     */
    static double sampleChecksPerSelection(List<SourcePostings> sources, SearchStorage storage) {
        SourcePostings largest = Collections.max(sources, Comparator.comparingInt(source -> source.chunkCount));
        int maxSampleSize = Math.min(MAX_SAMPLE_SIZE, Math.ceilDiv(largest.chunkCount, SAMPLE_INTERVAL));
        long firstChunk = (long) largest.sourceIndex << Integer.SIZE;
        int sampleSize = 0;
        int selectedCount = 0;
        while (selectedCount < MIN_SAMPLE_SELECTED_COUNT && sampleSize < maxSampleSize) {
            int start = sampleSize;
            sampleSize = Math.min(maxSampleSize, Math.max(2 * MIN_SAMPLE_SELECTED_COUNT, 4 * sampleSize));
            long[] chunks = new long[sampleSize - start];
            Arrays.setAll(chunks, index -> firstChunk + (long) (start + index) * SAMPLE_INTERVAL);
            selectedCount += storage.selectChunks(chunks).cardinality();
        }
        return (sampleSize + 1.0) / (selectedCount + 1);
    }

    boolean isFull() {
        return keys.size() == capacity;
    }

    /** Returns the key that a further chunk must exceed. */
    private long getMinKey() {
        return isFull() ? keys.getLong(capacity - 1) : 0;
    }

    /** Forgets the checks so far, after the chunks that the storage rejects have been excluded from the scans. */
    void resetEstimate() {
        checkedCount = 1;
        selectedCount = 1;
    }

    /** Estimates how many chunks the storage must check to select one. */
    double estimateChecksPerSelection() {
        return checkedCount / selectedCount;
    }

    /** Adds those of {@code ascendingKeys} that are among the best selected ones. */
    void addChunks(long[] ascendingKeys) {
        for (int end = ascendingKeys.length; end > 0 && ascendingKeys[end - 1] > getMinKey(); ) {
            long nextKey = ascendingKeys[end - 1];
            int missingCount = capacity;
            for (int index = 0; index < keys.size() && keys.getLong(index) > nextKey; index++) {
                missingCount--;
            }
            int start = (int) Math.max(0, end - MIN_BATCH_SIZE - 1.25 * missingCount * estimateChecksPerSelection());
            while (ascendingKeys[start] < getMinKey()) {
                start++;
            }
            checkChunks(Arrays.copyOfRange(ascendingKeys, start, end));
            end = start;
        }
    }

    List<ScoredChunk> listChunks() {
        List<ScoredChunk> chunks = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            long address = getAddress(ChunkPool.getChunkNumber(keys.getLong(index)));
            chunks.add(new ScoredChunk(
                    (int) (address >>> Integer.SIZE),
                    (int) address,
                    TermWeights.normalizeScore(ChunkPool.getScore(keys.getLong(index)))));
        }
        return chunks;
    }

    private void checkChunks(long[] batch) {
        ChunkPool.sortByChunkNumber(batch);
        long[] addresses = new long[batch.length];
        Arrays.setAll(addresses, index -> getAddress(ChunkPool.getChunkNumber(batch[index])));
        BitSet selected = storage.selectChunks(addresses);
        for (int index = selected.nextSetBit(0); index >= 0; index = selected.nextSetBit(index + 1)) {
            keys.add(batch[index]);
        }
        checkedCount += batch.length;
        selectedCount += selected.cardinality();
        Arrays.sort(keys.elements(), 0, keys.size());
        LongArrays.reverse(keys.elements(), 0, keys.size());
        keys.size(Math.min(capacity, keys.size()));
    }

    /** Returns the chunk in the form of {@link SearchStorage#selectChunks}. */
    private long getAddress(int chunkNumber) {
        int low = 0;
        for (int count = sources.size(); count > 1; count -= count / 2) {
            low += sources.get(low + count / 2).firstChunkNumber <= chunkNumber ? count / 2 : 0;
        }
        return (long) low << Integer.SIZE | (chunkNumber - sources.get(low).firstChunkNumber);
    }
}
