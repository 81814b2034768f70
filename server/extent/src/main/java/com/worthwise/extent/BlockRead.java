package com.worthwise.extent;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A read of one section into a buffer of {@link ReadBuffers.Allocator}. */
public final class BlockRead {
    final FileSection section;
    final byte[] array;
    final int arrayOffset;

    @SuppressWarnings("ByteBufferBackingArray") // The allocator wraps whole arrays.
    public BlockRead(FileSection section, ReadBuffers.Allocator buffers) {
        this.section = section;
        ByteBuffer buffer = buffers.allocateBuffer(section.sizeBytes());
        array = buffer.array();
        arrayOffset = buffer.position();
    }

    public MemorySegment getBytes() {
        return MemorySegment.ofArray(array).asSlice(arrayOffset, section.sizeBytes());
    }
}
