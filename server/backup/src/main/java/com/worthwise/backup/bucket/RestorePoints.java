package com.worthwise.backup.bucket;

import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupManifest;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Finds manifests by time. */
public final class RestorePoints {
    private RestorePoints() {}

    /** Returns the newest manifest, or fails as REJECTED if there is none. */
    public static CompletableFuture<BackupManifest> requireNewest(Bucket bucket) {
        return bucket.readNewestManifest().thenApply(newest -> {
            if (newest.getSequence() == 0) {
                throw Tasks.createRejection("there is no restore point at " + bucket.url());
            }
            return newest;
        });
    }

    /** Returns the restore point that {@code manifest} stands for. It is another one only for the manifest of a take-over. */
    public static CompletableFuture<BackupManifest> resolvePoint(Bucket bucket, BackupManifest manifest) {
        return manifest.getRestoredSequence() == 0
                ? CompletableFuture.completedFuture(manifest)
                : bucket.readManifest(manifest.getRestoredSequence());
    }

    /**
     * Returns the last retained restore point up to {@code timeMillis}, with corrected times, or fails as REJECTED.
     *
     * @param nowMillis the caller's wall clock
     */
    public static CompletableFuture<BackupManifest> findAtTime(
            Bucket bucket, BackupManifest newest, long timeMillis, long nowMillis) {
        ClockHistory history = new ClockHistory(newest);
        ClockHistory.Period period = history.selectPeriod(timeMillis, nowMillis).orElse(null);
        if (period == null) {
            return CompletableFuture.failedFuture(
                    Tasks.createRejection("there is no restore point up to " + Instant.ofEpochMilli(timeMillis)
                            + ": the oldest is of " + Instant.ofEpochMilli(newest.getOldestTimeMillis())));
        }
        LongPredicate isEarlier = storedMillis -> storedMillis + period.correctionMillis() <= timeMillis;
        return (isEarlier.test(period.endMillis())
                        ? bucket.readManifest(period.lastSequence())
                        : findLast(
                                bucket,
                                period.firstSequence(),
                                period.lastSequence() - 1,
                                manifest -> isEarlier.test(manifest.getTimeMillis())))
                .thenCompose(manifest -> resolvePoint(bucket, manifest))
                .thenApply(history::correctTimes);
    }

    /**
     * Returns the last manifest in [{@code low}, {@code high}] that meets {@code condition}, by a binary search. The one at
     * {@code low} must meet it. An unreadable manifest fails the search only if it can be the result.
     */
    public static CompletableFuture<BackupManifest> findLast(
            Bucket bucket, long low, long high, Predicate<BackupManifest> condition) {
        if (low >= high) {
            return bucket.readManifest(low);
        }
        long middle = (low + high + 1) / 2;
        return readLastIntact(bucket, low, middle)
                .thenCompose(probe -> probe.getSequence() == 0 || condition.test(probe)
                        ? findLast(bucket, middle, high, condition)
                        : findLast(bucket, low, probe.getSequence() - 1, condition));
    }

    /** Returns the last intact manifest in ({@code low}, {@code high}], or the default instance. */
    private static CompletableFuture<BackupManifest> readLastIntact(Bucket bucket, long low, long high) {
        return high == low
                ? CompletableFuture.completedFuture(BackupManifest.getDefaultInstance())
                : bucket.tasks()
                        .runStep(() -> bucket.readManifest(high)
                                .exceptionallyCompose(failure -> Tasks.isRejection(failure)
                                        ? readLastIntact(bucket, low, high - 1)
                                        : CompletableFuture.failedFuture(failure)));
    }
}
