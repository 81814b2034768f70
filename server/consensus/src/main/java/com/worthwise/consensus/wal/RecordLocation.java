package com.worthwise.consensus.wal;

/** The position of one record that this process has appended to the write-ahead log. Thread-safe. */
public final class RecordLocation {
    /** {@code Long.MAX_VALUE} until the record is written. It publishes the other fields. */
    private volatile long segmentNumber = Long.MAX_VALUE;

    private long offset;
    private int frameBytes;

    public boolean isWritten() {
        return segmentNumber != Long.MAX_VALUE;
    }

    long getSegmentNumber() {
        return segmentNumber;
    }

    long getOffset() {
        return offset;
    }

    /** Is valid once the record is written. */
    public int getFrameBytes() {
        return frameBytes;
    }

    void setFrame(long frameOffset, long endOffset) {
        offset = frameOffset;
        frameBytes = Math.toIntExact(endOffset - frameOffset);
    }

    void markWritten(long number) {
        segmentNumber = number;
    }
}
