package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.state.VersionMapLoader;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.log.versionmap.WorkspaceBudget;
import com.worthwise.log.write.LogClock;
import com.worthwise.log.write.WriteContext;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Overwrites;
import com.worthwise.protocol.backup.BackupJournals;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.routing.health.ProblemKind;
import com.worthwise.routing.tenant.WorkspaceMeter;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.memory.OffHeapBudget;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** What the partition replicas of one node share. Thread-safe. */
final class LogContext {
    private static final int MAX_QUEUED_COMPACTION_COUNT = 256;
    private static final long VERSION_MAP_LOAD_BYTES_PER_SECOND = 64 << 20;

    private final NodeEnvironment environment;
    private final WorkspaceMeter meter;
    private final BackupJournals backupJournals;
    private final LogMetrics metrics;
    private final WriteContext writeContext;
    private final LeaderWarmUp leaderWarmUp;
    private final Executor backlogExecutor;
    private final long feedCacheBytes;
    private final WorkspaceBudget workspaceBudget;
    private final Throttle versionMapThrottle;
    private final Set<PartitionReplica> openReplicas = ConcurrentHashMap.newKeySet();
    private final Map<Long, LogClock> childClocksByPartition = new ConcurrentHashMap<>();
    private final Map<Long, KeyRange> recoveredRangesByPartition = new ConcurrentHashMap<>();
    private final Queue<Runnable> compactions = new ArrayBlockingQueue<>(MAX_QUEUED_COMPACTION_COUNT);
    private final AtomicInteger unfinishedCompactionCount = new AtomicInteger();
    private volatile List<String> declaredLostAddresses = List.of();

    LogContext(NodeEnvironment environment, WorkspaceMeter meter, BackupJournals backupJournals) {
        this.backupJournals = backupJournals;
        this.meter = meter;
        this.environment = environment;
        backlogExecutor = environment.createWorkerPool(0.375);
        leaderWarmUp = new LeaderWarmUp(backlogExecutor, environment.getClock());
        workspaceBudget = new WorkspaceBudget(environment.getMemoryPlan().getBytes(OffHeapBudget.VERSION_MAP));
        versionMapThrottle = new Throttle(environment.getClock(), VERSION_MAP_LOAD_BYTES_PER_SECOND);
        Settings settings = environment.getSettings();
        feedCacheBytes = settings.get(LogSettings.FEED_CACHE_BYTES);
        metrics = new LogMetrics(
                environment.getMeterRegistry(),
                () -> openReplicas.stream()
                        .mapToLong(PartitionReplica::getBacklogChunkCount)
                        .sum(),
                () -> openReplicas.stream()
                        .mapToLong(PartitionReplica::getVersionMapBytes)
                        .sum());
        writeContext = new WriteContext(
                environment.getClock(),
                environment::getCpuUtilization,
                environment.getBackgroundBudget(),
                environment.getWorkerExecutor(),
                () -> environment.getDisk().getClusterVersion().isActive(Overwrites.CLUSTER_VERSION)
                        ? RuleSet.CURRENT
                        : RuleSet.CLUSTER_VERSION_4,
                LogSettings.readWriteLimits(settings),
                new WriteMemory(environment.getMemoryPlan().getBytes(HeapBudget.LOG_WRITES)),
                settings.get(LogSettings.MIN_FREE_DISK_BYTES),
                metrics);
    }

    WorkspaceMeter getMeter() {
        return meter;
    }

    BackupJournals getBackupJournals() {
        return backupJournals;
    }

    NodeEnvironment getEnvironment() {
        return environment;
    }

    void setDeclaredLostAddresses(List<String> addresses) {
        declaredLostAddresses = addresses;
    }

    /** Returns true if the controller's last response lists {@code address} as gone for good. */
    boolean isDeclaredLost(String address) {
        return declaredLostAddresses.contains(address);
    }

    LogMetrics getMetrics() {
        return metrics;
    }

    WriteContext getWriteContext() {
        return writeContext;
    }

    /** Returns the pool for feed reads from disk, which must not take the threads of version checks. */
    Executor getBacklogExecutor() {
        return backlogExecutor;
    }

    LeaderWarmUp getLeaderWarmUp() {
        return leaderWarmUp;
    }

    void addReplica(PartitionReplica replica) {
        openReplicas.add(replica);
    }

    void removeReplica(PartitionReplica replica) {
        openReplicas.remove(replica);
    }

    boolean hasLateFollower() {
        return openReplicas.stream().anyMatch(PartitionReplica::hasLateFollower);
    }

    Optional<NodeProblem> findLostDocuments() {
        return openReplicas.stream()
                .filter(PartitionReplica::hasLostDocuments)
                .map(replica -> replica.getGroup().getGroupId())
                .min(Long::compare)
                .map(partitionId -> ProblemKind.DOCUMENTS_DAMAGED.createNodeProblem("log partition " + partitionId
                        + " has documents without an intact copy, which `worthwise export` names"));
    }

    long getFeedCacheBytesPerReplica() {
        return feedCacheBytes / Math.max(1, openReplicas.size());
    }

    VersionMap createVersionMap() {
        return new VersionMap(workspaceBudget);
    }

    /** Returns the delay before a replica may read the next rows for its version map. */
    Duration reserveVersionMapStep() {
        return versionMapThrottle.chargeUnits(
                VersionMapLoader.STEP_BYTES, environment.getClock().getMonotonicNanos());
    }

    /** Records the range that a partition had once its local replica had recovered. It outlasts that replica. */
    void addRecoveredRange(long partitionId, KeyRange range) {
        recoveredRangesByPartition.putIfAbsent(partitionId, range);
    }

    /** Returns true if the partition that starts at {@code startKey} was split off from a recovered range. */
    boolean isSplitSinceRecovery(ByteString startKey) {
        return recoveredRangesByPartition.values().stream()
                .anyMatch(range -> KeyRanges.containsKey(range, startKey)
                        && !range.getStartKey().equals(startKey));
    }

    /** Keeps {@code clock} for the replica that a split is about to open. */
    void putChildClock(long partitionId, LogClock clock) {
        childClocksByPartition.put(partitionId, clock);
    }

    /** Returns the clock that the partition's parent left, or a new one. */
    LogClock takeClock(long partitionId) {
        LogClock inherited = childClocksByPartition.remove(partitionId);
        return inherited != null
                ? inherited
                : new LogClock(
                        environment.getClock(), environment.getSettings().get(ConsensusSettings.FOLLOWER_LINGER));
    }

    /**
     * Runs compactions one at a time, so that they leave background threads for flushes. One that finds the queue full
     * is dropped, and the regular compactions release its space later.
     */
    void submitCompaction(Runnable compaction) {
        if (compactions.offer(compaction) && unfinishedCompactionCount.getAndIncrement() == 0) {
            environment.getBackgroundExecutor().execute(() -> {
                do {
                    compactions.remove().run();
                } while (unfinishedCompactionCount.decrementAndGet() > 0);
            });
        }
    }
}
