package com.worthwise.simulator;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The contents and the faults of one machine's disk, which outlive its processes. A new instance is empty. */
public final class SimulatedDisk {
    final NavigableMap<String, Entry> entries = new TreeMap<>();
    private long totalBytes = 1L << 40;
    private boolean syncFailing;

    /** A file, a checksummed record or a database. */
    sealed interface Entry permits FileContents, RecordContents, DatabaseContents {
        Entry createCopy();

        long getSizeBytes();

        void corruptContents(RandomGenerator random);
    }

    /** Returns an independent copy, as a backup taken now would be. */
    public SimulatedDisk createCopy() {
        SimulatedDisk copy = new SimulatedDisk();
        entries.forEach((path, entry) -> copy.entries.put(path, entry.createCopy()));
        return copy;
    }

    /** Returns the paths of all files, records and databases. */
    public List<String> listPaths() {
        return List.copyOf(entries.keySet());
    }

    /** Flips a bit in a nonzero page of a file, or makes every read of a record or database fail as CORRUPT. */
    public void corruptPath(String path, RandomGenerator random) {
        Entry entry = entries.get(path);
        if (entry == null) {
            throw new IllegalArgumentException("no entry at " + path);
        }
        entry.corruptContents(random);
    }

    /** Makes every sync, flush and record write fail. A failed sync loses the file's unsynced pages. */
    public void setSyncFailing(boolean syncFailing) {
        this.syncFailing = syncFailing;
    }

    /** Sets the capacity. At or below {@link #getUsedBytes}, every write that needs space fails. */
    public void setTotalBytes(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    public long getTotalBytes() {
        return totalBytes;
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (Entry entry : entries.values()) {
            usedBytes += entry.getSizeBytes();
        }
        return usedBytes;
    }

    boolean isSyncFailing() {
        return syncFailing;
    }

    void loseUnsyncedWrites(RandomGenerator random) {
        for (Entry entry : entries.values()) {
            if (entry instanceof FileContents file) {
                file.loseUnsyncedWrites(random);
            }
        }
    }
}
