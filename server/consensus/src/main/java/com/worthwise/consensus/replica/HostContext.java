package com.worthwise.consensus.replica;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.wal.WriteAheadLog;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.disk.ScrubPass;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.BatchScale;
import com.worthwise.transfer.FileTransfers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** What the replicas of a node share. Thread-safe. */
public final class HostContext {
    public volatile RecoveryAuthority recoveryAuthority = RecoveryAuthority.NONE;
    public volatile Function<ByteString, PartitionLocation> descriptionParser =
            _ -> PartitionLocation.getDefaultInstance();

    public final NodeEnvironment environment;
    public final FileTransfers fileTransfers;
    public final WriteAheadLog wal;
    public final NodeEpochs epochs;
    public final SealFile seal;
    public final ControllerSealFile controllerSeal;
    /** Random and not 0. */
    public final long processId;

    public final DiskTrust diskTrust;
    public final SplitChildRegistry splitChildRegistry = new SplitChildRegistry();
    public final ConsensusMetrics metrics;
    public final IntSupplier replicaCount;
    public final AtomicLong retainedBytes;
    public final long maxRetainedBytes;
    public final long leaderTimeoutMillis;
    private final long followerLingerMillis;
    public final Outbox outbox;
    public final Throttle copyThrottle;
    public final Throttle recoveryThrottle;
    public final Throttle scrubThrottle;
    public volatile BooleanSupplier impairmentSource = () -> false;
    public volatile SoleVoterGuard soleVoterGuard = () -> "";

    /** Replaces this node's replica of the controller, if any, by an empty one, and runs a forced recovery there. */
    public volatile Function<RecoveryStep, CompletableFuture<?>> controllerFounder =
            _ -> CompletableFuture.failedFuture(new RpcException(RpcStatus.UNAVAILABLE, "the node is starting"));

    public HostContext(
            NodeEnvironment environment,
            FileTransfers fileTransfers,
            WriteAheadLog wal,
            NodeEpochs epochs,
            SealFile seal,
            ConsensusMetrics metrics,
            AtomicLong retainedBytes,
            IntSupplier replicaCount) {
        this.replicaCount = replicaCount;
        this.environment = environment;
        this.fileTransfers = fileTransfers;
        this.wal = wal;
        this.epochs = epochs;
        this.seal = seal;
        this.controllerSeal = new ControllerSealFile(environment.getDisk());
        this.processId = environment.createRandom().nextLong() | 1;
        this.diskTrust =
                new DiskTrust(environment.getClock(), environment.getSettings().get(ConsensusSettings.TRUST_DISKS));
        this.metrics = metrics;
        this.retainedBytes = retainedBytes;
        this.maxRetainedBytes = environment.getSettings().get(ConsensusSettings.MAX_RETAINED_BYTES);
        this.leaderTimeoutMillis =
                environment.getSettings().get(ConsensusSettings.LEADER_TIMEOUT).toMillis();
        this.followerLingerMillis =
                environment.getSettings().get(ConsensusSettings.FOLLOWER_LINGER).toMillis();
        this.outbox = new Outbox(environment);
        this.copyThrottle = ClusterSettings.createCopyThrottle(environment);
        this.recoveryThrottle = ClusterSettings.createRecoveryThrottle(environment);
        this.scrubThrottle = new Throttle(environment.getClock(), ScrubPass.BYTES_PER_SECOND);
    }

    /** Returns true if this node's disk or links keep it from serving as a leader. */
    public boolean isImpaired() {
        return impairmentSource.getAsBoolean();
    }

    /** Returns the factor, at least 1, by which the intervals of replication follow those of the gateways' rounds. */
    public int computeIntervalFactor() {
        return Math.max(1, BatchScale.computeFactor(environment.getCpuUtilization()));
    }

    public long computeFollowerLingerMillis() {
        return computeIntervalFactor() * followerLingerMillis;
    }

    public long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
