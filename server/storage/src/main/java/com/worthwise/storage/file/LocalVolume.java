package com.worthwise.storage.file;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.DurableFiles;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.disk.PendingOperations;
import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the local file system. */
public final class LocalVolume implements Volume {
    private final Path root;
    private final DiskSpace space;
    private final IoStatistics statistics = new IoStatistics();

    private interface Operation {
        void run(Path path) throws IOException;
    }

    /** Creates {@code root} if it is missing. */
    public LocalVolume(Path root) {
        this(
                root,
                new DiskSpace(
                        root.toAbsolutePath().toFile()::getUsableSpace,
                        root.toAbsolutePath().toFile()::getTotalSpace));
    }

    /** The same with another {@code space} than that of the file system. */
    public LocalVolume(Path root, DiskSpace space) {
        this.space = space;
        this.root = root.toAbsolutePath();
        runOperation("create", "", DurableFiles::createDirectories);
    }

    public IoStatistics getStatistics() {
        return statistics;
    }

    public Path resolvePath(String path) {
        return root.resolve(path);
    }

    @Override
    public DiskFile openFile(String path) {
        return LocalFile.openFile(resolvePath(path), statistics.getFileSource(path));
    }

    @Override
    public void readUncached(List<FileRead> reads) {
        if (reads.isEmpty()) {
            return;
        }
        countReads(reads);
        int[] startPositions = new int[reads.size()];
        Arrays.setAll(startPositions, index -> reads.get(index).target().position());
        PendingOperations.Generation pending = statistics.pendingOperations.beginOperation();
        try {
            DirectReads.tryReads(reads);
        } finally {
            pending.endOperation();
        }
        // An ordinary read completes what is left, and reports the end of the file or the cause of a failure.
        List<FileRead> remainingReads = new ArrayList<>();
        for (int index = 0; index < startPositions.length; index++) {
            FileRead read = reads.get(index);
            if (read.target().hasRemaining()) {
                long offset = read.offset() + read.target().position() - startPositions[index];
                remainingReads.add(new FileRead(read.file(), offset, read.target()));
            }
        }
        readThroughPageCache(remainingReads);
    }

    @Override
    public void readCached(List<FileRead> reads) {
        countReads(reads);
        readThroughPageCache(reads);
    }

    private static void countReads(List<FileRead> reads) {
        for (FileRead read : reads) {
            ((LocalFile) read.file()).getCounters().recordReads(1, read.target().remaining());
        }
    }

    private static void readThroughPageCache(List<FileRead> reads) {
        for (FileRead read : reads) {
            FileAdvice advice = ((LocalFile) read.file()).advice;
            advice.disableReadAhead();
            if (reads.size() > 1) {
                advice.prefetchRange(read.offset(), read.target().remaining());
            }
        }
        reads.forEach(read -> ((LocalFile) read.file()).readUncounted(read.offset(), read.target()));
    }

    @Override
    public PendingOperations getPendingOperations() {
        return statistics.pendingOperations;
    }

    @Override
    public boolean exists(String path) {
        // Files.exists would report an I/O error or a missing permission as an absent file.
        try {
            Files.readAttributes(resolvePath(path), BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw createFailure("access", resolvePath(path), e);
        }
    }

    @Override
    public void createDirectory(String path) {
        runOperation("create", path, Files::createDirectories);
    }

    @Override
    public List<String> listDirectory(String path) {
        try (Stream<Path> entries = Files.list(resolvePath(path))) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw createFailure("list", resolvePath(path), e);
        }
    }

    @Override
    public boolean isWritableDirectory(String path) {
        Path directory = resolvePath(path);
        return Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
                && Files.isReadable(directory)
                && Files.isWritable(directory);
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) {
        runOperation(
                "rename " + sourcePath + " to",
                targetPath,
                target -> Files.move(resolvePath(sourcePath), target, StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void createHardLink(String sourcePath, String linkPath) {
        runOperation("link " + sourcePath + " to", linkPath, link -> Files.createLink(link, resolvePath(sourcePath)));
    }

    @Override
    public void deleteTree(String path) {
        if (Files.isDirectory(resolvePath(path), LinkOption.NOFOLLOW_LINKS)) {
            listDirectory(path).forEach(name -> deleteTree(Volume.joinPath(path, name)));
        }
        runOperation("delete", path, Files::deleteIfExists);
    }

    @Override
    public void syncDirectory(String path) {
        runOperation("fsync", path, DurableFiles::syncPath);
    }

    @Override
    public String describePath(String path) {
        return resolvePath(path).toString();
    }

    @Override
    public long getFreeBytes() {
        return root.toFile().getUsableSpace();
    }

    @Override
    public DiskSpace getSpace() {
        return space;
    }

    @Override
    public long getTotalBytes() {
        return root.toFile().getTotalSpace();
    }

    /** Returns the sum of the sizes of all files. It reads every directory. */
    public long measureUsedBytes() {
        return measureTree(root.toFile());
    }

    static DiskException createFailure(String action, Path path, IOException cause) {
        return new DiskException(
                cause instanceof ClosedChannelException ? DiskException.Kind.CLOSED : DiskException.Kind.IO_ERROR,
                "cannot " + action + " " + path + ": " + cause,
                cause);
    }

    private void runOperation(String action, String path, Operation operation) {
        try {
            operation.run(resolvePath(path));
        } catch (IOException e) {
            throw createFailure(action, resolvePath(path), e);
        }
    }

    /** Uses {@link File}, whose methods tolerate a concurrent deletion. */
    private static long measureTree(File file) {
        File[] children = file.listFiles((_, name) -> !Volume.isReservedName(name));
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(LocalVolume::measureTree).sum();
    }
}
