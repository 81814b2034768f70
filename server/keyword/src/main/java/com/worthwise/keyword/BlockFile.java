package com.worthwise.keyword;

import com.worthwise.runtime.disk.DiskFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file that is read in blocks, each with a checksum, because Lucene checks its own only in merges. Thread-safe.
 *
 * <pre>block = content (4,092 bytes, or the rest) | CRC-32C of the content, XOR the block's index (4 bytes)</pre>
 */
final class BlockFile {
    static final int BLOCK_BYTES = 4096;
    static final int CONTENT_BYTES = BLOCK_BYTES - Integer.BYTES;

    private static final int WRITE_BUFFER_BYTES = 8 * BLOCK_BYTES;

    private final String name;
    private final DiskFile file;
    private final long sizeBytes;
    private final @Nullable CachedBlock[] cache;
    private final int firstSlot;

    /** An entry of a direct-mapped cache that all files share. It is immutable, so the cache needs no lock. */
    record CachedBlock(BlockFile file, long index, byte[] bytes) {}

    BlockFile(String name, DiskFile file, @Nullable CachedBlock[] cache) {
        this.name = name;
        this.file = file;
        this.cache = cache;
        sizeBytes = file.getSizeBytes();
        firstSlot = HashCommon.mix(name.hashCode());
    }

    /** Returns a stream that writes blocks to {@code file}, and finally runs {@code onClose}. */
    static OutputStream createStream(DiskFile file, Runnable onClose) {
        return new OutputStream() {
            private final ByteBuffer blocks = ByteBuffer.allocate(WRITE_BUFFER_BYTES);
            private long offset;

            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int start, int length) {
                for (int written = 0; written < length; ) {
                    int count = Math.min(length - written, CONTENT_BYTES - blocks.position() % BLOCK_BYTES);
                    blocks.put(bytes, start + written, count);
                    written += count;
                    if (blocks.position() % BLOCK_BYTES == CONTENT_BYTES) {
                        finishBlock();
                    }
                    if (!blocks.hasRemaining()) {
                        writeBlocks();
                    }
                }
            }

            @Override
            public void close() {
                if (blocks.position() % BLOCK_BYTES > 0) {
                    finishBlock();
                }
                if (blocks.position() > 0) {
                    writeBlocks();
                }
                onClose.run();
            }

            private void finishBlock() {
                int length = blocks.position() % BLOCK_BYTES;
                int start = blocks.position() - length;
                blocks.putInt(computeChecksum(blocks.array(), start, length, (offset + start) / BLOCK_BYTES));
            }

            private void writeBlocks() {
                file.write(offset, blocks.flip());
                offset += blocks.limit();
                blocks.clear();
            }
        };
    }

    static long computeContentBytes(long fileBytes) {
        return Math.max(0, fileBytes - Integer.BYTES * Math.ceilDiv(fileBytes, BLOCK_BYTES));
    }

    long getContentBytes() {
        return computeContentBytes(sizeBytes);
    }

    /** Returns the content of a block, followed by its checksum. The caller must not modify it. */
    byte[] readBlock(long index) throws IOException {
        byte[] bytes = findCachedBlock(index);
        if (bytes != null) {
            return bytes;
        }
        ByteBuffer block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, sizeBytes - index * BLOCK_BYTES));
        int length = file.read(index * BLOCK_BYTES, block) - Integer.BYTES;
        if (block.hasRemaining()
                || length <= 0
                || block.getInt(length) != computeChecksum(block.array(), 0, length, index)) {
            throw new CorruptIndexException("checksum mismatch in block " + index, name);
        }
        cache[getSlot(index)] = new CachedBlock(this, index, block.array());
        return block.array();
    }

    /** Starts to read blocks into the page cache. */
    void prefetchBlocks(long firstIndex, int count) {
        if (findCachedBlock(firstIndex + count - 1) == null) {
            file.prefetchRange(firstIndex * BLOCK_BYTES, count * BLOCK_BYTES);
        }
    }

    private static int computeChecksum(byte[] bytes, int start, int length, long blockIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, length);
        return (int) (checksum.getValue() ^ blockIndex);
    }

    private byte @Nullable [] findCachedBlock(long index) {
        CachedBlock cached = cache[getSlot(index)];
        return cached != null && equals(cached.file) && cached.index == index ? cached.bytes : null;
    }

    private int getSlot(long index) {
        return Math.floorMod(firstSlot + index, cache.length);
    }
}
