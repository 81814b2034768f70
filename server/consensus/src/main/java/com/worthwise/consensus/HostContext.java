package com.worthwise.consensus;

import com.worthwise.consensus.wal.WriteAheadLog;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.disk.ScrubPass;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the replicas of a node share. Thread-safe. */
final class HostContext {
    final NodeEnvironment environment;
    final WriteAheadLog wal;
    final NodeEpochs epochs;
    final SealFile seal;
    final ConsensusMetrics metrics;
    final ConcurrentNavigableMap<Long, LocalReplica<?>> replicasByGroupId = new ConcurrentSkipListMap<>();
    final AtomicLong retainedBytes;
    final long maxRetainedBytes;
    final long leaderTimeoutMillis;
    final Throttle copyThrottle;
    final Throttle recoveryThrottle;
    final Throttle scrubThrottle;

    HostContext(
            NodeEnvironment environment,
            WriteAheadLog wal,
            NodeEpochs epochs,
            SealFile seal,
            ConsensusMetrics metrics,
            AtomicLong retainedBytes) {
        this.environment = environment;
        this.wal = wal;
        this.epochs = epochs;
        this.seal = seal;
        this.metrics = metrics;
        this.retainedBytes = retainedBytes;
        this.maxRetainedBytes = environment.getSettings().get(ConsensusSettings.MAX_RETAINED_BYTES);
        this.leaderTimeoutMillis =
                environment.getSettings().get(ConsensusSettings.LEADER_TIMEOUT).toMillis();
        this.copyThrottle = ClusterSettings.createCopyThrottle(environment);
        this.recoveryThrottle = ClusterSettings.createRecoveryThrottle(environment);
        this.scrubThrottle = new Throttle(environment.getClock(), ScrubPass.BYTES_PER_SECOND);
    }

    long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
