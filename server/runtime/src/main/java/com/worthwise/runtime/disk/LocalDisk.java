package com.worthwise.runtime.disk;

import com.worthwise.runtime.ProcessHalt;
import com.worthwise.runtime.format.StoredFormat;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A directory of the local file system, with RocksDB databases.
 *
 * <pre>record = format version (4 bytes) | content | CRC-32C of both (4 bytes)</pre>
 */
public final class LocalDisk implements Disk {
    static final String TEMPORARY_SUFFIX = ".tmp";

    /** The row caches save CPU, but memtables and cached blocks save disk I/O, so those come first. */
    private static final long PREFERRED_ROCKS_BYTES = 256 << 20;

    private static final long WRITE_BACK_BYTES = 4 << 20;
    private static final long MIN_BLOB_FILE_BYTES = 4 << 20;
    private static final long MIN_COLLECTION_INTERVAL_BYTES = 24 << 20;
    static final Executor EXECUTOR = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("disk-", 1)
            .daemon()
            .uncaughtExceptionHandler(
                    (_, failure) -> ProcessHalt.haltProcess("a background task of a database failed", failure))
            .factory());

    private final Path root;
    private final File rootFile;
    private final long rocksMemoryBytes;
    private final RowMemory rowMemory;
    private final CollectionBudget collectionBudget = new CollectionBudget(System::nanoTime);
    private @Nullable RocksResources rocksResources;

    /** All databases share {@code memoryBytes} for the row caches, the memtables and the block cache. */
    public LocalDisk(Path root, long memoryBytes) {
        this.root = root.toAbsolutePath();
        this.rootFile = this.root.toFile();
        long rowCacheBytes = Math.clamp((memoryBytes - PREFERRED_ROCKS_BYTES) / 2, memoryBytes / 8, memoryBytes / 3);
        rocksMemoryBytes = memoryBytes - rowCacheBytes;
        rowMemory = new RowMemory(rowCacheBytes, memoryBytes / 16);
        try {
            createDirectories(this.root);
        } catch (IOException e) {
            throw createFailure("create", this.root, e);
        }
    }

    @Override
    public DiskFile openFile(String path) {
        Path file = root.resolve(path);
        try {
            createDirectories(getParent(file));
            LocalFile opened = LocalFile.openFile(file);
            syncDirectory(getParent(file));
            return opened;
        } catch (IOException e) {
            throw createFailure("open", file, e);
        }
    }

    @Override
    public void writeRecord(String path, byte[] content) {
        ByteBuffer record = ByteBuffer.allocate(content.length + 2 * Integer.BYTES)
                .putInt(StoredFormat.RECORD_FILE.getCurrentVersion())
                .put(content);
        record.putInt(computeChecksum(record.array()));
        try (DiskFile file = openFile(path + TEMPORARY_SUFFIX)) {
            file.truncate(0);
            file.write(0, record.flip());
            file.sync();
        }
        renamePath(path + TEMPORARY_SUFFIX, path);
    }

    @Override
    public Optional<byte[]> readRecord(String path) {
        Path file = root.resolve(path);
        byte[] record;
        try {
            record = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw createFailure("read", file, e);
        }
        int contentEnd = record.length - Integer.BYTES;
        if (contentEnd < Integer.BYTES || ByteBuffer.wrap(record).getInt(contentEnd) != computeChecksum(record)) {
            throw new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch in " + file, null);
        }
        StoredFormat.RECORD_FILE.checkReadable(ByteBuffer.wrap(record).getInt(), file);
        return Optional.of(Arrays.copyOfRange(record, Integer.BYTES, contentEnd));
    }

    @Override
    public Database openDatabase(String path, List<Table> tables) {
        Path directory = root.resolve(path);
        try {
            createDirectories(directory);
        } catch (IOException e) {
            throw createFailure("create", directory, e);
        }
        if (tables.stream().noneMatch(BlobReader::hasBlobs)) {
            return openRows(directory, tables, null);
        }
        BlobLog log = new BlobLog(new BlobDirectory(directory), EXECUTOR, MIN_BLOB_FILE_BYTES);
        try {
            return new BlobDatabase(
                    openRows(directory, tables, log::syncFiles),
                    tables,
                    root,
                    log,
                    EXECUTOR,
                    collectionBudget,
                    MIN_COLLECTION_INTERVAL_BYTES);
        } catch (DiskException e) {
            log.directory.close();
            throw e;
        }
    }

    @Override
    public ValueCache createValueCache() {
        return rowMemory.createValueCache();
    }

    @Override
    public List<String> listDirectory(String directory) {
        try (Stream<Path> entries = Files.list(root.resolve(directory))) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !name.endsWith(TEMPORARY_SUFFIX))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw createFailure("list", root.resolve(directory), e);
        }
    }

    @Override
    public void renamePath(String sourcePath, String targetPath) {
        Path target = root.resolve(targetPath);
        try {
            createDirectories(getParent(target));
            Files.move(root.resolve(sourcePath), target, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(getParent(target));
        } catch (IOException e) {
            throw createFailure("rename " + sourcePath + " to", target, e);
        }
    }

    @Override
    public void deletePath(String path) {
        Path target = root.resolve(path);
        if (Files.exists(target)) {
            // A crash in the middle must not leave half a database under the old name.
            Path discarded = root.resolve(path + ".deleted" + TEMPORARY_SUFFIX);
            try {
                deleteTree(discarded);
                Files.move(target, discarded, StandardCopyOption.ATOMIC_MOVE);
                syncDirectory(getParent(target));
                deleteTree(discarded);
            } catch (IOException e) {
                throw createFailure("delete", target, e);
            }
        }
    }

    /** Removes what interrupted writes and deletions left. Call it before anything else uses the directory. */
    public void deleteTemporaryFiles() {
        try (Stream<Path> paths = Files.find(
                root,
                Integer.MAX_VALUE,
                (path, _) -> !path.equals(root) && path.toString().endsWith(TEMPORARY_SUFFIX))) {
            for (Path path : paths.toList()) {
                deleteTree(path);
            }
        } catch (IOException e) {
            throw createFailure("delete temporary files in", root, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return rootFile.getUsableSpace();
    }

    @Override
    public long getTotalBytes() {
        return rootFile.getTotalSpace();
    }

    /** Returns the sum of the sizes of all files in the directory. It reads every subdirectory. */
    public long measureUsedBytes() {
        return measureTree(rootFile);
    }

    static DiskException createFailure(String action, Path path, IOException cause) {
        return new DiskException(
                cause instanceof ClosedChannelException ? DiskException.Kind.CLOSED : DiskException.Kind.IO_ERROR,
                "cannot " + action + " " + path + ": " + cause,
                cause);
    }

    /** Creates {@code directory} and its missing parents durably. */
    static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            syncDirectory(getParent(directory));
        }
    }

    static Path getParent(Path path) {
        Path parent = path.getParent();
        return parent == null ? path : parent;
    }

    static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    static void deleteTree(Path path) throws IOException {
        if (!Files.exists(path)) {
            return;
        }
        Files.walkFileTree(path, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Files.delete(file);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure)
                    throws IOException {
                Files.delete(directory);
                return FileVisitResult.CONTINUE;
            }
        });
    }

    private Database openRows(Path directory, List<Table> tables, @Nullable Runnable flushHook) {
        return new CachingDatabase(
                RocksDatabase.openDatabase(root, directory, tables, getRocksResources(), flushHook),
                tables,
                rowMemory,
                WRITE_BACK_BYTES,
                EXECUTOR);
    }

    private synchronized RocksResources getRocksResources() {
        if (rocksResources == null) {
            rocksResources = new RocksResources(rocksMemoryBytes);
        }
        return rocksResources;
    }

    /** Uses {@link File}, whose methods tolerate a concurrent deletion. */
    private static long measureTree(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(LocalDisk::measureTree).sum();
    }

    private static int computeChecksum(byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(record, 0, record.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
