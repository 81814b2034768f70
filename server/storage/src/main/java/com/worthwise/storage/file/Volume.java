package com.worthwise.storage.file;

import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.disk.PendingOperations;
import java.util.List;

/**
 * A directory tree with the semantics of POSIX: a change of a directory is durable only after {@link #syncDirectory}.
 * Thread-safe. Paths are relative and use {@code /}, and the root is empty. Failures are {@code DiskException}s.
 */
public interface Volume {
    /** Ends the name of an entry that the next start deletes. */
    String TEMPORARY_SUFFIX = ".tmp";

    /** Opens or creates a file in an existing directory. It stays readable after it is renamed or deleted. */
    DiskFile openFile(String path);

    /** Performs {@code reads} concurrently, for a caller that has a cache of its own. */
    void readUncached(List<FileRead> reads);

    /** Performs {@code reads} concurrently, for a caller that benefits from the page cache. */
    void readCached(List<FileRead> reads);

    PendingOperations getPendingOperations();

    boolean exists(String path);

    /** Returns true for a directory that this process may list and change. */
    boolean isWritableDirectory(String path);

    /** Creates a directory in an existing one, unless it exists. */
    void createDirectory(String path);

    /** Returns the sorted names of the entries, or none if the directory does not exist. */
    List<String> listDirectory(String path);

    /** Renames atomically, and replaces a file at {@code targetPath}. */
    void renamePath(String sourcePath, String targetPath);

    void createHardLink(String sourcePath, String linkPath);

    /** Deletes a file or a directory with its entries, if it exists. Not atomic. */
    void deleteTree(String path);

    void syncDirectory(String path);

    /** Returns the form of {@code path} for error messages. */
    String describePath(String path);

    long getFreeBytes();

    long getTotalBytes();

    DiskSpace getSpace();

    /** Creates a directory and its missing parents durably. */
    default void createDirectories(String path) {
        // Without the lock, a second caller could find a directory that the first has not yet made durable.
        synchronized (this) {
            if (!path.isEmpty() && !exists(path)) {
                createDirectories(getParent(path));
                createDirectory(path);
                syncDirectory(getParent(path));
            }
        }
    }

    /** Returns true for the entries that file systems add to their root, such as {@code .snapshot} and {@code .zfs}. */
    static boolean isReservedName(String name) {
        return name.startsWith(".") || name.equals("lost+found");
    }

    static String joinPath(String directory, String name) {
        return directory.isEmpty() ? name : directory + "/" + name;
    }

    static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
