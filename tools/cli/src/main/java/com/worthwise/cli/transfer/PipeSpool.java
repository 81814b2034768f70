package com.worthwise.cli.transfer;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a pipe to a temporary file, so that it can be read twice. The copy takes at most half of the free space, and what
 * does not fit is read once. The file is unlinked when it is opened, so no page outlasts the process.
 */
final class PipeSpool implements Closeable {
    private final InputStream pipe;
    /** Its remaining bytes have left the pipe, and are not in the copy. */
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16).limit(0);

    private @Nullable FileChannel copy;
    private boolean pipeEnded;

    PipeSpool(InputStream pipe) {
        this.pipe = pipe;
    }

    void copyPipe() throws IOException {
        String variable = System.getenv("TMPDIR");
        Path directory =
                Path.of(variable == null || variable.isEmpty() ? System.getProperty("java.io.tmpdir") : variable);
        copyPipe(directory, directory.toFile().getUsableSpace() / 2);
    }

    /** Throws only if the pipe fails. A directory that is full or not writable ends the copy. */
    void copyPipe(Path directory, long maxBytes) throws IOException {
        FileChannel channel;
        try {
            channel = FileChannel.open(
                    Files.createTempFile(directory, "worthwise-import-", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException _) {
            fillBuffer();
            return;
        }
        copy = channel;
        do {
            fillBuffer();
        } while (channel.position() + buffer.limit() <= maxBytes && tryWriteBuffer(channel) && !pipeEnded);
    }

    /** Returns the start of the input. It invalidates the streams of earlier calls. */
    InputStream openCopy() throws IOException {
        return copy == null
                ? InputStream.nullInputStream()
                : CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0)));
    }

    boolean isCopyComplete() {
        return pipeEnded && !buffer.hasRemaining();
    }

    /** Returns all bytes that have left the pipe. It invalidates the streams of earlier calls. */
    InputStream openPrefix() throws IOException {
        byte[] unwrittenBytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), unwrittenBytes);
        return new SequenceInputStream(openCopy(), new ByteArrayInputStream(unwrittenBytes));
    }

    /** Call this once. */
    InputStream openWholeInput() throws IOException {
        InputStream start = openPrefix();
        // A terminal would wait for a second end of input.
        return pipeEnded ? start : new SequenceInputStream(start, pipe);
    }

    @Override
    public void close() throws IOException {
        if (copy != null) {
            copy.close();
        }
    }

    private void fillBuffer() throws IOException {
        buffer.clear().put(pipe.readNBytes(buffer.capacity())).flip();
        pipeEnded = buffer.limit() < buffer.capacity();
    }

    private boolean tryWriteBuffer(FileChannel channel) {
        try {
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
