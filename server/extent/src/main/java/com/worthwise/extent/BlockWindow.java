package com.worthwise.extent;

import com.worthwise.extent.file.Checksums;

/**
 * Reads one segment past the cache, and reads ahead for ascending offsets. For one thread. The window grows with the bytes that it
 * has provided, because a copy opens a cursor on every segment for each response, and reads little of most.
 */
public final class BlockWindow {
    private static final int MIN_READ_AHEAD_BYTES = 16 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 448 << 10;

    private final Segment segment;
    private byte[] window = {};
    private long windowOffset;
    private int windowBytes;
    private long providedBytes;

    public BlockWindow(Segment segment) {
        this.segment = segment;
    }

    /** Fills {@code target} with the block at {@code offset}, verifies its checksum, and returns {@code target}. */
    public byte[] readBlock(long offset, byte[] target) {
        return readBlock(offset, target, target.length);
    }

    /** The same for a block of {@code sizeBytes}, at the start of {@code target}. */
    public byte[] readBlock(long offset, byte[] target, int sizeBytes) {
        if (!Checksums.isIntact(readBytes(offset, target, sizeBytes), sizeBytes)) {
            throw segment.file.createCorruption("a checksum does not match", offset);
        }
        return target;
    }

    /** Fills {@code target} without a checksum, and returns it. */
    public byte[] readBytes(long offset, byte[] target) {
        return readBytes(offset, target, target.length);
    }

    public byte[] readBytes(long offset, byte[] target, int sizeBytes) {
        for (int copiedBytes = 0; copiedBytes < sizeBytes; ) {
            long position = offset + copiedBytes;
            if (position < windowOffset || position >= windowOffset + windowBytes) {
                int readAheadBytes =
                        Math.clamp(Long.highestOneBit(providedBytes), MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES);
                if (copiedBytes == 0 && sizeBytes >= readAheadBytes) {
                    segment.readBytes(offset, target, sizeBytes);
                    return target;
                }
                window = readAheadBytes > window.length ? new byte[readAheadBytes] : window;
                windowBytes = (int) Math.min(readAheadBytes, segment.getSizeBytes() - position);
                segment.readBytes(position, window, windowBytes);
                windowOffset = position;
            }
            int start = (int) (position - windowOffset);
            int count = Math.min(sizeBytes - copiedBytes, windowBytes - start);
            System.arraycopy(window, start, target, copiedBytes, count);
            copiedBytes += count;
            providedBytes += count;
        }
        return target;
    }
}
