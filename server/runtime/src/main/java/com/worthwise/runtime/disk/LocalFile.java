package com.worthwise.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file of a {@link LocalDisk}. */
final class LocalFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;

    private LocalFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    /** Opens or creates a file, without making its directory entry durable. */
    static LocalFile openFile(Path path) {
        try {
            return new LocalFile(
                    path,
                    FileChannel.open(
                            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
        } catch (IOException e) {
            throw LocalDisk.createFailure("open", path, e);
        }
    }

    FileAdvice createAdvice() {
        return new FileAdvice(channel);
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        try {
            for (long position = offset; source.hasRemaining(); ) {
                position += channel.write(source, position);
            }
        } catch (IOException e) {
            throw LocalDisk.createFailure("write", path, e);
        }
    }

    @Override
    public int read(long offset, ByteBuffer target) {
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
            throw LocalDisk.createFailure("read", path, e);
        }
    }

    @Override
    public long getSizeBytes() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw LocalDisk.createFailure("get the size of", path, e);
        }
    }

    @Override
    public void truncate(long sizeBytes) {
        try {
            channel.truncate(sizeBytes);
        } catch (IOException e) {
            throw LocalDisk.createFailure("truncate", path, e);
        }
    }

    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw LocalDisk.createFailure("fsync", path, e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw LocalDisk.createFailure("close", path, e);
        }
    }
}
