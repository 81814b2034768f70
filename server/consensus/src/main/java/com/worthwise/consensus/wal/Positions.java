package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.LogPosition;

/** Operations on log positions. The default position, index 0 of term 0, is that of an empty log. */
public final class Positions {
    /** The position of the snapshot that every group starts from. */
    public static final LogPosition FIRST = createPosition(1, 1);

    /** The lost position of a log whose WAL manifest is gone. It is before every real position, so cluster version 4 ignores it. */
    public static final LogPosition UNKNOWN_END = createPosition(0, Long.MAX_VALUE);

    private Positions() {}

    public static LogPosition createPosition(int term, long index) {
        return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
    }

    /** Returns true if a log that ends at {@code position} is more up to date than one that ends at {@code other}. */
    public static boolean isAfter(LogPosition position, LogPosition other) {
        return position.getTerm() != other.getTerm()
                ? position.getTerm() > other.getTerm()
                : position.getIndex() > other.getIndex();
    }
}
