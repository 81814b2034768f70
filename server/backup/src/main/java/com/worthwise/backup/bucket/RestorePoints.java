package com.worthwise.backup.bucket;

import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupManifest;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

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

    /** Returns the last retained manifest up to {@code timeMillis}, by a binary search, or fails as REJECTED. */
    public static CompletableFuture<BackupManifest> findAtTime(Bucket bucket, BackupManifest newest, long timeMillis) {
        if (timeMillis < newest.getOldestTimeMillis()) {
            return CompletableFuture.failedFuture(
                    Tasks.createRejection("there is no restore point up to " + Instant.ofEpochMilli(timeMillis)
                            + ": the oldest is of " + Instant.ofEpochMilli(newest.getOldestTimeMillis())));
        }
        return timeMillis >= newest.getTimeMillis()
                ? CompletableFuture.completedFuture(newest)
                : searchSequences(bucket, newest.getOldestSequence(), newest.getSequence() - 1, timeMillis);
    }

    /** The result is in [{@code low}, {@code high}]. An unreadable manifest fails the search only if it can be the result. */
    private static CompletableFuture<BackupManifest> searchSequences(
            Bucket bucket, long low, long high, long timeMillis) {
        if (low == high) {
            return bucket.readManifest(low);
        }
        long middle = (low + high + 1) / 2;
        return readLastIntact(bucket, low, middle)
                .thenCompose(probe -> probe.getTimeMillis() <= timeMillis
                        ? searchSequences(bucket, middle, high, timeMillis)
                        : searchSequences(bucket, low, probe.getSequence() - 1, timeMillis));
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
