package com.worthwise.backup.continuous;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.ClockHistory;
import com.worthwise.backup.bucket.ObjectNames;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.objects.ObjectStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Expires restore points in two steps. A pass finds the last manifest that is older than the retention period, and the next
 * manifest names that one as the oldest. The pass after that deletes the earlier manifests, and each data object that the
 * oldest manifest lacks and whose sequence is below its {@code min_pending_sequence}. That includes the uploads of failed exports.
 *
 * <p>An age counts only monotonic time during which a coordinator ran, so no wall clock can expire a restore point.
 */
final class Retention {
    private static final int PASSES_PER_RETENTION = 50;

    private final Bucket bucket;
    private final Duration retention;
    private final Clock clock;
    private BackupManifest oldestRetained = BackupManifest.getDefaultInstance();
    private long nextPassMillis = Long.MIN_VALUE;
    private long sweptSequence = 1;
    private boolean running;
    private String failure = "";

    Retention(Bucket bucket, Duration retention, Clock clock) {
        this.bucket = bucket;
        this.retention = retention;
        this.clock = clock;
    }

    /** Returns the default instance until a pass has found a manifest that is older than the retention period. */
    BackupManifest getOldestRetained() {
        return oldestRetained;
    }

    String getFailure() {
        return failure;
    }

    /** {@code elapsedMillis} is the monotonic time since {@code newest}. */
    void startPassIfDue(BackupManifest newest, long elapsedMillis) {
        boolean sweepDue = newest.getOldestSequence() > sweptSequence;
        if (running
                || newest.getSequence() == 0
                || (clock.getMonotonicMillis() < nextPassMillis && !(sweepDue && failure.isEmpty()))) {
            return;
        }
        running = true;
        // The search comes first, so that an oldest manifest whose damage fails the sweep expires in its turn.
        findOldestRetained(newest, retention.toMillis() - elapsedMillis)
                .thenCompose(_ -> sweepDue
                        ? deleteExpiredObjects(newest.getOldestSequence())
                        : CompletableFuture.completedFuture(true))
                .whenComplete((_, cause) -> {
                    running = false;
                    sweptSequence = cause == null ? newest.getOldestSequence() : sweptSequence;
                    failure = cause == null ? "" : "expired objects cannot be deleted: " + Tasks.describeFailure(cause);
                    if (cause != null) {
                        nextPassMillis = Math.min(
                                nextPassMillis,
                                clock.getMonotonicMillis()
                                        + Duration.ofMinutes(1).toMillis());
                    }
                });
    }

    /** {@code minAgeMillis} is the age of an expired manifest at the time of {@code newest}. */
    private CompletableFuture<?> findOldestRetained(BackupManifest newest, long minAgeMillis) {
        ClockHistory history = new ClockHistory(newest);
        if (clock.getMonotonicMillis() < nextPassMillis
                || history.getAgeMillis(newest.getOldestSequence(), newest.getOldestTimeMillis()) < minAgeMillis) {
            return CompletableFuture.completedFuture(true);
        }
        nextPassMillis = clock.getMonotonicMillis() + retention.toMillis() / PASSES_PER_RETENTION;
        return RestorePoints.findLast(
                        bucket,
                        newest.getOldestSequence(),
                        newest.getSequence(),
                        manifest ->
                                history.getAgeMillis(manifest.getSequence(), manifest.getTimeMillis()) >= minAgeMillis)
                .thenAccept(manifest -> oldestRetained = manifest);
    }

    private CompletableFuture<Boolean> deleteExpiredObjects(long oldestSequence) {
        Set<String> neededNames = new HashSet<>();
        return bucket.readManifest(oldestSequence)
                .thenCompose(oldest -> Chains.listDataObjects(
                                bucket,
                                Chains.listRoots(oldest),
                                object -> neededNames.add(ObjectNames.getDataName(object)))
                        .thenCompose(_ -> deleteRange(
                                ObjectNames.MANIFEST_PREFIX,
                                ObjectNames.getManifestName(oldestSequence),
                                ObjectNames.getManifestName(0),
                                Set.of()))
                        .thenCompose(_ -> deleteRange(
                                ObjectNames.DATA_PREFIX,
                                "",
                                ObjectNames.getDataBound(oldest.getMinPendingSequence()),
                                neededNames)));
    }

    /** Deletes the objects strictly between {@code afterName} and {@code endName}, except {@code neededNames}. */
    private CompletableFuture<Boolean> deleteRange(
            String prefix, String afterName, String endName, Set<String> neededNames) {
        AtomicReference<String> cursor = new AtomicReference<>(afterName);
        return bucket.tasks()
                .repeatStep(() -> bucket.listNames(
                                prefix, Objects.requireNonNull(cursor.get()), ObjectStore.MAX_NAME_COUNT)
                        .thenCompose(listed -> {
                            List<String> names = listed.stream()
                                    .filter(name -> name.compareTo(afterName) > 0 && name.compareTo(endName) < 0)
                                    .toList();
                            cursor.set(names.isEmpty() ? endName : names.getLast());
                            return bucket.deleteObjects(names.stream()
                                            .filter(name ->
                                                    ObjectNames.isBackupObject(name) && !neededNames.contains(name))
                                            .toList())
                                    .thenApply(_ -> names.size() == ObjectStore.MAX_NAME_COUNT);
                        }));
    }
}
