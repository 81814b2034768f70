package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.SectionReader;
import com.worthwise.keyword.ChunkSource;
import com.worthwise.keyword.TermRun;
import com.worthwise.keyword.analysis.TitleChange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a segment. A short one is read whole. Of a long one, a search reads the root, and then single pages. */
final class RunSource implements PostingsSource {
    /** Above this, a read for each term of a typical query costs less. It is at most one piece of a run. */
    private static final int MAX_WHOLE_BYTES = PageExtent.RUN_PIECE_BYTES;

    // For the cache: about how many pages a search reads for its best chunks, and how many searches repeat a pass over
    // all pages.
    private static final double CHECKED_PAGES_PER_RUN = 16;
    private static final double SCANNING_SEARCH_SHARE = 0.25;

    final RunLocation location;
    private final int layerIndex;
    private final ByteString workspaceKey;
    private final boolean whole;

    /** All pages, followed by the run if it is read whole, or else null. */
    private final @Nullable ByteBuffer allPages;

    private final @Nullable MemorySegment root;

    /** By page index, if {@link #allPages} is present. */
    private final @Nullable DocumentPage[] presentPages;

    private final Int2ObjectMap<RequestedPage> requestedPages;

    private static final class RequestedPage {
        final MemorySegment bytes;

        @Nullable
        DocumentPage page;

        RequestedPage(MemorySegment bytes) {
            this.bytes = bytes;
        }
    }

    /** Requests the root from {@code reader}, and all pages if they are few or {@code needsAllPages} is set. */
    RunSource(
            int layerIndex,
            ByteString workspaceKey,
            RunLocation location,
            boolean needsAllPages,
            SectionReader reader) {
        this.layerIndex = layerIndex;
        this.workspaceKey = workspaceKey;
        this.location = location;
        whole = location.getSizeBytes() <= MAX_WHOLE_BYTES;
        allPages = needsAllPages || location.getPagesBytes() <= MAX_WHOLE_BYTES
                ? reader.requestSection(location.getSection(whole)).asByteBuffer()
                : null;
        presentPages = new DocumentPage[allPages == null ? 0 : location.getPageCount()];
        requestedPages = allPages == null ? new Int2ObjectOpenHashMap<>() : Int2ObjectMaps.emptyMap();
        root = whole || location.getChunkCount() == 0 ? null : reader.requestSection(location.getRootSection());
    }

    @Override
    public int getLayerIndex() {
        return layerIndex;
    }

    @Override
    public Object getKey() {
        return location.getKey();
    }

    @Override
    public int getChunkCount() {
        return location.getChunkCount();
    }

    @Override
    public int getPageCount() {
        return location.getPageCount();
    }

    @Override
    public long getFirstDocumentHash(int pageIndex) {
        return location.segment.directory.getFirstDocumentHash(location.startIndex + pageIndex);
    }

    @Override
    public int findPageByHash(long documentHash) {
        return location.findPageByHash(documentHash);
    }

    @Override
    public int findPageByOrdinal(int ordinal) {
        return location.findPageByOrdinal(ordinal);
    }

    @Override
    public void requestPage(int pageIndex, SectionReader reader) {
        // The first page has the title changes, and the sample of a filter.
        requestPage(pageIndex, reader, pageIndex == 0 ? 1 : CHECKED_PAGES_PER_RUN / location.getPageCount());
    }

    @Override
    public void requestScannedPage(int pageIndex, SectionReader reader) {
        requestPage(pageIndex, reader, SCANNING_SEARCH_SHARE);
    }

    private void requestPage(int pageIndex, SectionReader reader, double searchShare) {
        if (allPages == null && !requestedPages.containsKey(pageIndex)) {
            requestedPages.put(
                    pageIndex,
                    new RequestedPage(
                            reader.requestSection(location.getPage(pageIndex).getSection(), searchShare)));
        }
    }

    @Override
    public void releasePages() {
        if (allPages == null) {
            requestedPages.clear();
        }
    }

    @Override
    public long getUnreadBytes(int firstIndex, int lastIndex) {
        return allPages == null
                ? location.getPage(lastIndex).getRunOffset()
                        - location.getPage(firstIndex).entry().offset()
                : 0;
    }

    @Override
    public boolean mayHaveTitleChanges() {
        return location.getPage(0).hasTitleChanges();
    }

    @Override
    public DocumentPage getPage(int pageIndex) {
        if (allPages == null) {
            RequestedPage requested = requestedPages.get(pageIndex);
            if (requested.page == null) {
                requested.page = new DocumentPage(
                        layerIndex, workspaceKey, location.getPage(pageIndex), requested.bytes.asByteBuffer(), 0);
            }
            return requested.page;
        }
        DocumentPage page = presentPages[pageIndex];
        if (page == null) {
            PageExtent extent = location.getPage(pageIndex);
            page = new DocumentPage(layerIndex, workspaceKey, extent, allPages, (int)
                    (extent.entry().offset() - location.getOffset()));
            presentPages[pageIndex] = page;
        }
        return page;
    }

    @Override
    public ChunkSource openPostings(@Nullable BitSet endedChunks, List<TitleChange.Range> retitledChunks) {
        return new ChunkSource.Run(
                whole
                        ? TermRun.openWholeRun(
                                Objects.requireNonNull(allPages)
                                        .slice((int) location.getPagesBytes(), location.lastPage.getRunBytes()),
                                location.lastPage.getRootBytes())
                        : TermRun.openRun(Objects.requireNonNull(root).asByteBuffer()),
                endedChunks,
                retitledChunks);
    }
}
