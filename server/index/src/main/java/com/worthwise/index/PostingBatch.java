package com.worthwise.index;

/** Groups of postings from any lists, with the results of {@link Kernels#estimatePostings}. For one thread. */
final class PostingBatch {
    /** The groups must fit the second-level cache. */
    static final int MAX_GROUP_COUNT = 128;

    /** The native address of each group, in the layout of {@link CodeList}. */
    final long[] addresses = new long[MAX_GROUP_COUNT];

    /** The factor of the centroid weights of each group. */
    final long[] centroidFactors = new long[MAX_GROUP_COUNT];

    /** The estimate of each posting. */
    final long[] estimates = new long[MAX_GROUP_COUNT * Kernels.GROUP_SIZE];

    /** One bit for each posting, which is set if it reaches a threshold of the query. */
    final long[] matches = new long[MAX_GROUP_COUNT * Kernels.GROUP_SIZE / Long.SIZE];

    int groupCount;
}
