package com.worthwise.keyword;

import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** Reads a range of a {@link BlockFile}, and reads ahead while the accesses ascend. For use by one thread. */
final class BlockInput extends IndexInput implements RandomAccessInput {
    private static final int MAX_READ_AHEAD_BLOCK_COUNT = 64;
    /** A forward step of up to this many blocks counts as sequential. */
    private static final int MAX_SEQUENTIAL_STEP = 4;

    private static final byte[] NO_BYTES = {};

    private final BlockFile file;
    private final long startOffset;
    private final long length;
    /** True for postings and norms. In other files, a few ascending accesses are mostly chance. */
    private final boolean isScanned;
    /** Null in clones and slices. */
    private @Nullable Runnable onClose;

    private byte[] block = NO_BYTES;
    /** The position in this input that corresponds to {@code block[0]}. */
    private long blockPosition;

    private int cursor;
    private int limit;
    private long lastBlockIndex = Integer.MIN_VALUE;
    private long readAheadEndIndex;
    private int sequentialCount;

    BlockInput(
            String description,
            BlockFile file,
            long startOffset,
            long length,
            boolean isScanned,
            @Nullable Runnable onClose) {
        super(description);
        this.file = file;
        this.startOffset = startOffset;
        this.length = length;
        this.isScanned = isScanned;
        this.onClose = onClose;
    }

    static boolean isScannedFile(String name) {
        return name.endsWith(".doc") || name.endsWith(".nvd");
    }

    @Override
    public byte readByte() throws IOException {
        if (cursor >= limit) {
            loadBlock();
        }
        return block[cursor++];
    }

    @Override
    public void readBytes(byte[] target, int offset, int byteCount) throws IOException {
        for (int copied = 0; copied < byteCount; ) {
            if (cursor >= limit) {
                loadBlock();
            }
            int count = Math.min(byteCount - copied, limit - cursor);
            System.arraycopy(block, cursor, target, offset + copied, count);
            cursor += count;
            copied += count;
        }
    }

    @Override
    public int readInt() throws IOException {
        if (limit - cursor < Integer.BYTES) {
            return super.readInt();
        }
        cursor += Integer.BYTES;
        return (int) BitUtil.VH_LE_INT.get(block, cursor - Integer.BYTES);
    }

    @Override
    public long readLong() throws IOException {
        if (limit - cursor < Long.BYTES) {
            return super.readLong();
        }
        cursor += Long.BYTES;
        return (long) BitUtil.VH_LE_LONG.get(block, cursor - Long.BYTES);
    }

    @Override
    public void readInts(int[] target, int offset, int count) throws IOException {
        if (limit - cursor < count * Integer.BYTES) {
            super.readInts(target, offset, count);
            return;
        }
        for (int index = 0; index < count; index++) {
            target[offset + index] = (int) BitUtil.VH_LE_INT.get(block, cursor + index * Integer.BYTES);
        }
        cursor += count * Integer.BYTES;
    }

    @Override
    public byte readByte(long position) throws IOException {
        seek(position);
        return readByte();
    }

    @Override
    public short readShort(long position) throws IOException {
        seek(position);
        return readShort();
    }

    @Override
    public int readInt(long position) throws IOException {
        seek(position);
        return readInt();
    }

    @Override
    public long readLong(long position) throws IOException {
        seek(position);
        return readLong();
    }

    @Override
    public long getFilePointer() {
        return blockPosition + cursor;
    }

    @Override
    public void seek(long position) {
        if (position >= blockPosition && position <= blockPosition + limit) {
            cursor = (int) (position - blockPosition);
        } else {
            blockPosition = position;
            cursor = 0;
            limit = 0;
        }
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void prefetch(long position, long byteCount) {
        // Lucene names only the first byte of a block of terms or postings, which has some hundreds.
        long firstIndex = getBlockIndex(position);
        long lastIndex = getBlockIndex(Math.min(length, position + Math.max(byteCount, 1024)) - 1);
        file.prefetchBlocks(firstIndex, Math.clamp(lastIndex - firstIndex + 1, 1, MAX_READ_AHEAD_BLOCK_COUNT));
    }

    @Override
    public Optional<Boolean> isLoaded() {
        return Optional.empty();
    }

    @Override
    public IndexInput slice(String description, long position, long byteCount) {
        Objects.checkFromIndexSize(position, byteCount, length);
        return new BlockInput(
                description, file, startOffset + position, byteCount, isScanned || isScannedFile(description), null);
    }

    @Override
    public BlockInput clone() {
        BlockInput clone = (BlockInput) super.clone();
        clone.onClose = null;
        return clone;
    }

    @Override
    public void close() {
        if (onClose != null) {
            onClose.run();
        }
    }

    private void loadBlock() throws IOException {
        long position = getFilePointer();
        if (position < 0 || position >= length) {
            throw new EOFException("position=" + position + " is outside length=" + length + " of " + this);
        }
        long index = getBlockIndex(position);
        readAhead(index);
        block = file.readBlock(index);
        blockPosition = index * BlockFile.CONTENT_BYTES - startOffset;
        cursor = (int) (position - blockPosition);
        limit = (int) Math.min(block.length - Integer.BYTES, length - blockPosition);
    }

    private void readAhead(long index) {
        boolean sequential = index > lastBlockIndex && index <= lastBlockIndex + MAX_SEQUENTIAL_STEP;
        if (sequential) {
            int windowCount = Math.min(
                    MAX_READ_AHEAD_BLOCK_COUNT, isScanned ? 8 * (sequentialCount + 1) : 2 * (sequentialCount - 3));
            sequentialCount++;
            long firstIndex = Math.max(index, readAheadEndIndex);
            long endIndex = Math.min(index + windowCount, getBlockIndex(length - 1) + 1);
            if (firstIndex < endIndex && firstIndex - index <= windowCount / 2) {
                file.prefetchBlocks(firstIndex, (int) (endIndex - firstIndex));
                readAheadEndIndex = endIndex;
            }
        } else if (index < lastBlockIndex - 1 || index > Math.max(lastBlockIndex, readAheadEndIndex)) {
            sequentialCount = 0;
            readAheadEndIndex = 0;
        }
        lastBlockIndex = index;
    }

    private long getBlockIndex(long position) {
        return (startOffset + position) / BlockFile.CONTENT_BYTES;
    }
}
