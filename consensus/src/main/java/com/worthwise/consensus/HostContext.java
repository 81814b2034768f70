package com.worthwise.consensus;

import com.worthwise.consensus.wal.WriteAheadLog;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the replicas of a node share. Thread-safe. */
final class HostContext {
    final NodeEnvironment environment;
    final WriteAheadLog wal;
    final ConsensusMetrics metrics;
    final ConcurrentNavigableMap<Long, LocalReplica<?>> replicasByGroupId = new ConcurrentSkipListMap<>();
    final AtomicLong retainedBytes;
    final long maxRetainedBytes;
    final long leaderTimeoutMillis;
    private final long copyBytesPerSecond;
    private long nextCopyNanos;

    HostContext(NodeEnvironment environment, WriteAheadLog wal, ConsensusMetrics metrics, AtomicLong retainedBytes) {
        this.environment = environment;
        this.wal = wal;
        this.metrics = metrics;
        this.retainedBytes = retainedBytes;
        this.maxRetainedBytes = environment.getSettings().get(ConsensusSettings.MAX_RETAINED_BYTES);
        this.leaderTimeoutMillis =
                environment.getSettings().get(ConsensusSettings.LEADER_TIMEOUT).toMillis();
        this.copyBytesPerSecond = Math.max(1, environment.getSettings().get(ClusterSettings.COPY_BYTES_PER_SECOND));
        this.nextCopyNanos = environment.getClock().getMonotonicNanos();
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    /** Charges a page to the node's copy rate, and returns how long to wait before asking for the next. */
    synchronized Duration chargeCopiedBytes(int pageBytes) {
        long nowNanos = environment.getClock().getMonotonicNanos();
        nextCopyNanos = Math.max(nextCopyNanos, nowNanos) + pageBytes * 1_000_000_000L / copyBytesPerSecond;
        return Duration.ofNanos(nextCopyNanos - nowNanos);
    }
}
