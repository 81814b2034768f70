package com.worthwise.extent.file;

import com.worthwise.runtime.disk.FileRead;
import java.lang.foreign.MemorySegment;

/** A read of one section into {@link ReadBuffers}. */
public final class BlockRead {
    public final FileSection section;
    public final FileRead fileRead;
    private final MemorySegment bytes;

    public BlockRead(FileSection section, ReadBuffers buffers) {
        this.section = section;
        fileRead = buffers.createRead(section.layout().file().diskFile, section.offset(), section.sizeBytes());
        bytes = MemorySegment.ofBuffer(fileRead.target());
    }

    public MemorySegment getBytes() {
        return bytes;
    }
}
