package com.worthwise.extent;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Blocks that end with the CRC-32C of their other bytes. */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private Checksums() {}

    public static void writeChecksum(byte[] bytes, int offset, int blockBytes) {
        ByteBuffer.wrap(bytes).putInt(offset + blockBytes - BYTES, computeChecksum(bytes, offset, blockBytes));
    }

    public static boolean isIntact(byte[] bytes, int offset, int blockBytes) {
        return ByteBuffer.wrap(bytes).getInt(offset + blockBytes - BYTES) == computeChecksum(bytes, offset, blockBytes);
    }

    private static int computeChecksum(byte[] bytes, int offset, int blockBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, blockBytes - BYTES);
        return (int) checksum.getValue();
    }
}
