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
    private ByteBuffer hashes = ByteBuffer.allocate(0);
    private boolean loaded;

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
        loaded = false;
    }

    @Override
    public List<byte[]> readItems(DocumentList documents, int documentIndex, BlockWindow blocks) {
        PageExtent current = Objects.requireNonNull(page);
        if (!loaded) {
            loadPage(current, blocks);
        }
        int endIndex = documents.getFirstItemIndex(documentIndex + 1);
        List<byte[]> items = new ArrayList<>(endIndex - documents.getFirstItemIndex(documentIndex));
        for (int index = documents.getFirstItemIndex(documentIndex); index < endIndex; index++) {
            items.add(PostingsItems.createStoredItem(
                    PageExtent.getHashHigh(documents, hashes, 0, index),
                    PageExtent.getHashLow(hashes, 0, index),
                    getPayload(current.getFirstOrdinal() + index),
                    documents.getVersion(documentIndex)));
        }
        return items;
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here.
    private void loadPage(PageExtent current, BlockWindow blocks) {
        hashes = current.getHashesBytes() > hashes.capacity() ? ByteBuffer.allocate(current.getHashesBytes()) : hashes;
        if (current.getHashesBytes() > 0) {
            blocks.readBlock(current.getHashesOffset(), hashes.array(), current.getHashesBytes());
        }
        loaded = true;
        if (run == null || run.startIndex != extentIndex - current.getPageIndex()) {
            run = RunLocation.findRun(segment, extentIndex);
        }
        if (run.getChunkCount() > 0) {
            enterPage(run, current, blocks);
        }
    }
}
