package com.worthwise.extent;

/** Divides a range of a segment file into blocks, each of which ends with its checksum. */
public interface BlockLayout {
    SegmentFile file();

    /** Returns the size of the block that starts at {@code fileOffset}. */
    int getBlockBytes(long fileOffset);

    default boolean isIntact(byte[] bytes, int offset, int blockBytes) {
        return Checksums.isIntact(bytes, offset, blockBytes);
    }
}
