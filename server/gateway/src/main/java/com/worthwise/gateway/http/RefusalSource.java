package com.worthwise.gateway.http;

/** The mechanism that caused a response of status 429. Its name in lower case is a label of {@code worthwise.gateway.refusals}. */
public enum RefusalSource {
    /** The admission queue of one workspace and kind of request. */
    WORKSPACE_QUEUE,
    /** The admission queue of one partition's reads or writes. */
    PARTITION_QUEUE,
    /** The admission queue of all requests of the gateway. */
    GATEWAY_QUEUE,
    /** The queue before the query embedder. */
    EMBEDDER,
    /** {@code gateway.max_concurrent_writes} or {@code gateway.max_concurrent_reads}. */
    REQUEST_COUNT,
    /** {@code gateway.max_in_flight_bytes}, for a request that has arrived. */
    MEMORY,
    /** The bounds of the HTTP server on connections, and on the memory of requests that are arriving. */
    HTTP_SERVER,
    /** A workspace's {@code searches_per_second} or {@code writes_per_second}. */
    RATE_LIMIT,
    /** The bound on changes that are not searchable yet. */
    BACKLOG,
    /** A consumer of the log lagged until the write's timeout. */
    STORE_LAG,
    /** The log's disk is nearly full. */
    DISK,
    /** A queue of a log leader or a store, or the node that ran a forwarded search. */
    BACKEND
}
