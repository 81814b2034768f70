package com.worthwise.storage.file;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.PendingOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A file of a {@link LocalVolume}. */
final class LocalFile implements DiskFile {
    final FileAdvice advice;

    private final Path path;
    private final IoStatistics.Source ioSource;
    private final FileChannel channel;
    private @Nullable DirectDescriptor directDescriptor;
    private volatile boolean directDescriptorResolved;
    private volatile @Nullable FileChannel directWriteChannel;

    private LocalFile(Path path, FileChannel channel, IoStatistics.Source ioSource) {
        this.ioSource = ioSource;
        this.path = path;
        this.channel = channel;
        advice = new FileAdvice(channel);
    }

    /** Opens or creates a file, without making its directory entry durable. */
    static LocalFile openFile(Path path, IoStatistics.Source ioSource) {
        try {
            return new LocalFile(
                    path,
                    FileChannel.open(
                            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    ioSource);
        } catch (IOException e) {
            throw LocalVolume.createFailure("open", path, e);
        }
    }

    IoStatistics.Counters getCounters() {
        return ioSource.getCounters(IoStatistics.Activity.ACCESS);
    }

    /** Opens the descriptor on the first call. Returns null if the file cannot be read directly. */
    @Nullable
    DirectDescriptor findDirectDescriptor(AioContext context) {
        if (!directDescriptorResolved) {
            synchronized (this) {
                if (!directDescriptorResolved && channel.isOpen()) {
                    directDescriptor = DirectDescriptor.tryOpen(channel, context);
                }
                directDescriptorResolved = true;
            }
        }
        return directDescriptor;
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        getCounters().writtenBytes().increment(source.remaining());
        try {
            for (long position = offset; source.hasRemaining(); ) {
                position += selectWriteChannel(position, source).write(source, position);
            }
        } catch (IOException e) {
            throw LocalVolume.createFailure("write", path, e);
        }
    }

    private FileChannel selectWriteChannel(long offset, ByteBuffer source) {
        FileChannel direct = directWriteChannel;
        return direct != null
                        && source.isDirect()
                        && (offset | source.remaining() | source.alignmentOffset(source.position(), BLOCK_BYTES))
                                        % BLOCK_BYTES
                                == 0
                ? direct
                : channel;
    }

    /** It has no effect on a file system without direct I/O, or with larger blocks. */
    @Override
    public synchronized void bypassPageCache() {
        try {
            if (directWriteChannel == null
                    && BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                directWriteChannel = DirectDescriptor.tryOpenChannel(channel, StandardOpenOption.WRITE);
            }
        } catch (IOException | UnsupportedOperationException _) {
            // Writes continue through the page cache, which reports any fault of the disk.
        }
    }

    @Override
    public int read(long offset, ByteBuffer target) {
        int byteCount = readUncounted(offset, target);
        getCounters().recordReads(1, byteCount);
        return byteCount;
    }

    int readUncounted(long offset, ByteBuffer target) {
        PendingOperations.Generation pending = ioSource.beginRead();
        try {
            int totalBytes = 0;
            while (target.hasRemaining()) {
                int count = channel.read(target, offset + totalBytes);
                if (count < 0) {
                    break;
                }
                totalBytes += count;
            }
            return totalBytes;
        } catch (IOException e) {
            DiskException failure = LocalVolume.createFailure("read", path, e);
            // Like a bad checksum, a bad sector costs only this file's data.
            throw failure.getKind() == DiskException.Kind.IO_ERROR ? DiskException.createReadError(failure) : failure;
        } finally {
            pending.endOperation();
        }
    }

    @Override
    public long getSizeBytes() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw LocalVolume.createFailure("get the size of", path, e);
        }
    }

    @Override
    public void truncate(long sizeBytes) {
        try {
            channel.truncate(sizeBytes);
        } catch (IOException e) {
            throw LocalVolume.createFailure("truncate", path, e);
        }
    }

    @Override
    public void sync() {
        getCounters().syncs().increment();
        try {
            channel.force(false);
        } catch (IOException e) {
            throw LocalVolume.createFailure("fsync", path, e);
        }
    }

    @Override
    public void prefetchRange(long offset, int length) {
        advice.disableReadAhead();
        advice.prefetchRange(offset, length);
    }

    @Override
    public void dropCachedPages() {
        advice.dropCachedPages();
    }

    @Override
    public synchronized void close() {
        if (directDescriptor != null) {
            directDescriptor.release();
            directDescriptor = null;
        }
        try (channel) {
            FileChannel direct = directWriteChannel;
            if (direct != null) {
                direct.close();
            }
        } catch (IOException e) {
            throw LocalVolume.createFailure("close", path, e);
        }
    }
}
