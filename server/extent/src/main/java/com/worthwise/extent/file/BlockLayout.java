package com.worthwise.extent.file;

import java.nio.ByteBuffer;

/** Divides a range of a segment file into blocks, each of which ends with its checksum. */
public interface BlockLayout {
    SegmentFile file();

    /** Returns the size of the block that starts at {@code fileOffset}. */
    int getBlockBytes(long fileOffset);

    /** Checks the remaining bytes of {@code block}, and may consume them. */
    default boolean isIntact(ByteBuffer block) {
        return Checksums.isIntact(block);
    }
}
