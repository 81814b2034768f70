package com.worthwise.vector.search;

import com.worthwise.index.ListCodec;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * One file of a checkpoint, with the lists from {@code startListIndex} up to {@code endListIndex}. Each is replaced by itself.
 *
 * <pre>
 * file  = block..., each at a multiple of 448 KiB
 * block = CRC-32C of the other bytes (4) | length of the fragments (4) | 1 in the last block (1) | fragments of ListCodec
 * </pre>
 */
record CheckpointPart(String name, int startListIndex, int endListIndex, boolean primary) {
    /** Below the size from which the collector treats an array as humongous. */
    private static final int BLOCK_BYTES = 448 << 10;

    private static final int LENGTH_OFFSET = Integer.BYTES;
    private static final int LAST_FLAG_OFFSET = LENGTH_OFFSET + Integer.BYTES;
    private static final int HEADER_BYTES = LAST_FLAG_OFFSET + 1;
    private static final int LISTS_PER_PART = 512;

    /** Bounds the dirty page cache, and with it the delay of other fsyncs. */
    private static final int BLOCKS_PER_SYNC = 16;

    /** Returns the parts of a checkpoint by the codebook of {@code version}, those of secondary lists first. */
    static List<CheckpointPart> listParts(CodebookVersion version) {
        int centroidCount = ListCodec.countLists(version.codebook()) / 2;
        String prefix = ListCodec.VERSION + "-" + HexFormat.of().toHexDigits(version.fingerprint()) + "-";
        List<CheckpointPart> parts = new ArrayList<>();
        for (int firstIndex : new int[] {centroidCount, 0}) {
            int endIndex = firstIndex + centroidCount;
            for (int start = firstIndex; start < endIndex; start += LISTS_PER_PART) {
                parts.add(new CheckpointPart(
                        prefix + start, start, Math.min(endIndex, start + LISTS_PER_PART), firstIndex == 0));
            }
        }
        return parts;
    }

    /**
     * Writes and syncs the lists, and holds the read lock of {@code index} for one block at a time. Returns the file's size,
     * or -1 if it stopped because {@code isCancelled} or because the index is closed.
     */
    long writeLists(WorkspaceIndex index, DiskFile file, BooleanSupplier isCancelled) {
        byte[] block = new byte[BLOCK_BYTES];
        long cursor = (long) startListIndex << Integer.SIZE;
        for (long blockIndex = 0; ; blockIndex++) {
            ByteBuffer buffer = ByteBuffer.wrap(block).position(HEADER_BYTES);
            long startCursor = cursor;
            Long nextCursor = index.accessLists(codec ->
                    isCancelled.getAsBoolean() ? null : codec.writeFragments(startCursor, endListIndex, buffer));
            if (nextCursor == null) {
                return -1;
            }
            cursor = nextCursor;
            boolean last = cursor >>> Integer.SIZE == endListIndex;
            int length = buffer.position() - HEADER_BYTES;
            ByteBuffer output = ByteBuffer.wrap(block, 0, buffer.position());
            output.putInt(LENGTH_OFFSET, length).put(LAST_FLAG_OFFSET, (byte) (last ? 1 : 0));
            file.write(blockIndex * BLOCK_BYTES, output.putInt(0, computeChecksum(block, length)));
            if (last || (blockIndex + 1) % BLOCKS_PER_SYNC == 0) {
                file.sync();
                file.dropCachedPages();
            }
            if (last) {
                return blockIndex * BLOCK_BYTES + HEADER_BYTES + length;
            }
        }
    }

    /** Adds the postings that {@code index} expects, and returns false if some lack their residual plane. Damage throws CORRUPT. */
    boolean readLists(WorkspaceIndex index, Disk disk, DiskFile file) {
        byte[] block = new byte[BLOCK_BYTES];
        boolean complete = true;
        for (long offset = 0; ; offset += BLOCK_BYTES) {
            ByteBuffer buffer = ByteBuffer.wrap(block);
            disk.readBatch(List.of(new FileRead(file, offset, buffer)));
            int length = buffer.getInt(LENGTH_OFFSET);
            if (length < 0
                    || length > buffer.position() - HEADER_BYTES
                    || buffer.getInt(0) != computeChecksum(block, length)) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT,
                        "a block is truncated or has a wrong checksum: name=" + name + " offset=" + offset,
                        null);
            }
            Boolean hasPlanes =
                    index.accessLists(codec -> codec.readFragments(ByteBuffer.wrap(block, HEADER_BYTES, length)));
            complete &= Boolean.TRUE.equals(hasPlanes);
            if (hasPlanes == null || block[LAST_FLAG_OFFSET] != 0) {
                return complete;
            }
        }
    }

    private static int computeChecksum(byte[] block, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(block, LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET + length);
        return (int) checksum.getValue();
    }
}
