package com.worthwise.keyword;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads all postings of a run in order, a term or a {@link ListPage} at a time. Consecutive positions can thus have one hash. */
final class RunCursor {
    /** Above every term hash. */
    static final long END_HASH = Long.MAX_VALUE;

    private final TermRun run;
    private final RunInput input;
    private final Postings postings = new Postings(16);
    private @Nullable TermPage termPage;
    private int nextPageIndex;
    private long hash;

    /** Starts at the first term. */
    RunCursor(TermRun run, RunInput input) {
        this.run = run;
        this.input = input;
        advance();
    }

    long getHash() {
        return hash;
    }

    /** The caller may modify the result, which {@link #advance} overwrites. Its norms are not valid. */
    Postings getPostings() {
        return postings;
    }

    void advance() {
        if (termPage == null || !termPage.hasTerm()) {
            if (nextPageIndex == run.getPageCount()) {
                hash = END_HASH;
                return;
            }
            int pageIndex = nextPageIndex++;
            ByteBuffer page = input.readRange(run.getPageOffset(pageIndex), run.getPageBytes(pageIndex));
            if (run.isListPage(pageIndex)) {
                hash = run.getFirstHash(pageIndex);
                new ListPage(page, run.getFirstOrdinal(pageIndex)).readPostings(postings);
                return;
            }
            termPage = new TermPage(page, run.getChunkCount());
        }
        hash = termPage.getHash();
        termPage.readPostings(postings);
    }
}
