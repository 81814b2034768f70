package com.worthwise.extent.file;

import com.worthwise.index.NativeMemory;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * The buffers of one search's reads, which are valid until it is closed. For one thread.
 *
 * <p>They are ranges of native blocks that the process reuses, so the disk writes a large section to the memory in which it
 * is scanned. While all blocks are in use, buffers are allocated on the heap.
 */
public final class ReadBuffers implements AutoCloseable {
    /** No budget counts the blocks, so they are as small a share of the node as its AIO contexts. */
    private static final long POOL_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** The kernel pins and describes a huge page at once, which saves a third of the CPU time of a large read. */
    private static final MemorySegment POOL_MEMORY = NativeMemory.allocatePermanentPages(POOL_BYTES);

    private static final int LARGE_BLOCK_BYTES = 1 << 20;
    private static final long LARGE_POOL_BYTES = POOL_BYTES * 5 / 8 / LARGE_BLOCK_BYTES * LARGE_BLOCK_BYTES;
    private static final Pool LARGE_POOL = new Pool(LARGE_BLOCK_BYTES, POOL_MEMORY.asSlice(0, LARGE_POOL_BYTES));
    private static final Pool SMALL_POOL = new Pool(128 << 10, POOL_MEMORY.asSlice(LARGE_POOL_BYTES));
    private static final int MAX_SMALL_BLOCK_COUNT = 4;

    /** The padding of a smaller read would cost more memory than its copy costs time. */
    private static final int MIN_PADDED_BYTES = 16 << 10;

    private final List<MemorySegment> blocks = new ArrayList<>();
    private MemorySegment currentBlock = MemorySegment.NULL;
    private long usedBytes;

    private static final class Pool {
        final int blockBytes;

        /** The most recently used block comes first, because it is most likely in the processor's cache. */
        final Deque<MemorySegment> idleBlocks = new ConcurrentLinkedDeque<>();

        Pool(int blockBytes, MemorySegment memory) {
            this.blockBytes = blockBytes;
            for (long offset = 0; offset + blockBytes <= memory.byteSize(); offset += blockBytes) {
                idleBlocks.add(memory.asSlice(offset, blockBytes));
            }
        }
    }

    /** Returns a read of {@code sizeBytes} into a new buffer, whose position is 0 and whose content is arbitrary. */
    FileRead createRead(DiskFile file, long offset, int sizeBytes) {
        boolean padded = sizeBytes >= MIN_PADDED_BYTES;
        long leadingBytes = padded ? offset % FileRead.ALIGNMENT : 0;
        long alignment = padded ? FileRead.ALIGNMENT : Long.BYTES;
        long rangeBytes = Math.ceilDiv(leadingBytes + sizeBytes, alignment) * alignment;
        long start = Math.ceilDiv(usedBytes, alignment) * alignment;
        if (start + rangeBytes > currentBlock.byteSize()) {
            MemorySegment block = takeBlock(rangeBytes);
            if (block == null) {
                return new FileRead(file, offset, ByteBuffer.allocate(sizeBytes));
            }
            blocks.add(block);
            currentBlock = block;
            start = 0;
        }
        usedBytes = start + rangeBytes;
        return new FileRead(
                file,
                offset,
                currentBlock.asSlice(start + leadingBytes, sizeBytes).asByteBuffer(),
                padded);
    }

    @Override
    public void close() {
        for (MemorySegment block : blocks) {
            (block.byteSize() == SMALL_POOL.blockBytes ? SMALL_POOL : LARGE_POOL).idleBlocks.addFirst(block);
        }
        blocks.clear();
        currentBlock = MemorySegment.NULL;
    }

    private @Nullable MemorySegment takeBlock(long minBytes) {
        MemorySegment block = minBytes <= SMALL_POOL.blockBytes && blocks.size() < MAX_SMALL_BLOCK_COUNT
                ? SMALL_POOL.idleBlocks.pollFirst()
                : null;
        return block == null && minBytes <= LARGE_POOL.blockBytes ? LARGE_POOL.idleBlocks.pollFirst() : block;
    }
}
