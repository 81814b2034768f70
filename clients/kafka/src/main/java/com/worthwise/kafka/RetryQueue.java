package com.worthwise.kafka;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** The refused changes of one workspace, and their backoff. Puts have their own queue, because no limit refuses other operations. */
final class RetryQueue {
    /** A rate limit allows a burst of one second, so a longer delay would waste some of it. */
    static final long MAX_DELAY_MILLIS = 1000;

    private static final long MIN_DELAY_MILLIS = 250;
    private static final int MIN_ATTEMPT_SIZE = 32;

    record Key(String workspaceId, boolean put) {
        static Key fromChange(PageChange change) {
            return new Key(change.page().workspaceId(), change.hasOperation("put"));
        }
    }

    final Key key;

    /** In the order of their next attempts. */
    final SequencedSet<PendingChange> loaded = new LinkedHashSet<>();

    final Set<PendingChange> evicted = new HashSet<>();
    long loadedBytes;
    long retryMillis;
    int attemptSize = MIN_ATTEMPT_SIZE;
    ChangeWriter.Outcome lastRefusal;
    private long delayMillis = MIN_DELAY_MILLIS;

    RetryQueue(Key key, ChangeWriter.Outcome refusal, long nowMillis) {
        this.key = key;
        lastRefusal = refusal;
        retryMillis = nowMillis + delayMillis;
    }

    int countChanges() {
        return loaded.size() + evicted.size();
    }

    /** Returns true if a new change should wait without an attempt. A quota refuses only the puts that add chunks. */
    boolean defersChanges(long nowMillis) {
        return key.put() && nowMillis < retryMillis && lastRefusal.status() == 429;
    }

    /** Sizes the next attempt by what the last one achieved, so that a limit refuses little. */
    void recordAttempt(int finishedCount, int refusedCount, long nowMillis) {
        attemptSize = Math.max(MIN_ATTEMPT_SIZE, 2 * finishedCount);
        delayMillis = finishedCount > 0 ? MIN_DELAY_MILLIS : Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
        retryMillis = refusedCount == 0 ? nowMillis : nowMillis + delayMillis;
    }
}
