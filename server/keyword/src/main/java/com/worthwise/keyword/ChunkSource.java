package com.worthwise.keyword;

import com.worthwise.keyword.analysis.TitleChange;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some chunks of one workspace, with ordinals from 0. */
public sealed interface ChunkSource {
    int getChunkCount();

    /**
     * @param deadChunks chunks that are never returned. They do not count for the statistics either, unless the run has more than
     *     {@link TermRun#MAX_COMPACT_CHUNK_COUNT} chunks. If it is null, {@link SearchStorage} must reject the dead chunks.
     * @param retitledChunks the changes that the postings of a compact run lack
     */
    record Run(TermRun run, @Nullable BitSet deadChunks, List<TitleChange.Range> retitledChunks)
            implements ChunkSource {
        public Run(TermRun run, @Nullable BitSet deadChunks) {
            this(run, deadChunks, List.of());
        }

        @Override
        public int getChunkCount() {
            return run.getChunkCount();
        }
    }

    /** Live chunks in the format of {@code ChunkTerms}, in buffers with accessible arrays. A search reads all their terms. */
    record Buffered(List<ByteBuffer> chunkTerms) implements ChunkSource {
        @Override
        public int getChunkCount() {
            return chunkTerms.size();
        }
    }
}
