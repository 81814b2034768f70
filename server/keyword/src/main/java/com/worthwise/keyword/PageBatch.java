package com.worthwise.keyword;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Collects requests for pages, and reads each page once, in one call of a {@link SearchStorage}. */
final class PageBatch {
    private final SearchStorage storage;
    private final Map<SearchStorage.PageRange, Consumer<ByteBuffer>> consumersByRange = new LinkedHashMap<>();

    PageBatch(SearchStorage storage) {
        this.storage = storage;
    }

    /** {@code consumer} is called at once if {@code run} is in memory. */
    void requestPage(int sourceIndex, TermRun run, int pageIndex, Consumer<ByteBuffer> consumer) {
        long offset = run.getPageOffset(pageIndex);
        int sizeBytes = run.getPageBytes(pageIndex);
        if (run.isWhole()) {
            consumer.accept(run.readRange(offset, sizeBytes));
        } else {
            consumersByRange.merge(
                    new SearchStorage.PageRange(sourceIndex, offset, sizeBytes), consumer, Consumer::andThen);
        }
    }

    void readPages() {
        if (consumersByRange.isEmpty()) {
            return;
        }
        List<ByteBuffer> pages = storage.readPages(new ArrayList<>(consumersByRange.keySet()));
        int index = 0;
        for (Consumer<ByteBuffer> consumer : consumersByRange.values()) {
            consumer.accept(pages.get(index++));
        }
    }
}
