package com.worthwise.keyword;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.jspecify.annotations.Nullable;

/** A Lucene directory of {@link BlockFile}s on a {@link Disk}. Thread-safe. Once it is closed, it changes no file. */
final class DiskDirectory extends BaseDirectory {
    private final Disk disk;
    private final String path;
    private final BlockFile.@Nullable CachedBlock[] cache;
    private final Set<String> names = new ConcurrentSkipListSet<>();
    /** Saves opening a file for its length, which costs an fsync of the directory. */
    private final Map<String, Long> lengthsByName = new ConcurrentHashMap<>();

    private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

    DiskDirectory(Disk disk, String path, BlockFile.@Nullable CachedBlock[] cache) {
        super(NoLockFactory.INSTANCE);
        this.disk = disk;
        this.path = path;
        this.cache = cache;
        names.addAll(disk.listDirectory(path));
    }

    /** Returns the size of the files that have been written or opened. */
    long getSizeBytes() {
        return lengthsByName.values().stream().mapToLong(Long::longValue).sum();
    }

    void linkFile(String name, String targetDirectory) {
        disk.createHardLink(resolvePath(name), targetDirectory + "/" + name);
    }

    @Override
    public String[] listAll() {
        return names.toArray(String[]::new);
    }

    @Override
    public synchronized void deleteFile(String name) throws IOException {
        requireFile(name);
        disk.deletePath(resolvePath(name));
        names.remove(name);
        lengthsByName.remove(name);
    }

    @Override
    public long fileLength(String name) throws IOException {
        Long length = lengthsByName.get(name);
        if (length != null) {
            return length;
        }
        try (IndexInput input = openInput(name, IOContext.READONCE)) {
            return input.length();
        }
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        if (!names.add(name)) {
            throw new IOException(resolvePath(name) + " already exists");
        }
        DiskFile file = openFile(name);
        OutputStream stream = BlockFile.createStream(file, () -> {
            if (openFiles.contains(file)) {
                lengthsByName.put(name, BlockFile.computeContentBytes(file.getSizeBytes()));
                closeFile(file);
            }
        });
        return new OutputStreamIndexOutput(resolvePath(name), name, stream, BlockFile.CONTENT_BYTES);
    }

    @Override
    public synchronized IndexOutput createTempOutput(String prefix, String suffix, IOContext context)
            throws IOException {
        for (long counter = 0; ; counter++) {
            String name = getTempFileName(prefix, suffix, counter);
            if (!names.contains(name)) {
                return createOutput(name, context);
            }
        }
    }

    @Override
    public void sync(Collection<String> syncedNames) throws IOException {
        for (String name : syncedNames) {
            requireFile(name);
            DiskFile file = openFile(name);
            file.sync();
            closeFile(file);
        }
    }

    /** {@link Disk} makes each change of a directory durable. */
    @Override
    public void syncMetaData() {}

    @Override
    public synchronized void rename(String source, String target) throws IOException {
        requireFile(source);
        disk.renamePath(resolvePath(source), resolvePath(target));
        names.add(target);
        names.remove(source);
        lengthsByName.remove(source);
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        requireFile(name);
        DiskFile file = openFile(name);
        BlockFile blocks = new BlockFile(resolvePath(name), file, cache);
        lengthsByName.put(name, blocks.getContentBytes());
        return new BlockInput(
                resolvePath(name),
                blocks,
                0,
                blocks.getContentBytes(),
                BlockInput.isScannedFile(name),
                () -> closeFile(file));
    }

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    /** Also closes every open input and output. */
    @Override
    public synchronized void close() {
        isOpen = false;
        openFiles.forEach(this::closeFile);
    }

    private synchronized DiskFile openFile(String name) {
        ensureOpen();
        DiskFile file = disk.openFile(resolvePath(name));
        openFiles.add(file);
        return file;
    }

    private void closeFile(DiskFile file) {
        if (openFiles.remove(file)) {
            file.close();
        }
    }

    private void requireFile(String name) throws FileNotFoundException {
        ensureOpen();
        if (!names.contains(name)) {
            throw new FileNotFoundException(resolvePath(name));
        }
    }

    /** {@link Disk} hides the names that end with {@code .tmp}, but Lucene must find its leftovers. */
    private String resolvePath(String name) {
        return path + "/" + name.replace(".tmp", ".scratch");
    }
}
