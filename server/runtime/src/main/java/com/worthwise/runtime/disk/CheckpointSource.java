package com.worthwise.runtime.disk;

/** Files that can be copied as a whole while they are in use. Thread-safe. */
public interface CheckpointSource {
    /** Flushes, then creates a durable, independent copy at {@code path} from hard links. */
    void createCheckpoint(String path);

    /** Returns the bytes of all files. */
    long getSizeBytes();
}
