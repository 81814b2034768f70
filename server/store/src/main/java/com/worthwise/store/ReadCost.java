package com.worthwise.store;

/** The order of magnitude of a read's duration. Each has its own queue, and the long ones their own threads, so no read waits behind them. */
public enum ReadCost {
    /** Reads by key. They share the node's worker pool with writes. */
    LOOKUP,
    /** A search of a small workspace: up to a few milliseconds. */
    SHORT_SCAN,
    /** A search of the index of a large workspace: up to tens of milliseconds. */
    LONG_SCAN,
    /** A scan of the rows of a large workspace: up to seconds. */
    FULL_SCAN,
    /** The same while the workspace's index loads. More of these would take the disk and the cores from the load, which ends them. */
    SCAN_DURING_LOAD
}
