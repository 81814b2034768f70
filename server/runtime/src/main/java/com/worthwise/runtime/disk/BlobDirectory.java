package com.worthwise.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link BlobLog}. Thread-safe. A reader pins a {@link FileSet}, whose files stay open after they were
 * replaced and deleted.
 */
final class BlobDirectory {
    static final String NAME = "blobs";

    final Path path;

    /** For each open file, the number of sets that contain it. */
    private final Map<BlobFile, Integer> setCounts = new ConcurrentHashMap<>();
    /** Excludes renames and deletions, but not the creation of appended files. */
    private final Object replacementLock = new Object();

    private volatile FileSet currentSet = new FileSet(List.of());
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

        void prefetchValue(byte[] referenceRow) {
            BlobReference reference = BlobReference.parseRow(referenceRow);
            if (reference.length() > 0) {
                files.get(findFileIndex(reference.address())).prefetchValue(reference);
            }
        }

        byte[] readValue(byte[] referenceRow) {
            BlobReference reference = BlobReference.parseRow(referenceRow);
            return reference.length() == 0
                    ? new byte[0]
                    : files.get(findFileIndex(reference.address())).readValue(reference);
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
                    file.file.close();
                }
            }
        }
    }

    /** Opens the files of the database in {@code databaseDirectory}, and deletes what a crash left of a replacement. */
    BlobDirectory(Path databaseDirectory) {
        path = databaseDirectory.resolve(NAME);
        List<BlobFile> files = new ArrayList<>();
        try {
            openFiles(files);
        } catch (DiskException e) {
            files.forEach(file -> file.file.close());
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

    /** Creates an empty appended file, whose directory entry is not yet durable. */
    BlobFile createFile(long startAddress) {
        BlobFile file = new BlobFile(path.resolve(BlobFile.formatName(startAddress, BlobFile.APPENDED_SUFFIX)));
        publishFiles(List.of(), List.of(file));
        return file;
    }

    /** Replaces the adjacent {@code sources} by the durable packed file at {@code packedPath}, or by nothing. */
    void replaceFiles(List<BlobFile> sources, @Nullable Path packedPath) {
        Path target = path.resolve(BlobFile.formatName(sources.getFirst().startAddress, BlobFile.PACKED_SUFFIX));
        synchronized (replacementLock) {
            try {
                if (packedPath != null) {
                    Files.move(packedPath, target, StandardCopyOption.ATOMIC_MOVE);
                    LocalDisk.syncDirectory(path);
                }
                publishFiles(sources, packedPath == null ? List.of() : List.of(new BlobFile(target)));
                for (BlobFile source : sources) {
                    if (packedPath == null || !source.path.equals(target)) {
                        Files.delete(source.path);
                    }
                }
            } catch (IOException e) {
                throw LocalDisk.createFailure("replace files in", path, e);
            }
        }
    }

    /** Runs {@code rowCheckpoint}, which creates {@code databaseDirectory}, and links the files that its rows need. */
    void createCheckpoint(Path databaseDirectory, Runnable rowCheckpoint) {
        Path target = databaseDirectory.resolve(NAME);
        synchronized (replacementLock) {
            rowCheckpoint.run();
            try {
                LocalDisk.createDirectories(target);
                for (BlobFile file : currentSet.files) {
                    Files.createLink(target.resolve(file.path.getFileName()), file.path);
                }
                LocalDisk.syncDirectory(target);
            } catch (IOException e) {
                throw LocalDisk.createFailure("link files into", target, e);
            }
        }
    }

    /** Closes all files, also the pinned ones. */
    synchronized void close() {
        closed = true;
        List<BlobFile> files = List.copyOf(setCounts.keySet());
        setCounts.clear();
        files.forEach(file -> file.file.close());
    }

    private void openFiles(List<BlobFile> files) {
        try {
            LocalDisk.createDirectories(path);
            for (Path filePath : listFiles()) {
                if (!files.isEmpty()
                        && BlobFile.parseStartAddress(filePath)
                                <= files.getLast().getLastSourceAddress()) {
                    // The process that renamed the packed file can have died before it made the rename durable.
                    LocalDisk.syncDirectory(path);
                    Files.delete(filePath);
                } else {
                    files.add(new BlobFile(filePath));
                }
            }
        } catch (IOException e) {
            throw LocalDisk.createFailure("open", path, e);
        }
    }

    /** Lists the files in address order. A packed file precedes the appended one that it replaces. */
    private List<Path> listFiles() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.filter(entry ->
                            BlobFile.isPacked(entry) || entry.toString().endsWith(BlobFile.APPENDED_SUFFIX))
                    .sorted(Comparator.comparingLong(BlobFile::parseStartAddress)
                            .thenComparing(entry -> !BlobFile.isPacked(entry)))
                    .toList();
        }
    }

    private void publishFiles(List<BlobFile> removedFiles, List<BlobFile> addedFiles) {
        FileSet previousSet;
        synchronized (this) {
            if (closed) {
                addedFiles.forEach(file -> file.file.close());
                throw new DiskException(DiskException.Kind.CLOSED, path + " is closed", null);
            }
            previousSet = currentSet;
            List<BlobFile> files = new ArrayList<>(previousSet.files);
            files.removeAll(removedFiles);
            files.addAll(addedFiles);
            files.sort(Comparator.comparingLong(file -> file.startAddress));
            currentSet = new FileSet(files);
        }
        previousSet.close();
    }
}
