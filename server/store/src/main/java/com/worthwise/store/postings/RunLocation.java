package com.worthwise.store.postings;

import com.worthwise.extent.DocumentList;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.BlockLayout;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.keyword.TermRun;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consecutive {@link PageExtent}s of a segment that share one term run. For one thread. */
final class RunLocation implements BlockLayout {
    private static final int MAX_ESTIMATED_STEP_COUNT = 4;
    private static final int MAX_DECODED_PAGE_COUNT = 256;

    final Segment segment;

    /** The index of the first page among the extents of the segment. */
    final int startIndex;

    final PageExtent lastPage;

    /** A direct-mapped cache of the decoded pages, whose length is a power of 2. */
    private final @Nullable PageExtent[] decodedPages;

    /** Identifies a run for as long as its segment file is open. */
    record Key(Object fileToken, long offset) {
        /** The generated methods call method handles, which are not inlined this deep in a search. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && offset == key.offset && fileToken.equals(key.fileToken);
        }

        @Override
        public int hashCode() {
            return 31 * fileToken.hashCode() + Long.hashCode(offset);
        }
    }

    /** One page or the root of a run, which carry checksums of their own. */
    private record RunPart(SegmentFile file, int sizeBytes) implements BlockLayout {
        @Override
        public int getBlockBytes(long fileOffset) {
            return sizeBytes;
        }

        @Override
        public boolean isIntact(ByteBuffer block) {
            return TermRun.isIntact(block);
        }
    }

    private RunLocation(Segment segment, int lastIndex) {
        this.segment = segment;
        lastPage = new PageExtent(segment.getExtent(lastIndex));
        startIndex = lastIndex - lastPage.getPageIndex();
        decodedPages = new PageExtent[HashCommon.nextPowerOfTwo(Math.min(getPageCount(), MAX_DECODED_PAGE_COUNT))];
        decodedPages[lastPage.getPageIndex() & (decodedPages.length - 1)] = lastPage;
    }

    /** Returns the runs of one workspace, in key order. */
    static List<RunLocation> listRuns(Segment.ExtentRange range) {
        List<RunLocation> runs = new ArrayList<>(1);
        for (int end = range.endIndex(); end > range.startIndex(); end = runs.getLast().startIndex) {
            runs.add(new RunLocation(range.segment(), end - 1));
        }
        return runs.reversed();
    }

    static RunLocation findRun(Segment segment, int extentIndex) {
        // Only the last page of a run has four sizes.
        if (segment.directory.hasFourSizes(extentIndex)) {
            return new RunLocation(segment, extentIndex);
        }
        Segment.ExtentRange range = segment.findWorkspace(
                segment.directory.getWorkspaceKey(extentIndex).toByteArray());
        RunLocation run = new RunLocation(segment, range.endIndex() - 1);
        while (run.startIndex > extentIndex) {
            run = new RunLocation(segment, run.startIndex - 1);
        }
        return run;
    }

    Key getKey() {
        return new Key(file().cacheToken, lastPage.entry().offset());
    }

    int getPageCount() {
        return lastPage.getPageIndex() + 1;
    }

    int getChunkCount() {
        return lastPage.getFirstOrdinal() + lastPage.entry().itemCount();
    }

    PageExtent getPage(int pageIndex) {
        int slot = pageIndex & (decodedPages.length - 1);
        PageExtent page = decodedPages[slot];
        if (page == null || page.getPageIndex() != pageIndex) {
            page = new PageExtent(segment.getExtent(startIndex + pageIndex));
            decodedPages[slot] = page;
        }
        return page;
    }

    /** Most pages are about equally full, so it starts near the result. Each step decodes an entry of the directory. */
    int findPageByOrdinal(int ordinal) {
        int low = 0;
        int high = getPageCount() - 1;
        int pageIndex = (int) ((long) ordinal * high / Math.max(1, lastPage.getFirstOrdinal()));
        for (int stepCount = 0; low < high; stepCount++) {
            pageIndex = stepCount < MAX_ESTIMATED_STEP_COUNT ? Math.clamp(pageIndex, low, high) : (low + high) >>> 1;
            PageExtent page = getPage(pageIndex);
            int distance = ordinal - page.getFirstOrdinal();
            if (distance < 0) {
                high = pageIndex - 1;
            } else if (distance >= page.entry().itemCount()) {
                low = pageIndex + 1;
            } else {
                return pageIndex;
            }
            pageIndex += (int) Math.floorDiv((long) distance * getPageCount(), getChunkCount());
        }
        return low;
    }

    int findPageByHash(long documentHash) {
        return segment.directory.findExtent(startIndex, startIndex + getPageCount(), documentHash) - startIndex;
    }

    long getOffset() {
        return getPage(0).entry().offset();
    }

    /** Returns the size of all pages, without the run. */
    long getPagesBytes() {
        return lastPage.getRunOffset() - getOffset();
    }

    long getSizeBytes() {
        return lastPage.getEndOffset() - getOffset();
    }

    /** Returns all pages, and the run too if {@code withRun} is set. That must then have one piece. */
    FileSection getSection(boolean withRun) {
        return new FileSection(this, getOffset(), Math.toIntExact(withRun ? getSizeBytes() : getPagesBytes()));
    }

    FileSection getRootSection() {
        return getRunSection(lastPage.getRunBytes() - lastPage.getRootBytes(), lastPage.getRootBytes());
    }

    /** Returns the page at {@code offset} of the term run. */
    FileSection getRunSection(long offset, int sizeBytes) {
        return new FileSection(new RunPart(file(), sizeBytes), lastPage.getRunOffset() + offset, sizeBytes);
    }

    @Override
    public SegmentFile file() {
        return segment.file;
    }

    @Override
    public int getBlockBytes(long fileOffset) {
        return getPage(DocumentList.findFirstIndex(
                        getPageCount() - 1, index -> getPage(index + 1).entry().offset() > fileOffset))
                .getBlockBytes(fileOffset);
    }
}
