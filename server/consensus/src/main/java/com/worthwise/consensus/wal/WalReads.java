package com.worthwise.consensus.wal;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads files of the write-ahead log, whose checksums then treat an unreadable block like any other damage. */
final class WalReads {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalReads.class);
    private static final int BLOCK_BYTES = 4096;

    private WalReads() {}

    /** Like {@link DiskFile#read}, with zeros for each block that cannot be read in two attempts, if {@code hasPeers}. */
    static int readOrZeroFill(DiskFile file, boolean hasPeers, long offset, ByteBuffer target) {
        int startPosition = target.position();
        try {
            return file.read(offset, target);
        } catch (DiskException e) {
            if (!hasPeers) {
                throw e;
            }
            requireCorrupt(e);
            LOGGER.error("cannot read the WAL at offset={}: {}", offset, e.getMessage());
        }
        int length = Math.clamp(
                file.getSizeBytes() - offset, 0, target.position(startPosition).remaining());
        for (int doneBytes = 0; doneBytes < length; ) {
            byte[] block =
                    new byte[Math.min(length - doneBytes, BLOCK_BYTES - (int) ((offset + doneBytes) % BLOCK_BYTES))];
            try {
                file.read(offset + doneBytes, ByteBuffer.wrap(block));
            } catch (DiskException e) {
                requireCorrupt(e);
            }
            target.put(block);
            doneBytes += block.length;
        }
        return length;
    }

    private static void requireCorrupt(DiskException failure) {
        if (failure.getKind() != DiskException.Kind.CORRUPT) {
            throw failure;
        }
    }
}
