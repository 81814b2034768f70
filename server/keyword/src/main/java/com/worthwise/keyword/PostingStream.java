package com.worthwise.keyword;

/** Supplies {@link PackedPostings} in ascending order, in batches. For use by one thread. */
interface PostingStream {
    /** A batch of this many postings fits into a level 1 cache. A stream can exceed it. */
    int BATCH_SIZE = 512;

    /** Returns the next postings, which stay valid until the next call. There are none only at the end. */
    PackedPostings readBatch();
}
