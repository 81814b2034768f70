package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.storage.file.Volume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link BlobLog}. Thread-safe. A reader pins a {@link FileSet}, whose files stay open after they were
 * replaced and deleted.
 */
final class BlobDirectory {
    static final String NAME = "blobs";

    final BlobContext context;
    final Volume volume;
    final String path;

    /** For each open file, the number of sets that contain it. */
    private final Map<BlobFile, Integer> setCounts = new ConcurrentHashMap<>();
    /** Excludes renames and deletions, but not the creation of appended files. */
    private final Object replacementLock = new Object();

    private volatile FileSet currentSet = new FileSet(List.of());
    private boolean replacementIncomplete;
    private long reportedBytes;
    private boolean closed;

    /** The files at one time, in address order. */
    final class FileSet implements AutoCloseable {
        final List<BlobFile> files;

        private final long[] startAddresses;
        private final AtomicInteger pinCount = new AtomicInteger(1);

        private FileSet(List<BlobFile> files) {
            this.files = files;
            startAddresses = files.stream().mapToLong(file -> file.startAddress).toArray();
            files.forEach(file -> setCounts.merge(file, 1, Integer::sum));
        }

        boolean isCurrent() {
            return equals(currentSet);
        }

        int findFileIndex(long address) {
            int index = Arrays.binarySearch(startAddresses, address);
            if (index == -1) {
                throw new DiskException(DiskException.Kind.CORRUPT, path + " has no file for address=" + address, null);
            }
            return index < 0 ? -index - 2 : index;
        }

        /** Reads the values of {@code referenceRows} in one batch. A null row has a null value. */
        List<byte @Nullable []> readValues(List<byte @Nullable []> referenceRows) {
            return BlobBatchRead.readValues(context, this, referenceRows);
        }

        /** Adds a pin, unless the last one was released. */
        boolean tryPin() {
            return pinCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
        }

        /** Releases one pin. */
        @Override
        public void close() {
            if (pinCount.decrementAndGet() > 0) {
                return;
            }
            for (BlobFile file : files) {
                if (setCounts.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1) == null) {
                    file.close();
                }
            }
        }
    }

    /**
     * Opens the files of the database at {@code databasePath}, and deletes what a crash left of a replacement. If {@code
     * damaged}, it changes nothing and skips the files with a corrupt header.
     */
    BlobDirectory(BlobContext context, String databasePath, boolean damaged) {
        this.context = context;
        volume = context.volume;
        path = Volume.joinPath(databasePath, NAME);
        List<BlobFile> files = new ArrayList<>();
        try {
            openFiles(files, damaged);
        } catch (DiskException e) {
            files.forEach(BlobFile::close);
            throw e;
        }
        publishFiles(List.of(), files);
    }

    FileSet pinFiles() {
        while (true) {
            FileSet files = currentSet;
            if (files.tryPin()) {
                return files;
            }
        }
    }

    long getSizeBytes() {
        return currentSet.files.stream().mapToLong(file -> file.sizeBytes).sum();
    }

    long getValueBytes() {
        return currentSet.files.stream().mapToLong(BlobFile::getValueBytes).sum();
    }

    /** Returns an address above those of all values and all file names. */
    long findUnusedAddress() {
        return currentSet.files.stream()
                        .mapToLong(BlobFile::getEndAddress)
                        .max()
                        .orElse(0)
                + 1;
    }

    boolean isOpen(BlobFile file) {
        return setCounts.containsKey(file);
    }

    /** Returns true if a replacement failed, after which the directory can differ from the open files. */
    boolean isReplacementIncomplete() {
        synchronized (replacementLock) {
            return replacementIncomplete;
        }
    }

    /** Creates an empty appended file, whose directory entry is not yet durable. */
    BlobFile createFile(long startAddress) {
        BlobFile file = new BlobFile(
                context, Volume.joinPath(path, BlobFile.formatName(startAddress, BlobFile.APPENDED_SUFFIX)));
        publishFiles(List.of(), List.of(file));
        return file;
    }

    /** Replaces the adjacent {@code sources} by the durable packed file at {@code packedPath}, or by nothing. */
    void replaceFiles(List<BlobFile> sources, @Nullable String packedPath) {
        String target =
                Volume.joinPath(path, BlobFile.formatName(sources.getFirst().startAddress, BlobFile.PACKED_SUFFIX));
        synchronized (replacementLock) {
            replacementIncomplete = true;
            if (packedPath != null) {
                volume.renamePath(packedPath, target);
                volume.syncDirectory(path);
            }
            publishFiles(sources, packedPath == null ? List.of() : List.of(new BlobFile(context, target)));
            for (BlobFile source : sources) {
                if (packedPath == null || !source.path.equals(target)) {
                    volume.deleteTree(source.path);
                }
            }
            replacementIncomplete = false;
        }
    }

    /** Runs {@code rowCheckpoint}, which creates {@code databasePath}, and links the files that its rows need. */
    void createCheckpoint(String databasePath, Runnable rowCheckpoint) {
        String target = Volume.joinPath(databasePath, NAME);
        synchronized (replacementLock) {
            rowCheckpoint.run();
            volume.createDirectories(target);
            for (BlobFile file : currentSet.files) {
                volume.createHardLink(file.path, Volume.joinPath(target, Volume.getName(file.path)));
            }
            volume.syncDirectory(target);
        }
    }

    /** Closes all files, also the pinned ones. */
    synchronized void close() {
        closed = true;
        reportSize(0);
        List<BlobFile> files = List.copyOf(setCounts.keySet());
        setCounts.clear();
        files.forEach(BlobFile::close);
    }

    private void openFiles(List<BlobFile> files, boolean damaged) {
        if (!damaged) {
            volume.createDirectories(path);
        }
        for (String filePath : listFiles()) {
            if (files.isEmpty()
                    || BlobFile.parseStartAddress(filePath) > files.getLast().getLastSourceAddress()) {
                try {
                    files.add(new BlobFile(context, filePath));
                } catch (DiskException e) {
                    if (!damaged || e.getKind() != DiskException.Kind.CORRUPT || e.isReadError()) {
                        throw e;
                    }
                }
            } else if (!damaged) {
                // The replacement can have failed before it made the rename of the packed file durable.
                volume.syncDirectory(path);
                volume.deleteTree(filePath);
            }
        }
    }

    /** Lists the files in address order. A packed file precedes the appended one that it replaces. */
    private List<String> listFiles() {
        return volume.listDirectory(path).stream()
                .filter(name -> BlobFile.isPacked(name) || name.endsWith(BlobFile.APPENDED_SUFFIX))
                .sorted(Comparator.comparingLong(BlobFile::parseStartAddress)
                        .thenComparing(name -> !BlobFile.isPacked(name)))
                .map(name -> Volume.joinPath(path, name))
                .toList();
    }

    private void reportSize(long sizeBytes) {
        context.addFileBytes(sizeBytes - reportedBytes);
        reportedBytes = sizeBytes;
    }

    private void publishFiles(List<BlobFile> removedFiles, List<BlobFile> addedFiles) {
        FileSet previousSet;
        synchronized (this) {
            if (closed) {
                addedFiles.forEach(BlobFile::close);
                throw new DiskException(DiskException.Kind.CLOSED, path + " is closed", null);
            }
            previousSet = currentSet;
            List<BlobFile> files = new ArrayList<>(previousSet.files);
            files.removeAll(removedFiles);
            files.addAll(addedFiles);
            files.sort(Comparator.comparingLong(file -> file.startAddress));
            currentSet = new FileSet(files);
            reportSize(getSizeBytes());
        }
        previousSet.close();
    }
}
