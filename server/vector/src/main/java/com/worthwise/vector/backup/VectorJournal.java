package com.worthwise.vector.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the vectors that a replica has stored since its last increment. It records nothing until an increment starts it,
 * and stops when the node's journals exceed their memory. The next increment then scans the documents instead. Thread-safe.
 */
final class VectorJournal {
    private static final int KEY_OVERHEAD_BYTES = 24;

    private final AtomicLong freeBytes;
    private List<byte[]> keys = new ArrayList<>();
    private long usedBytes;

    /** It is 0 while the journal is stopped. */
    private volatile long journalId;

    VectorJournal(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    synchronized void recordKeys(List<byte[]> storedKeys) {
        if (journalId == 0) {
            return;
        }
        long addedBytes = 0;
        for (byte[] key : storedKeys) {
            addedBytes += KEY_OVERHEAD_BYTES + key.length;
        }
        keys.addAll(storedKeys);
        usedBytes += addedBytes;
        if (freeBytes.addAndGet(-addedBytes) < 0) {
            restartJournal(0, 0);
        }
    }

    /** Empties the journal and gives it {@code newId}. Returns its keys if it had {@code expectedId}, and otherwise null. */
    synchronized @Nullable List<byte[]> restartJournal(long expectedId, long newId) {
        List<byte[]> recorded = journalId != 0 && journalId == expectedId ? keys : null;
        keys = new ArrayList<>();
        freeBytes.addAndGet(usedBytes);
        usedBytes = 0;
        journalId = newId;
        return recorded;
    }
}
