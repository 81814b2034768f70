package com.worthwise.extent.file;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Blocks that end with the CRC-32C of their other bytes. */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private Checksums() {}

    public static void writeChecksum(byte[] bytes, int offset, int blockBytes) {
        int checksum = computeChecksum(ByteBuffer.wrap(bytes, offset, blockBytes - BYTES));
        ByteBuffer.wrap(bytes).putInt(offset + blockBytes - BYTES, checksum);
    }

    /** Checks the remaining bytes of {@code block}, and changes its position and limit. */
    public static boolean isIntact(ByteBuffer block) {
        int checksumIndex = block.limit() - BYTES;
        return block.getInt(checksumIndex) == computeChecksum(block.limit(checksumIndex));
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
