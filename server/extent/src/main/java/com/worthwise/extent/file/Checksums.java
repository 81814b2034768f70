package com.worthwise.extent.file;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Blocks that end with the CRC-32C of their other bytes. */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Checksums() {}

    public static void writeChecksum(byte[] bytes, int offset, int blockBytes) {
        INTS.set(bytes, offset + blockBytes - BYTES, computeChecksum(bytes, offset, blockBytes - BYTES));
    }

    /** Checks the remaining bytes of {@code block}, and changes its position and limit. */
    public static boolean isIntact(ByteBuffer block) {
        int checksumIndex = block.limit() - BYTES;
        return block.getInt(checksumIndex) == computeChecksum(block.limit(checksumIndex));
    }

    /** Checks the block in the first {@code blockBytes} of {@code bytes}. */
    public static boolean isIntact(byte[] bytes, int blockBytes) {
        return (int) INTS.get(bytes, blockBytes - BYTES) == computeChecksum(bytes, 0, blockBytes - BYTES);
    }

    private static int computeChecksum(byte[] bytes, int offset, int sizeBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, sizeBytes);
        return (int) checksum.getValue();
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
