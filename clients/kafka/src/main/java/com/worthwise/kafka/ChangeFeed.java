package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.ChangeWriter.Outcome;
import com.worthwise.kafka.ChangeWriter.Verdict;
import com.worthwise.kafka.PendingChange.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes. It restricts the page of each one that it cannot apply, and then retries or reports it. */
final class ChangeFeed {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeFeed.class);

    /** Bounds the time for which retries delay new records. */
    private static final int MAX_RETRY_COUNT = 1000;

    private static final long MAX_RETRY_BYTES = 16 << 20;

    /** Retries that are refused again take at most a fifth of the task's time. */
    private static final int RETRY_PAUSE_FACTOR = 4;

    private static final long MAX_RETRY_PAUSE_MILLIS = 5000;

    private static final long WARNING_INTERVAL_MILLIS = 10_000;

    private final ChangeWriter writer;
    private final PendingChanges pending;
    private final ReplayTracker replays;
    private final PageRestrictor restrictor;
    private final LongSupplier monotonicMillis;
    private final BiConsumer<SinkRecord, DataException> invalidRecordHandler;
    private final Runnable commitRequester;
    private long restrictionRetryMillis;
    private long retryPauseEndMillis;
    private long warningMillis;

    /** @param invalidRecordHandler throws to fail the task, in which case the record's offset is not committed */
    ChangeFeed(
            ChangeWriter writer,
            PendingChanges pending,
            ReplayTracker replays,
            LongSupplier monotonicMillis,
            BiConsumer<SinkRecord, DataException> invalidRecordHandler,
            Runnable commitRequester) {
        this.writer = writer;
        this.pending = pending;
        this.replays = replays;
        restrictor = new PageRestrictor(writer, pending, replays);
        this.monotonicMillis = monotonicMillis;
        this.invalidRecordHandler = invalidRecordHandler;
        this.commitRequester = commitRequester;
        restrictionRetryMillis = monotonicMillis.getAsLong();
        retryPauseEndMillis = restrictionRetryMillis;
        warningMillis = restrictionRetryMillis;
    }

    /** Finishes each of {@code changes}, or makes it pending. Returns the cause if the cluster took neither a write nor a restriction. */
    Optional<String> applyChanges(List<PageChange> changes) {
        IdentityHashMap<PageChange, Outcome> outcomes = attemptChanges(changes);
        List<PendingChange> added = new ArrayList<>();
        for (PageChange change : changes) {
            replays.recordPosition(change);
            Long pendingVersion = findHigherPendingVersion(change);
            Outcome outcome = outcomes.get(change);
            if (pendingVersion != null && (outcome == null || outcome.verdict() != Verdict.APPLIED)) {
                replays.recordStaleChange(change, pendingVersion);
                continue;
            }
            if (outcome == null) {
                // It was superseded by a pending change, which an earlier one of this batch has removed.
                outcome = writer.writeChanges(List.of(change)).getFirst();
            }
            Predecessors predecessors = findPredecessors(change);
            removeSupersededChanges(change);
            Optional.ofNullable(recordOutcome(change, outcome, predecessors)).ifPresent(added::add);
        }
        added.removeIf(entry -> !pending.containsChange(entry));
        List<Outcome> restrictions = restrictPages(added);
        boolean isOutage = !restrictions.isEmpty()
                && restrictions.stream().allMatch(ChangeFeed::needsRetry)
                && outcomes.values().stream().allMatch(ChangeFeed::needsRetry);
        return isOutage ? Optional.of(restrictions.getFirst().cause()) : Optional.empty();
    }

    /** Makes the next attempt at the restrictions and the changes that are due. */
    void retryChanges() {
        if (monotonicMillis.getAsLong() >= restrictionRetryMillis) {
            restrictPages(pending.rotateUnrestricted(MAX_RETRY_COUNT));
        }
        long startMillis = monotonicMillis.getAsLong();
        if (startMillis < retryPauseEndMillis) {
            return;
        }
        Map<RetryQueue, List<PendingChange>> attempts =
                pending.rotateDueQueues(MAX_RETRY_COUNT, MAX_RETRY_BYTES, startMillis);
        List<Outcome> results = writer.writeChanges(attempts.values().stream()
                .flatMap(List::stream)
                .map(PendingChange::getChange)
                .toList());
        long endMillis = monotonicMillis.getAsLong();
        long refusedMillis = (endMillis - startMillis)
                * results.stream().filter(ChangeFeed::needsRetry).count()
                / Math.max(1, results.size());
        retryPauseEndMillis = endMillis + Math.min(RETRY_PAUSE_FACTOR * refusedMillis, MAX_RETRY_PAUSE_MILLIS);
        Iterator<Outcome> outcomes = results.iterator();
        List<PendingChange> added = new ArrayList<>();
        attempts.forEach((queue, entries) -> {
            int refusedCount = 0;
            for (PendingChange entry : entries) {
                Outcome outcome = outcomes.next();
                if (!pending.containsChange(entry)) {
                    continue;
                }
                if (needsRetry(entry.getChange(), outcome)) {
                    refusedCount++;
                    scheduleRetry(entry, outcome);
                } else {
                    pending.removeChange(entry);
                    Optional.ofNullable(recordOutcome(entry.getChange(), outcome, entry.predecessors))
                            .ifPresent(added::add);
                    PendingChange patch = pending.findChange(entry.key.page(), Kind.PATCH);
                    if (entry.key.kind() == Kind.PUT
                            && patch != null
                            && patch.error != null
                            && !added.contains(patch)) {
                        // Its fence has waited for this put to create the page.
                        added.add(patch);
                    }
                }
            }
            queue.recordAttempt(entries.size() - refusedCount, refusedCount, monotonicMillis.getAsLong());
        });
        restrictPages(added);
    }

    /** Returns the earliest time at which {@link #retryChanges} would send a change, or {@code Long.MAX_VALUE}. */
    long findNextRetryMillis() {
        return Math.max(retryPauseEndMillis, pending.findNextRetryMillis());
    }

    /** Restricts the pages whose versions went backwards, and then throws {@link ConnectException}. */
    void checkVersions(Predicate<TopicPartition> hasEnded) {
        List<ReplayTracker.StaleChange> overdue = replays.listOverdueChanges(hasEnded).stream()
                .filter(Predicate.not(this::awaitsReplay))
                .toList();
        if (overdue.isEmpty()) {
            return;
        }
        List<WriteOperation> restrictions =
                overdue.stream().map(ReplayTracker.StaleChange::restriction).toList();
        if (writer.restrictPages(restrictions).stream().noneMatch(ChangeFeed::needsRetry)) {
            ReplayTracker.StaleChange first = overdue.getFirst();
            throw new ConnectException("the source versions went backwards, so pageCount=" + overdue.size()
                    + " pages were restricted instead of written. The page of partition=" + first.partition()
                    + " offset=" + first.firstOffset() + " got version=" + first.version() + ", but has "
                    + first.storedVersion());
        }
    }

    /** Returns true if the successor of {@code stale} can be among the deferred records. */
    boolean awaitsReplay(ReplayTracker.StaleChange stale) {
        return pending.getDeferredRecords(stale.partition())
                .isReplaying(stale.restriction().workspaceId(), stale.firstOffset());
    }

    /** Returns an outcome for each change but those that a pending one supersedes, which could undo its restriction. */
    private IdentityHashMap<PageChange, Outcome> attemptChanges(List<PageChange> changes) {
        IdentityHashMap<PageChange, Outcome> outcomes = new IdentityHashMap<>();
        List<PageChange> attempted = new ArrayList<>();
        long nowMillis = monotonicMillis.getAsLong();
        for (PageChange change : changes) {
            RetryQueue queue = pending.findQueue(change);
            if (change.error() != null) {
                outcomes.put(change, new Outcome(Verdict.INVALID, 400, "", change.error(), null, null));
            } else if (queue != null && queue.defersChanges(nowMillis)) {
                outcomes.put(change, queue.lastRefusal);
            } else if (findHigherPendingVersion(change) == null) {
                attempted.add(change);
            }
        }
        Iterator<Outcome> results = writer.writeChanges(attempted).iterator();
        attempted.forEach(change -> outcomes.put(change, results.next()));
        return outcomes;
    }

    /** Returns the version of a pending change that supersedes {@code change}, or null. */
    private @Nullable Long findHigherPendingVersion(PageChange change) {
        Kind changeKind = PendingChange.Key.fromChange(change).kind();
        return Stream.of(Kind.values())
                .filter(kind -> supersedesKind(kind, changeKind))
                .map(kind -> pending.findChange(change.page(), kind))
                .filter(entry -> isNewer(entry, change))
                .map(entry -> Objects.requireNonNull(entry).version)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** A put supersedes a delete only once it has applied, because the deleted text stays until then. */
    private static boolean supersedesKind(Kind later, Kind earlier) {
        return later == earlier || later == Kind.DELETE || earlier == Kind.PATCH;
    }

    /** A delete that stays pending excludes its predecessors itself. */
    private @Nullable Predecessors findPredecessors(PageChange change) {
        Predecessors predecessors = null;
        for (Kind kind : change.hasOperation("delete") ? List.of(Kind.values()) : List.of(Kind.PATCH, Kind.PUT)) {
            PendingChange entry = pending.findChange(change.page(), kind);
            if (entry != null && !isNewer(entry, change)) {
                predecessors = Predecessors.addChange(predecessors, entry, change);
            }
        }
        return predecessors;
    }

    private void removeSupersededChanges(PageChange change) {
        Kind changeKind = PendingChange.Key.fromChange(change).kind();
        for (Kind kind : Kind.values()) {
            PendingChange entry = pending.findChange(change.page(), kind);
            if (entry != null && supersedesKind(changeKind, kind) && !isNewer(entry, change)) {
                pending.removeChange(entry);
                if (entry.error != null && !entry.reported) {
                    LOGGER.warn(
                            "a later record replaces the invalid {}: {}",
                            PageChange.describeRecord(entry.getChange().origin().record()),
                            entry.error);
                }
            }
        }
    }

    /** Returns the change that has become pending, or null if {@code change} is finished. */
    private @Nullable PendingChange recordOutcome(
            PageChange change, Outcome outcome, @Nullable Predecessors predecessors) {
        PendingChange delete = pending.findChange(change.page(), Kind.DELETE);
        if (delete != null
                && change.hasOperation("put")
                && (outcome.verdict() == Verdict.APPLIED || outcome.verdict() == Verdict.STALE)
                && !isNewer(delete, change)) {
            pending.removeChange(delete);
        }
        if (change.version() != null && outcome.isStaleFor(change.version())) {
            replays.recordStaleChange(change, Objects.requireNonNull(outcome.storedVersion()));
            return null;
        }
        replays.recordChange(change);
        if (outcome.verdict() == Verdict.APPLIED || outcome.verdict() == Verdict.STALE) {
            return null;
        }
        if (outcome.verdict() == Verdict.WORKSPACE_DELETED || outcome.verdict() == Verdict.ERASED) {
            LOGGER.warn(
                    "skipping {} in workspaceId={}: {}",
                    PageChange.describeRecord(change.origin().record()),
                    change.page().workspaceId(),
                    outcome.cause());
        }
        if (outcome.verdict() == Verdict.WORKSPACE_DELETED) {
            // After a reopening, a replay of this record would apply.
            commitRequester.run();
            return null;
        }
        // After a conflict the stored readers have this very version.
        WriteOperation restriction = outcome.status() == 409
                ? change.createRestriction(Objects.requireNonNull(change.version()))
                : change.createRestriction();
        // An erased page can have been restored from a backup.
        PendingChange entry = new PendingChange(
                change,
                outcome.verdict() == Verdict.ERASED ? PageRestrictor.limitToLivePage(restriction) : restriction);
        entry.predecessors = predecessors;
        entry.conflicts = outcome.status() == 409;
        pending.addChange(entry);
        if (needsRetry(change, outcome)) {
            scheduleRetry(entry, outcome);
        } else if (outcome.verdict() == Verdict.INVALID) {
            entry.error = outcome.cause();
        }
        return entry;
    }

    private void scheduleRetry(PendingChange entry, Outcome refusal) {
        long nowMillis = monotonicMillis.getAsLong();
        pending.scheduleRetry(entry, refusal, nowMillis);
        if (nowMillis >= warningMillis) {
            warningMillis = nowMillis + WARNING_INTERVAL_MILLIS;
            LOGGER.warn(
                    "changeCount={} changes wait for a retry, such as partition={} offset={} in workspaceId={}: {}",
                    pending.countChanges(),
                    entry.partition,
                    entry.offset,
                    entry.key.page().workspaceId(),
                    refusal.cause());
        }
    }

    /** A change that needs no retry is finished once its page is restricted. */
    private List<Outcome> restrictPages(List<PendingChange> entries) {
        List<Outcome> outcomes = restrictor.restrictPages(entries);
        for (int index = 0; index < entries.size(); index++) {
            PendingChange entry = entries.get(index);
            if (restrictor.awaitsPage(entry, outcomes.get(index)) && !entry.reported) {
                // The page is absent. Its put can wait without a limit, so only the fence may stay in memory.
                reportInvalidChange(entry);
                pending.discardContent(entry);
            }
            if (needsRetry(outcomes.get(index))) {
                restrictionRetryMillis = monotonicMillis.getAsLong() + RetryQueue.MAX_DELAY_MILLIS;
                continue;
            }
            pending.markRestricted(entry);
            reportInvalidChange(entry);
            if (entry.queue == null) {
                pending.removeChange(entry);
            }
        }
        return outcomes;
    }

    private void reportInvalidChange(PendingChange entry) {
        if (entry.error != null && !entry.reported) {
            SinkRecord record = entry.getChange().origin().record();
            invalidRecordHandler.accept(
                    record,
                    new DataException("restricted the page instead of applying " + PageChange.describeRecord(record)
                            + ": " + entry.error));
            entry.reported = true;
        }
    }

    /** A patch finds no page while the put before it is pending or deferred. */
    private boolean needsRetry(PageChange change, Outcome outcome) {
        return needsRetry(outcome)
                || (change.hasOperation("patch") && outcome.code().equals("not_found") && pending.mayFollowPut(change));
    }

    private static boolean needsRetry(Outcome outcome) {
        return outcome.verdict() == Verdict.RETRY;
    }

    private static boolean isNewer(@Nullable PendingChange entry, PageChange change) {
        return entry != null && entry.version != null && change.version() != null && entry.version > change.version();
    }
}
