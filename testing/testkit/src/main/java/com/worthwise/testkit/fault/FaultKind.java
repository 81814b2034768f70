package com.worthwise.testkit.fault;

/** The faults that {@link RandomFaults} draws from. */
public enum FaultKind {
    KILL,
    KILL_ALL,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    MESSAGE_FAULTS,
    EMPTY_DISK,
    OLD_DISK,
    CLOCK_JUMP,
    EMBEDDER_FAULTS,
    EMBEDDER_STALL,
    SPLIT,
    COMPACTION
}
