package com.worthwise.keyword;

import java.nio.ByteBuffer;

/** Reads all postings of a run, and renumbers or drops their chunks as in a {@link MergeInput}. */
final class RunCursor implements PostingStream {
    private final TermRun run;
    private final RunInput input;
    private final int[] newOrdinals;
    private final TermPage termPage;
    private final PackedPostings batch;
    private final BitReader listReader = new BitReader();
    private int nextPageIndex;
    private int nextGroup;

    RunCursor(MergeInput source, RunBuffers buffers) {
        batch = buffers.takeList();
        run = source.run();
        input = source.input();
        newOrdinals = source.newOrdinals();
        termPage = buffers.takeTermPage();
    }

    @Override
    public PackedPostings readBatch() {
        batch.count = 0;
        while (batch.count == 0 && hasUnreadPostings()) {
            do {
                readNextPart();
            } while (batch.count < BATCH_SIZE && hasUnreadPostings());
            renumberChunks();
        }
        return batch;
    }

    private boolean hasUnreadPostings() {
        return nextGroup < termPage.getGroupCount() || nextPageIndex < run.getPageCount();
    }

    private void readNextPart() {
        if (nextGroup < termPage.getGroupCount()) {
            termPage.readGroup(nextGroup++, batch);
            return;
        }
        int pageIndex = nextPageIndex++;
        if (run.isWhole() && !run.isListPage(pageIndex)) {
            run.openTermPage(pageIndex, termPage);
            nextGroup = 0;
            return;
        }
        ByteBuffer page = input.readRange(run.getPageOffset(pageIndex), run.getPageBytes(pageIndex));
        if (run.isListPage(pageIndex)) {
            new ListPage(page, run.getFirstOrdinal(pageIndex))
                    .readPostings(run.getFirstHash(pageIndex), batch, listReader);
        } else {
            termPage.openPage(page, page.position(), page.remaining(), run.getChunkCount());
            nextGroup = 0;
        }
    }

    private void renumberChunks() {
        long[] postings = batch.elements;
        int keptCount = 0;
        for (int index = 0, count = batch.count; index < count; index++) {
            long posting = postings[index];
            int newOrdinal = newOrdinals[PackedPostings.getOrdinal(posting)];
            // The next posting overwrites a dropped one, because a branch would often be mispredicted.
            postings[keptCount] = (posting & ~PackedPostings.ORDINAL_MASK) | (long) newOrdinal << Byte.SIZE;
            keptCount += ~newOrdinal >>> 31;
        }
        batch.count = keptCount;
    }
}
