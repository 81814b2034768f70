package com.worthwise.runtime.disk;

import com.worthwise.runtime.format.ClusterVersion;
import java.util.List;
import java.util.Optional;

/**
 * The data directory of a node. Thread-safe. Paths are relative and use {@code /}; parent directories are created as
 * needed. Every method can block, and throws {@link DiskException} on failure. A start deletes the entries whose name
 * ends with {@code .tmp}.
 */
public interface Disk {
    /** Opens or creates a file. Its directory entry is durable on return. */
    DiskFile openFile(String path);

    /**
     * Performs {@code reads} concurrently, and blocks until each target is full or its file has ended. The files must
     * come from {@link #openFile}. The reads can bypass the page cache, so the caller caches what it needs again.
     */
    void readBatch(List<FileRead> reads);

    /** Replaces a small file atomically and durably, with a format version and a checksum around {@code content}. */
    void writeRecord(String path, byte[] content);

    /** Returns the content that {@link #writeRecord} stored, or empty if the file does not exist. */
    Optional<byte[]> readRecord(String path);

    /** Opens or creates a database. After a crash it holds the writes up to some flush, as whole batches. */
    Database openDatabase(String path, List<Table> tables);

    /**
     * The same for rows that refer to the caller's files. Each flush, also an automatic
     * one, runs {@code flushHook} after it has selected its rows and before they become durable. If the hook throws, they
     * never do.
     */
    Database openDatabase(String path, List<Table> tables, Runnable flushHook);

    /** Opens an existing database for reading only. Rows in its damaged files fail as CORRUPT when they are read. */
    default Database openDamagedDatabase(String path, List<Table> tables) {
        return openDatabase(path, tables);
    }

    /** Returns an empty cache, whose memory all caches of the node share. */
    ValueCache createValueCache();

    /** Returns the sorted names of the entries in {@code directory}, or none if it does not exist. */
    List<String> listDirectory(String directory);

    /** Returns the paths of all files below {@code directory}, relative to it. */
    List<String> listFiles(String directory);

    /** Durably gives the file at {@code sourcePath} a second name. */
    void createHardLink(String sourcePath, String linkPath);

    /** Atomically and durably renames a file or directory, replacing a file at {@code targetPath}. */
    void renamePath(String sourcePath, String targetPath);

    /** Deletes a file, a closed database or a directory tree, if it exists. */
    void deletePath(String path);

    /** Returns the version that limits the formats in this directory, and the messages of its node. */
    ClusterVersion getClusterVersion();

    long getFreeBytes();

    long getTotalBytes();

    DiskSpace getSpace();

    /** Returns the tracker of this disk's reads, to which the write-ahead log adds its fsyncs. */
    PendingOperations getPendingOperations();
}
