package com.worthwise.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A second descriptor of a file, with {@code O_DIRECT}. It is counted, so that its number is not reused during a read. */
final class DirectDescriptor {
    private static final int MIN_ALIGNMENT = 512;

    final int number;
    final int alignment;

    private final FileChannel channel;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private DirectDescriptor(FileChannel channel, AioContext context) {
        this.channel = channel;
        number = FileAdvice.findDescriptor(channel);
        // A device with larger sectors rejects this read.
        ByteBuffer firstByte = ByteBuffer.allocate(1);
        context.addRead(firstByte, 0, number, MIN_ALIGNMENT);
        context.completeReads();
        alignment = firstByte.hasRemaining() ? AioContext.MAX_ALIGNMENT : MIN_ALIGNMENT;
    }

    /** Reopens the file of {@code channel}, also if it was renamed or deleted. Returns null without direct I/O. */
    static @Nullable DirectDescriptor tryOpen(FileChannel channel, AioContext context) {
        FileChannel directChannel = tryOpenChannel(channel, StandardOpenOption.READ);
        return directChannel == null ? null : new DirectDescriptor(directChannel, context);
    }

    /** Like {@link #tryOpen}, for blocking calls. */
    static @Nullable FileChannel tryOpenChannel(FileChannel channel, StandardOpenOption access) {
        try {
            // The compiler warns of every other use of this exported class, and the warning cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return FileChannel.open(Path.of("/proc/self/fd/" + FileAdvice.findDescriptor(channel)), access, direct);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
            return null;
        }
    }

    /** Adds a reference, unless the last one was released. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            try {
                channel.close();
            } catch (IOException _) {
                // Nothing was written through this descriptor.
            }
        }
    }
}
