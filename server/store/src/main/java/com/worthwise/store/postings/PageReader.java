package com.worthwise.store.postings;

import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives a cursor the stored {@link PostingsItems} of a segment, with the payloads of a subclass. */
abstract class PageReader implements ExtentFormat.ItemReader {
    private final Segment segment;
    private int extentIndex;
    private @Nullable PageExtent page;
    private @Nullable RunLocation run;
    private @Nullable ByteBuffer hashes;

    PageReader(Segment segment) {
        this.segment = segment;
    }

    /** Precedes the first {@link #getPayload} of each page of a run that has chunks. {@code blocks} is positioned after the page. */
    abstract void enterPage(RunLocation location, PageExtent enteredPage, BlockWindow blocks);

    abstract long getPayload(int ordinal);

    @Override
    public final void enterExtent(int index, ExtentEntry extent) {
        extentIndex = index;
        page = new PageExtent(extent);
        hashes = null;
    }

    @Override
    public List<byte[]> readItems(DocumentList documents, int documentIndex, BlockWindow blocks) {
        PageExtent current = Objects.requireNonNull(page);
        ByteBuffer loadedHashes = hashes == null ? loadPage(current, blocks) : hashes;
        int endIndex = documents.getFirstItemIndex(documentIndex + 1);
        List<byte[]> items = new ArrayList<>(endIndex - documents.getFirstItemIndex(documentIndex));
        for (int index = documents.getFirstItemIndex(documentIndex); index < endIndex; index++) {
            items.add(PostingsItems.createStoredItem(
                    PageExtent.getHashHigh(documents, loadedHashes, 0, index),
                    PageExtent.getHashLow(loadedHashes, 0, index),
                    getPayload(current.getFirstOrdinal() + index),
                    documents.getVersion(documentIndex)));
        }
        return items;
    }

    private ByteBuffer loadPage(PageExtent current, BlockWindow blocks) {
        byte[] bytes = new byte[current.getHashesBytes()];
        hashes = ByteBuffer.wrap(bytes.length == 0 ? bytes : blocks.readBlock(current.getHashesOffset(), bytes));
        if (run == null || run.startIndex != extentIndex - current.getPageIndex()) {
            run = RunLocation.findRun(segment, extentIndex);
        }
        if (run.getChunkCount() > 0) {
            enterPage(run, current, blocks);
        }
        return hashes;
    }
}
