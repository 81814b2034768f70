package com.worthwise.keyword;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link TermSearch} needs from the store. Any method can throw an exception to abort the search. */
public interface SearchStorage {
    /** A page of the run of a source. The pages of a run do not overlap, so {@code offset} identifies one. */
    record PageRange(int sourceIndex, long offset, int sizeBytes) {
        /** The generated methods call method handles, which are not inlined this deep in a search. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof PageRange range
                    && sourceIndex == range.sourceIndex
                    && offset == range.offset
                    && sizeBytes == range.sizeBytes;
        }

        @Override
        public int hashCode() {
            return 31 * sourceIndex + Long.hashCode(offset);
        }
    }

    /**
     * Reads distinct {@code ranges}, of which there is at least one, as one batch. The results must have passed
     * {@link TermRun#isIntact} or another checksum, and stay valid until the next call.
     */
    List<ByteBuffer> readPages(List<PageRange> ranges);

    /** Returns about the most bytes that one call of {@link #readPages} may request for a scan. */
    default int getMaxBatchBytes() {
        return 16 << 20;
    }

    /**
     * Returns the indexes of those {@code chunks} that are live, pass the filter and are not excluded. Each is a source index in the
     * high 32 bits and an ordinal in the low ones, and they ascend.
     */
    BitSet selectChunks(long[] chunks);

    /**
     * Returns the ordinals of a source that {@link #selectChunks} would select, or more of them: the results are checked with that
     * too. A search calls it only after many rejections.
     */
    BitSet selectAllChunks(int sourceIndex);

    /** Returns true if the search must return the best chunks so far, because its time is ending. The storage then reports it as incomplete. */
    default boolean mustStopScan() {
        return false;
    }

    /** Returns the number of chunks in the sources for which {@link #selectIndexedChunks} has an index. */
    default long countIndexedChunks() {
        return 0;
    }

    /** Like {@link #selectAllChunks}. With an index of the source it is far cheaper, but can return many more ordinals. */
    default BitSet selectIndexedChunks(int sourceIndex) {
        return selectAllChunks(sourceIndex);
    }
}
