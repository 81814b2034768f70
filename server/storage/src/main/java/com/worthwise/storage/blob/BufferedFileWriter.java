package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;

/** Writes consecutive bytes to a file through a buffer. For use by one thread. */
final class BufferedFileWriter {
    private final DiskFile file;
    private final ByteBuffer buffer;
    private long offset;

    BufferedFileWriter(DiskFile file, long offset, ByteBuffer buffer) {
        this.file = file;
        this.offset = offset;
        this.buffer = buffer.clear();
    }

    void writeBytes(ByteBuffer source) {
        while (source.hasRemaining()) {
            int count = Math.min(source.remaining(), buffer.remaining());
            buffer.put(source.slice(source.position(), count));
            source.position(source.position() + count);
            if (!buffer.hasRemaining()) {
                flushBuffer();
            }
        }
    }

    void flushBuffer() {
        int count = buffer.position();
        file.write(offset, buffer.flip());
        offset += count;
        buffer.clear();
    }
}
