package com.worthwise.vector.search;

import com.worthwise.vector.pending.PendingAge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one index lacks, in the order in which it must apply them. Workers encode their vectors in any order, which
 * takes ten times as long as applying them. Thread-safe.
 */
final class ChangeQueue {
    private static final int VECTORS_PER_BATCH = 32;
    private static final int MAX_ENCODER_COUNT = 4;

    private final Deque<QueuedChange> changes = new ArrayDeque<>();

    /** The changes with a vector that no thread has claimed. */
    private final Deque<QueuedChange> unclaimedChanges = new ArrayDeque<>();

    private final SlidingMinimum minVersion = new SlidingMinimum(PendingAge::version);
    private final SlidingMinimum minLogTime = new SlidingMinimum(PendingAge::logTimeMillis);
    private volatile int changeCount;
    private volatile long sizeBytes;
    private long lastSequenceNumber;
    private int encoderCount;

    /** The minimum of one field of the queued ages. It keeps the changes whose value is below that of every later one. */
    private record SlidingMinimum(ToLongFunction<PendingAge> field, Deque<QueuedChange> candidates) {
        SlidingMinimum(ToLongFunction<PendingAge> field) {
            this(field, new ArrayDeque<>());
        }

        void addLast(QueuedChange change) {
            while (!candidates.isEmpty()
                    && field.applyAsLong(candidates.getLast().age) >= field.applyAsLong(change.age)) {
                candidates.removeLast();
            }
            candidates.addLast(change);
        }

        long getValue() {
            return field.applyAsLong(candidates.isEmpty() ? PendingAge.NONE : candidates.getFirst().age);
        }
    }

    int getChangeCount() {
        return changeCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    synchronized long getLastSequenceNumber() {
        return lastSequenceNumber;
    }

    synchronized PendingAge getAge() {
        return new PendingAge(minVersion.getValue(), minLogTime.getValue());
    }

    synchronized void addChange(QueuedChange change) {
        change.sequenceNumber = ++lastSequenceNumber;
        appendChange(change);
    }

    /** Removes the first change, unless there is none, or its vector needs encoding and it follows {@code requiredNumber}. */
    synchronized @Nullable QueuedChange pollChange(long requiredNumber) {
        QueuedChange change = changes.peekFirst();
        if (change == null || (change.needsEncoding() && change.sequenceNumber > requiredNumber)) {
            return null;
        }
        changes.removeFirst();
        removeIfFirst(unclaimedChanges, change);
        removeIfFirst(minVersion.candidates, change);
        removeIfFirst(minLogTime.candidates, change);
        changeCount = changes.size();
        sizeBytes = sizeBytes - change.sizeBytes;
        return change;
    }

    synchronized void retainChanges(Predicate<QueuedChange> isRetained) {
        List<QueuedChange> retained = changes.stream().filter(isRetained).toList();
        List.of(changes, unclaimedChanges, minVersion.candidates, minLogTime.candidates)
                .forEach(Deque::clear);
        changeCount = 0;
        sizeBytes = 0;
        retained.forEach(this::appendChange);
    }

    synchronized List<QueuedChange> listUnclaimedChanges(Predicate<QueuedChange> filter) {
        return unclaimedChanges.stream().filter(filter).toList();
    }

    /** Returns the next changes, up to the sequence number {@code maxNumber}, whose vectors the caller must encode. */
    synchronized List<QueuedChange> claimVectors(long maxNumber) {
        List<QueuedChange> claimed = new ArrayList<>();
        while (claimed.size() < VECTORS_PER_BATCH
                && !unclaimedChanges.isEmpty()
                && unclaimedChanges.getFirst().sequenceNumber <= maxNumber) {
            claimed.add(unclaimedChanges.removeFirst());
        }
        return claimed;
    }

    /** Returns true if the backlog needs another encoder task. The caller then starts one, which ends with {@link #removeEncoder}. */
    synchronized boolean tryAddEncoder() {
        if (encoderCount == MAX_ENCODER_COUNT || unclaimedChanges.size() <= 2 * encoderCount * VECTORS_PER_BATCH) {
            return false;
        }
        encoderCount++;
        return true;
    }

    synchronized void removeEncoder() {
        encoderCount--;
    }

    private synchronized void appendChange(QueuedChange change) {
        changes.addLast(change);
        if (change.needsEncoding()) {
            unclaimedChanges.addLast(change);
        }
        minVersion.addLast(change);
        minLogTime.addLast(change);
        changeCount = changes.size();
        sizeBytes = sizeBytes + change.sizeBytes;
    }

    private static void removeIfFirst(Deque<QueuedChange> deque, QueuedChange change) {
        if (change.equals(deque.peekFirst())) {
            deque.removeFirst();
        }
    }
}
