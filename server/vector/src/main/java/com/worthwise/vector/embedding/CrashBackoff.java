package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.runtime.timing.RetryPolicy;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Delays the suspect tasks of a workspace whose inputs seem to crash the embedder. With a backoff for each task alone, many of
 * them would keep it down. The lock of the {@link EmbeddingScheduler} guards it.
 */
final class CrashBackoff {
    static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(1000, 60_000);

    /** A server that fails calls at random seldom fails probes for this long. */
    private static final long MIN_OUTAGE_MILLIS = 1000;

    private static final long REJECTED_RETRY_DELAY_MILLIS =
            Duration.ofMinutes(10).toMillis();
    private static final long MAX_DELAY_MILLIS = REJECTED_RETRY_DELAY_MILLIS / 2;

    /** All nodes see the same recovery. With equal delays, one's harmless chunks would be sent together with another's harmful ones. */
    private static final int MAX_JITTER_MILLIS = 1000;

    private static final int MAX_OUTAGE_SHIFT = 4;
    private static final long NO_OUTAGE = Long.MAX_VALUE;

    /** In the order of their last recovery. */
    private final SequencedMap<ByteString, Crashes> crashesByWorkspace = new LinkedHashMap<>();

    /** The tasks that have failed since the last success, in calls that began while the server worked. */
    private final List<EmbeddingTask> failedTasks = new ArrayList<>();

    private long outageStartMillis = NO_OUTAGE;

    private long lastFailureMillis;

    /** {@code suspectHashes} has the chunks whose calls preceded a crash, and that have not been embedded since. */
    private record Crashes(int count, long recoveryMillis, long outageMillis, Set<ChunkHash> suspectHashes) {
        /** One outage can be a coincidence, so only later delays depend on the time that the server takes to restart. */
        long computeDelayMillis() {
            long scaledMillis = count == 1 ? 0 : outageMillis << Math.min(count - 1, MAX_OUTAGE_SHIFT);
            return Math.clamp(scaledMillis, RETRY_POLICY.getDelay(count).toMillis(), MAX_DELAY_MILLIS);
        }
    }

    /** Records the failure of a suspect call of one workspace that began while the server worked. */
    void recordFailure(List<EmbeddingTask> tasks, long nowMillis) {
        if (outageStartMillis == NO_OUTAGE) {
            failedTasks.addAll(tasks);
            lastFailureMillis = nowMillis;
        }
    }

    /** A server that restarts its worker may hold requests meanwhile. Call it before {@link #recordSuccess}. */
    void recordOverdueResponse(long startMillis) {
        if (startMillis >= lastFailureMillis) {
            outageStartMillis = Math.min(outageStartMillis, startMillis);
        }
    }

    void recordOutage(long nowMillis) {
        if (outageStartMillis != NO_OUTAGE) {
            return;
        }
        outageStartMillis = nowMillis;
        for (EmbeddingTask task : failedTasks) {
            if (!task.inFlight) {
                // Halving the batch would cost a crash for each step.
                task.isolationSize = 1;
                task.recordOutage();
            }
        }
    }

    void recordSuccess(long startMillis, long nowMillis) {
        if (startMillis < lastFailureMillis) {
            // The server may have accepted that call before it crashed.
            return;
        }
        if (outageStartMillis <= nowMillis - MIN_OUTAGE_MILLIS) {
            failedTasks.stream().map(EmbeddingTask::getWorkspaceKey).distinct().forEach(workspaceKey -> {
                Crashes previous = crashesByWorkspace.get(workspaceKey);
                crashesByWorkspace.putLast(
                        workspaceKey,
                        new Crashes(
                                previous == null ? 1 : previous.count + 1,
                                nowMillis,
                                nowMillis - outageStartMillis,
                                previous == null ? new HashSet<>() : previous.suspectHashes));
            });
            for (EmbeddingTask task : failedTasks) {
                Objects.requireNonNull(crashesByWorkspace.get(task.getWorkspaceKey()))
                        .suspectHashes
                        .add(task.chunk.getHash());
            }
        }
        failedTasks.clear();
        outageStartMillis = NO_OUTAGE;
    }

    /** Removes the crashes of a workspace once every chunk that could have caused them has been embedded. */
    void removeEmbeddedSuspects(List<EmbeddingTask> tasks) {
        if (crashesByWorkspace.isEmpty()) {
            return;
        }
        for (EmbeddingTask task : tasks) {
            Crashes crashes = crashesByWorkspace.get(task.getWorkspaceKey());
            if (crashes != null
                    && task.code != null
                    && crashes.suspectHashes.remove(task.chunk.getHash())
                    && crashes.suspectHashes.isEmpty()) {
                crashesByWorkspace.remove(task.getWorkspaceKey());
            }
        }
    }

    void removeExpiredCrashes(long nowMillis) {
        SequencedCollection<Crashes> crashes = crashesByWorkspace.sequencedValues();
        while (!crashes.isEmpty() && nowMillis - crashes.getFirst().recoveryMillis >= REJECTED_RETRY_DELAY_MILLIS) {
            crashes.removeFirst();
        }
    }

    /** While this is true, the workspace should have one suspect call at a time, and none for a rejected chunk. */
    boolean hasRecentCrash(ByteString workspaceKey) {
        return crashesByWorkspace.containsKey(workspaceKey);
    }

    /** Returns true if {@code task} may just have crashed the server again, which no other call has shown yet. */
    boolean isOutcomeUnknown(EmbeddingTask task) {
        return hasRecentCrash(task.getWorkspaceKey()) && failedTasks.contains(task);
    }

    /** Returns the time before which no suspect task of the workspace should be sent. */
    long getResumeMillis(ByteString workspaceKey) {
        Crashes crashes = crashesByWorkspace.get(workspaceKey);
        if (crashes == null) {
            return Long.MIN_VALUE;
        }
        long seed = crashes.recoveryMillis + workspaceKey.asReadOnlyByteBuffer().getLong();
        return crashes.recoveryMillis
                + crashes.computeDelayMillis()
                + Math.floorMod(HashCommon.mix(seed), MAX_JITTER_MILLIS);
    }
}
