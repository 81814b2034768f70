package com.worthwise.kafka;

import com.worthwise.kafka.PageChange.PageId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The latest unfinished change of each page and kind. Above {@code maxBytes}, changes whose pages are restricted are evicted: only their
 * offsets remain, and they are read from the topic again when their queue has drained. If those do not fit either, they become {@link
 * DeferredRecords}.
 */
final class PendingChanges {
    /** The heap that an evicted change occupies. */
    static final int EVICTED_BYTES = 400;

    private final long maxBytes;
    private final Map<PendingChange.Key, PendingChange> changesByKey = new HashMap<>();
    private final SequencedSet<PendingChange> unrestricted = new LinkedHashSet<>();
    private final SequencedMap<RetryQueue.Key, RetryQueue> queues = new LinkedHashMap<>();
    private final Map<TopicPartition, DeferredRecords> deferredByPartition = new HashMap<>();
    private long loadedBytes;

    PendingChanges(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    int countChanges() {
        return changesByKey.size();
    }

    /** Returns true if no further record should be read, although all that can be evicted has been. */
    boolean isFull() {
        return loadedBytes > 2 * maxBytes || (long) changesByKey.size() * EVICTED_BYTES > maxBytes;
    }

    @Nullable
    PendingChange findChange(PageId page, PendingChange.Kind kind) {
        return changesByKey.get(new PendingChange.Key(page, kind));
    }

    DeferredRecords getDeferredRecords(TopicPartition partition) {
        return deferredByPartition.computeIfAbsent(partition, _ -> new DeferredRecords());
    }

    /** Returns true if a put before {@code change} may still create its page. */
    boolean mayFollowPut(PageChange change) {
        return findChange(change.page(), PendingChange.Kind.PUT) != null
                || getDeferredRecords(change.getPartition())
                        .containsWorkspace(change.page().workspaceId());
    }

    void removePartition(TopicPartition partition) {
        removeChanges(pending -> pending.partition.equals(partition));
        deferredByPartition.remove(partition);
    }

    boolean containsChange(PendingChange pending) {
        return pending.equals(changesByKey.get(pending.key));
    }

    @Nullable
    RetryQueue findQueue(PageChange change) {
        return queues.get(RetryQueue.Key.fromChange(change));
    }

    /** Returns the largest queue that waits for a quota, if the puts and patches of such workspaces alone make this {@link #isFull}. */
    Optional<RetryQueue> findBlockingQuota() {
        List<RetryQueue> blocked = queues.values().stream()
                .filter(queue -> queue.lastRefusal.code().equals("quota_exceeded"))
                .toList();
        Set<String> workspaceIds =
                blocked.stream().map(queue -> queue.key.workspaceId()).collect(Collectors.toSet());
        long blockedCount = queues.values().stream()
                .filter(queue -> workspaceIds.contains(queue.key.workspaceId())
                        && (queue.key.put() || queue.lastRefusal.code().equals("not_found")))
                .mapToLong(RetryQueue::countChanges)
                .sum();
        return blockedCount * EVICTED_BYTES > maxBytes
                ? blocked.stream().max(Comparator.comparingInt(RetryQueue::countChanges))
                : Optional.empty();
    }

    /** Adds {@code pending}, which needs its restriction, in place of any change with its key. */
    void addChange(PendingChange pending) {
        Optional.ofNullable(changesByKey.get(pending.key)).ifPresent(this::removeChange);
        changesByKey.put(pending.key, pending);
        unrestricted.add(pending);
        loadedBytes += pending.sizeBytes;
    }

    /** Moves {@code pending} to the end of its workspace's queue. */
    void scheduleRetry(PendingChange pending, ChangeWriter.Outcome refusal, long nowMillis) {
        RetryQueue queue = queues.computeIfAbsent(
                RetryQueue.Key.fromChange(pending.getChange()), key -> new RetryQueue(key, refusal, nowMillis));
        queue.lastRefusal = refusal;
        queue.loaded.addLast(pending);
        queue.loadedBytes += pending.queue == null ? pending.sizeBytes : 0;
        pending.queue = queue;
    }

    void removeChange(PendingChange pending) {
        if (!changesByKey.remove(pending.key, pending)) {
            return;
        }
        unrestricted.remove(pending);
        long bytes = pending.change == null ? 0 : pending.sizeBytes;
        loadedBytes -= bytes;
        RetryQueue queue = pending.queue;
        if (queue != null) {
            queue.loaded.remove(pending);
            queue.evicted.remove(pending);
            queue.loadedBytes -= bytes;
            if (queue.countChanges() == 0) {
                queues.remove(queue.key);
            }
        }
    }

    /** Returns the number of removed changes. */
    int removeChanges(Predicate<PendingChange> predicate) {
        List<PendingChange> removed =
                changesByKey.values().stream().filter(predicate).toList();
        removed.forEach(this::removeChange);
        return removed.size();
    }

    /** Returns up to {@code limit} changes that need their restriction, which move behind all others. */
    List<PendingChange> rotateUnrestricted(int limit) {
        List<PendingChange> selected = unrestricted.stream().limit(limit).toList();
        selected.forEach(unrestricted::addLast);
        return selected;
    }

    /** Keeps of the reported change {@code pending} only what restricts its page to nobody. It then counts like an evicted one. */
    void discardContent(PendingChange pending) {
        PageChange change = pending.getChange().withoutContent();
        pending.change = change;
        pending.restriction = change.createRestriction();
        loadedBytes -= pending.sizeBytes;
        pending.sizeBytes = 0;
    }

    void markRestricted(PendingChange pending) {
        if (pending.needsFence()) {
            pending.predecessors = null;
        }
        pending.restriction = null;
        unrestricted.remove(pending);
    }

    /**
     * Returns the next attempt of each queue that is due, until they have {@code maxCount} changes or {@code maxAttemptBytes} in all.
     * Those queues move behind the others.
     */
    Map<RetryQueue, List<PendingChange>> rotateDueQueues(int maxCount, long maxAttemptBytes, long nowMillis) {
        Map<RetryQueue, List<PendingChange>> attempts = new LinkedHashMap<>();
        int remainingCount = maxCount;
        long remainingBytes = maxAttemptBytes;
        for (RetryQueue queue : queues.values()) {
            Iterator<PendingChange> changes = queue.loaded.iterator();
            int count = queue.retryMillis <= nowMillis ? queue.attemptSize : 0;
            for (; count > 0 && remainingCount > 0 && remainingBytes > 0 && changes.hasNext(); count--) {
                PendingChange pending = changes.next();
                attempts.computeIfAbsent(queue, _ -> new ArrayList<>()).add(pending);
                remainingCount--;
                remainingBytes -= pending.sizeBytes;
            }
        }
        attempts.keySet().forEach(queue -> queues.putLast(queue.key, queue));
        return attempts;
    }

    /** Returns the earliest time at which a queue is due, or {@code Long.MAX_VALUE}. */
    long findNextRetryMillis() {
        return queues.values().stream()
                .filter(queue -> !queue.loaded.isEmpty())
                .mapToLong(queue -> queue.retryMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    Map<TopicPartition, Long> findFirstOffsets() {
        return addDeferredOffsets(findFirstOffsets(changesByKey.values().stream(), PendingChange::getResumeOffset));
    }

    /** Returns the first offset in each partition from which a task that takes over must read every record. */
    Map<TopicPartition, Long> findReplayOffsets() {
        return addDeferredOffsets(findFirstOffsets(
                changesByKey.values().stream().filter(pending -> !pending.isResumableAlone()),
                PendingChange::getResumeOffset));
    }

    /** Returns the first offset in each partition of a delete, or of a change whose page is not restricted. */
    Map<TopicPartition, Long> findUnrestrictedOffsets() {
        return findFirstOffsets(
                changesByKey.values().stream()
                        .filter(pending ->
                                pending.restriction != null || pending.key.kind() == PendingChange.Kind.DELETE),
                PendingChange::getResumeOffset);
    }

    Map<TopicPartition, SortedSet<Long>> listOffsets() {
        return changesByKey.values().stream()
                .collect(Collectors.groupingBy(
                        pending -> pending.partition,
                        Collectors.mapping(pending -> pending.offset, Collectors.toCollection(TreeSet::new))));
    }

    /** Returns the {@link DeferredRecords#getWorkspaceBit} of each pending or deferred change of each partition. */
    Map<TopicPartition, BitSet> listWorkspaces() {
        Map<TopicPartition, BitSet> workspaces = new HashMap<>();
        deferredByPartition.forEach((partition, deferred) -> workspaces.put(partition, deferred.listWorkspaces()));
        changesByKey
                .values()
                .forEach(pending -> workspaces
                        .computeIfAbsent(pending.partition, _ -> new BitSet())
                        .set(DeferredRecords.getWorkspaceBit(pending.key.page().workspaceId())));
        return workspaces;
    }

    /** Defers the later half of each queue's evicted puts, if the task {@link #isFull}. The earlier half ensures its progress. */
    void deferChanges() {
        if (!isFull()) {
            return;
        }
        for (RetryQueue queue : List.copyOf(queues.values())) {
            // The fence of a patch must know that a put waits.
            List<PendingChange> puts = queue.evicted.stream()
                    .filter(pending -> pending.key.kind() == PendingChange.Kind.PUT
                            && findChange(pending.key.page(), PendingChange.Kind.PATCH) == null)
                    .sorted(Comparator.<PendingChange>comparingLong(pending -> pending.offset)
                            .thenComparingInt(pending -> pending.partition.partition()))
                    .toList();
            for (PendingChange pending : puts.subList(puts.size() / 2, puts.size())) {
                getDeferredRecords(pending.partition).addWorkspace(queue.key.workspaceId(), pending.getResumeOffset());
                removeChange(pending);
            }
        }
    }

    /** Evicts the last changes of each queue that exceeds its share of {@code maxBytes}. A queue keeps one while memory allows. */
    void evictChanges() {
        if (loadedBytes <= maxBytes) {
            return;
        }
        for (RetryQueue queue : queues.values()) {
            List<PendingChange> evicted = new ArrayList<>();
            for (PendingChange pending : queue.loaded.reversed()) {
                long keptBytes = loadedBytes > 2 * maxBytes ? queue.loadedBytes : queue.loadedBytes - pending.sizeBytes;
                if (keptBytes < getShareBytes()) {
                    break;
                }
                if (pending.restriction == null) {
                    pending.change = null;
                    queue.loadedBytes -= pending.sizeBytes;
                    loadedBytes -= pending.sizeBytes;
                    evicted.add(pending);
                }
            }
            evicted.forEach(queue.loaded::remove);
            queue.evicted.addAll(evicted);
        }
    }

    /** Returns the offsets in each partition at which the evicted or deferred changes of a queue start, if it uses at most half of its share. */
    Map<TopicPartition, NavigableSet<Long>> listReloadOffsets() {
        Map<TopicPartition, NavigableSet<Long>> offsets = new HashMap<>();
        BiConsumer<TopicPartition, Long> addOffset = (partition, offset) ->
                offsets.computeIfAbsent(partition, _ -> new TreeSet<>()).add(offset);
        queues.values().stream()
                .filter(this::isHalfEmpty)
                .forEach(queue -> findFirstOffsets(queue.evicted.stream(), pending -> pending.offset)
                        .forEach(addOffset));
        deferredByPartition.forEach((partition, deferred) -> deferred.listOffsets(
                        workspaceId -> !isFull() && isHalfEmpty(queues.get(new RetryQueue.Key(workspaceId, true))))
                .forEach(offset -> addOffset.accept(partition, offset)));
        return offsets;
    }

    boolean canReloadChanges() {
        return queues.values().stream().anyMatch(queue -> !queue.evicted.isEmpty() && hasCapacity(queue));
    }

    /** Returns the pending change that has the record of {@code change}, or null. */
    @Nullable
    PendingChange findRecord(PageChange change) {
        PendingChange pending = changesByKey.get(PendingChange.Key.fromChange(change));
        return pending != null
                        && pending.offset == change.getOffset()
                        && pending.partition.equals(change.getPartition())
                ? pending
                : null;
    }

    /** Takes {@code change}, which has been read again. Returns true if it was deferred, and must now be applied like a new one. */
    boolean reloadChange(PageChange change) {
        PendingChange pending = findRecord(change);
        if (pending == null) {
            RetryQueue queue = queues.get(new RetryQueue.Key(change.page().workspaceId(), true));
            return getDeferredRecords(change.getPartition())
                    .acceptChange(change, !isFull() && (queue == null || hasCapacity(queue)));
        }
        if (pending.change == null) {
            loadChange(pending, change);
        }
        return false;
    }

    private void loadChange(PendingChange pending, PageChange change) {
        RetryQueue queue = Objects.requireNonNull(pending.queue);
        if (hasCapacity(queue)) {
            if (queue.loaded.isEmpty()) {
                // It gets an attempt before it can be evicted again.
                queue.retryMillis = Long.MIN_VALUE;
            }
            pending.change = change;
            queue.evicted.remove(pending);
            queue.loaded.addLast(pending);
            queue.loadedBytes += pending.sizeBytes;
            loadedBytes += pending.sizeBytes;
        }
    }

    private boolean hasCapacity(RetryQueue queue) {
        return queue.loadedBytes < getShareBytes();
    }

    private boolean isHalfEmpty(@Nullable RetryQueue queue) {
        return queue == null || queue.loadedBytes <= getShareBytes() / 2;
    }

    private Map<TopicPartition, Long> addDeferredOffsets(Map<TopicPartition, Long> offsets) {
        deferredByPartition.forEach((partition, deferred) ->
                deferred.listOffsets(_ -> true).forEach(offset -> offsets.merge(partition, offset, Math::min)));
        return offsets;
    }

    private long getShareBytes() {
        return Math.max(1, maxBytes / queues.size());
    }

    private static Map<TopicPartition, Long> findFirstOffsets(
            Stream<PendingChange> changes, ToLongFunction<PendingChange> getOffset) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        changes.forEach(pending -> offsets.merge(pending.partition, getOffset.applyAsLong(pending), Math::min));
        return offsets;
    }
}
