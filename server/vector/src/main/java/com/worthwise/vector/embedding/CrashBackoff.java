package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.pending.FailureHistory;
import com.worthwise.vector.pending.RetryQueue;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Delays the chunks of a workspace whose calls are repeatedly followed by an outage. With a backoff for each chunk alone, a page
 * of many such chunks would keep the server down. The lock of the {@link EmbeddingScheduler} guards it.
 */
final class CrashBackoff {
    /** A server that fails calls at random seldom fails all of them for this long. */
    private static final long MIN_OUTAGE_MILLIS = 1000;

    private static final long EXPIRY_MILLIS = RetryQueue.BACKOFF.maxDelay().toMillis();
    private static final long MAX_DELAY_MILLIS = EXPIRY_MILLIS / 2;
    private static final int MAX_DELAY_SHIFT = 4;

    /** All nodes see the same recovery. Without jitter, one's harmless chunks would be sent together with another's harmful ones. */
    private static final int MAX_JITTER_MILLIS = 2500;

    /** During an outage, delayed chunks stay delayed for at most this time, after which they may test the server. */
    private static final long MAX_OUTAGE_DELAY_MILLIS = 60_000;

    /** From this many crashes of a workspace on, they are no coincidence. */
    private static final int CONFIRMED_CRASH_COUNT = 3;

    private static final int CONFIRMED_SOLO_CRASH_COUNT = 2;

    private final Map<ByteString, Crashes> crashesByWorkspace = new HashMap<>();

    /** The suspect calls of single workspaces that began while the server worked, and have failed since the last success. */
    private final List<EmbedderCall> failedCalls = new ArrayList<>();

    private long lastFailureMillis = Long.MIN_VALUE;
    private boolean outageObserved;

    /** The outages that followed calls of one workspace. */
    private static final class Crashes {
        /** The chunks of those calls that have not been embedded since. */
        final Map<ChunkHash, ByteString> documentKeysByChunk = new HashMap<>();

        int count;
        long lastCrashMillis;
        long resumeMillis;

        /** True if several documents have crashed the server, so that new ones may do so too. */
        boolean coversWorkspace;
    }

    void recordFailure(EmbedderCall call, long nowMillis) {
        if (!outageObserved) {
            failedCalls.add(call);
            lastFailureMillis = nowMillis;
        }
    }

    /** Records that a server test has failed. */
    void recordOutage() {
        outageObserved = true;
    }

    /** An {@code overdue} response counts as an outage, because a server may hold requests while it restarts its worker. Returns true if an outage has ended. */
    boolean recordSuccess(EmbedderCall call, boolean overdue, long nowMillis) {
        boolean outageEnded = false;
        // The server may have accepted an earlier call before it crashed.
        if (call.startMillis >= lastFailureMillis) {
            if ((outageObserved || overdue) && lastFailureMillis <= nowMillis - MIN_OUTAGE_MILLIS) {
                attributeOutage(nowMillis);
                outageEnded = true;
            }
            failedCalls.clear();
            outageObserved = false;
        }
        if (!crashesByWorkspace.isEmpty()) {
            for (EmbeddingTask task : call.tasks) {
                Crashes crashes = crashesByWorkspace.get(task.getWorkspaceKey());
                if (crashes != null && task.outcome != null) {
                    crashes.documentKeysByChunk.remove(task.chunk.getHash());
                }
            }
            crashesByWorkspace
                    .values()
                    .removeIf(crashes -> crashes.documentKeysByChunk.isEmpty() || hasExpired(crashes, nowMillis));
        }
        return outageEnded;
    }

    /** Returns true if {@code task} is of a document or workspace that has recently crashed the server. */
    boolean coversTask(EmbeddingTask task) {
        return findCrashes(task) != null;
    }

    boolean hasRecentCrash(ByteString workspaceKey, long nowMillis) {
        Crashes crashes = crashesByWorkspace.get(workspaceKey);
        return crashes != null && !hasExpired(crashes, nowMillis);
    }

    /** Returns the time before which {@code task} must not be sent. It can be later once that time has come. */
    long getResumeMillis(EmbeddingTask task, long nowMillis) {
        Crashes crashes = findCrashes(task);
        if (crashes == null || task.crashesServer()) {
            return Long.MIN_VALUE;
        }
        boolean recoveryAwaited = !failedCalls.isEmpty() && nowMillis - lastFailureMillis < MAX_OUTAGE_DELAY_MILLIS;
        return recoveryAwaited ? Math.max(crashes.resumeMillis, nowMillis + 1) : crashes.resumeMillis;
    }

    private @Nullable Crashes findCrashes(EmbeddingTask task) {
        Crashes crashes = crashesByWorkspace.isEmpty() ? null : crashesByWorkspace.get(task.getWorkspaceKey());
        return crashes != null
                        && (crashes.coversWorkspace || crashes.documentKeysByChunk.containsValue(task.getDocumentKey()))
                ? crashes
                : null;
    }

    private void attributeOutage(long nowMillis) {
        Set<EmbeddingTask> soloTasks = new LinkedHashSet<>();
        for (EmbedderCall call : failedCalls) {
            EmbeddingTask first = call.tasks.getFirst();
            Crashes crashes = crashesByWorkspace.computeIfAbsent(first.getWorkspaceKey(), _ -> new Crashes());
            if (crashes.count == 0 || crashes.lastCrashMillis < nowMillis) {
                crashes.count++;
                crashes.lastCrashMillis = nowMillis;
                // One outage can be a coincidence, so only later delays depend on the time that a restart takes.
                long scaledMillis = (nowMillis - lastFailureMillis) << Math.min(crashes.count - 1, MAX_DELAY_SHIFT);
                crashes.resumeMillis = nowMillis
                        + (crashes.count == 1 ? 0 : Math.min(scaledMillis, MAX_DELAY_MILLIS))
                        + Math.floorMod(
                                HashCommon.mix(nowMillis + first.chunk.getHash().low()), MAX_JITTER_MILLIS);
            }
            for (EmbeddingTask task : call.tasks) {
                crashes.documentKeysByChunk.put(task.chunk.getHash(), task.getDocumentKey());
                // Halving the batch would cost a crash for each step.
                task.getOrCreateHistory(nowMillis).maxBatchSize = 1;
            }
            boolean confirmed = crashes.count >= CONFIRMED_CRASH_COUNT;
            crashes.coversWorkspace = confirmed
                    && Set.copyOf(crashes.documentKeysByChunk.values()).size() > 1;
            if (call.tasks.size() == 1 && soloTasks.add(first)) {
                FailureHistory history = first.getOrCreateHistory(nowMillis);
                history.crashCount++;
                history.crashesServer = confirmed && history.crashCount >= CONFIRMED_SOLO_CRASH_COUNT;
            }
        }
    }

    private static boolean hasExpired(Crashes crashes, long nowMillis) {
        return nowMillis - crashes.lastCrashMillis >= EXPIRY_MILLIS;
    }
}
