package com.worthwise.store.postings;

import com.worthwise.extent.SectionReader;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.analysis.TitleChange;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The buffered chunks or one run of a searched workspace, with the pages of their documents. For one thread. */
sealed interface PostingsSource permits BufferSource, RunSource {
    /** Higher for each older layer. */
    int getLayerIndex();

    /** Returns an identifier that later searches see too, or null if the source exists for this search only. */
    @Nullable
    Object getKey();

    int getChunkCount();

    int getPageCount();

    /** Returns a lower bound of the page's document hashes that is above those of earlier pages of the layer. */
    long getFirstDocumentHash(int pageIndex);

    int findPageByHash(long documentHash);

    int findPageByOrdinal(int ordinal);

    /** Makes a page available from the next batch of {@code reader} until {@link #releasePages}. */
    default void requestPage(int pageIndex, SectionReader reader) {}

    /** Like {@link #requestPage}, in a pass over all pages. */
    default void requestScannedPage(int pageIndex, SectionReader reader) {}

    default void releasePages() {}

    /** Returns the most that {@link #requestPage} reads for the pages from {@code firstIndex} through {@code lastIndex}. */
    default long getUnreadBytes(int firstIndex, int lastIndex) {
        return 0;
    }

    /** Returns false only if the first page has no {@link TitleChanges}. */
    boolean mayHaveTitleChanges();

    DocumentPage getPage(int pageIndex);

    /** Returns the postings, without {@code endedChunks} if those are known. Only a run can have {@code retitledChunks}. The source must have chunks. */
    ChunkSource openPostings(@Nullable BitSet endedChunks, List<TitleChange.Range> retitledChunks);

    /** Returns the ordinal of the chunk that has {@code searchedOrdinal} in the result of {@link #openPostings}. */
    default int toOrdinal(int searchedOrdinal) {
        return searchedOrdinal;
    }
}
