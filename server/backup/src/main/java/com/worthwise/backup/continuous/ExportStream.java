package com.worthwise.backup.continuous;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The exports of one partition or vector shard. At most one increment and one base run at a time. Increments continue the
 * old chain while a base is written, and the next increment after its end, which includes its catch-up, continues the new one.
 */
final class ExportStream {
    /** A chain gets a new base this many times in each retention period, which bounds how long removed content stays. */
    private static final int BASES_PER_RETENTION = 4;

    /** A chain also gets a new base when its increments exceed the base by this much, which bounds the time of a restore. */
    private static final long MAX_EXCESS_INCREMENT_BYTES = 256 << 20;

    private static final Set<RpcStatus> RESTART_STATUSES =
            Set.of(RpcStatus.UNREACHABLE, RpcStatus.CONNECTION_LOST, RpcStatus.UNAVAILABLE);

    private final BackupContext context;
    private final Bucket bucket;
    private final Role role;
    private final ChainTable table;
    private final ExportSource sourceSelector = new ExportSource();
    private final LastFailure incrementFailure = new LastFailure();
    private final LastFailure baseFailure = new LastFailure();

    /** The sequence of the objects that no manifest has yet, or {@link Long#MAX_VALUE} if there are none. */
    private long incrementSequence = Long.MAX_VALUE;

    private long baseSequence = Long.MAX_VALUE;
    private @Nullable ObjectChain finishedBase;
    private boolean closed;
    private boolean lastBaseFailed;
    private boolean lastIncrementFailed;

    /** Why an export failed, until its retry has ended or has uploaded more. That can take minutes. */
    private static final class LastFailure {
        String description = "";
        long uploadedBytes;
        long retryBytes;

        void recordProgress(long byteCount) {
            retryBytes = byteCount;
            description = byteCount > uploadedBytes ? "" : description;
        }

        void recordEnd(String newDescription) {
            description = newDescription;
            uploadedBytes = retryBytes;
            retryBytes = 0;
        }
    }

    /**
     * @param sequence that of the newest manifest at the start of the round
     * @param damageMillis a chain whose base is older can have a missing or damaged object
     * @param appliedVersion that of the partition after the start of the round
     */
    record Round(
            long number, long sequence, long startMillis, long timelineId, long damageMillis, long appliedVersion) {
        /** Returns true if each round from {@code earlier} on has written a manifest, or none could yet. */
        boolean followsManifestsSince(Round earlier) {
            return sequence == 0 || sequence - earlier.sequence >= number - earlier.number;
        }

        boolean mayBeDamaged(ObjectChain chain) {
            // A base with a future time is from before a step of the clock.
            return chain.getBaseMillis() < damageMillis || (damageMillis > 0 && chain.getBaseMillis() > startMillis);
        }
    }

    ExportStream(BackupContext context, Bucket bucket, Role role, ChainTable table) {
        this.context = context;
        this.bucket = bucket;
        this.role = role;
        this.table = table;
    }

    long getMinPendingSequence() {
        return Math.min(incrementSequence, baseSequence);
    }

    /** Prevents further increments, unless one is running. Returns true if it did. */
    boolean tryClose() {
        closed = incrementSequence == Long.MAX_VALUE;
        return closed;
    }

    /** Returns why the last increment or base failed, or an empty string. */
    String getFailure() {
        return (incrementFailure.description.isEmpty() ? baseFailure : incrementFailure).description;
    }

    /**
     * Starts the exports that are due. The result completes when this round has nothing more to wait for, and never fails.
     *
     * @param sources each has the {@code target_id} of a job as its replica ID
     */
    CompletableFuture<Boolean> exportChanges(Round round, ByteString startKey, List<Replica> sources) {
        Replica source = sourceSelector.selectSource(round, sources);
        ObjectChain current = table.findChain(startKey);
        if (current == null) {
            return exportBase(round, source, false).thenCompose(_ -> exportIncrement(round, startKey, source));
        }
        if (needsBase(round, current)) {
            exportBase(round, source, true);
        }
        return exportIncrement(round, startKey, source);
    }

    private boolean needsBase(Round round, ObjectChain chain) {
        return round.mayBeDamaged(chain)
                || Math.abs(round.startMillis() - chain.getBaseMillis())
                        >= context.getSettings().retention().toMillis() / BASES_PER_RETENTION
                || chain.getTotalBytes() > 2 * chain.getBaseBytes() + MAX_EXCESS_INCREMENT_BYTES;
    }

    private CompletableFuture<Boolean> exportBase(Round round, Replica source, boolean replacesChain) {
        if (baseSequence != Long.MAX_VALUE) {
            return CompletableFuture.completedFuture(true);
        }
        baseSequence = round.sequence();
        return runExport(round, source, BackupJob.Export.newBuilder().setSequence(baseSequence), baseFailure)
                .handle((status, failure) -> {
                    if (failure == null) {
                        finishedBase = status.getChain().toBuilder()
                                .setBaseMillis(round.startMillis())
                                .build();
                    } else {
                        baseSequence = Long.MAX_VALUE;
                    }
                    // A single failure beside a working chain is only retried.
                    baseFailure.recordEnd(lastBaseFailed || !replacesChain ? describeFailure(source, failure) : "");
                    lastBaseFailed = failure != null;
                    return true;
                });
    }

    private CompletableFuture<Boolean> exportIncrement(Round round, ByteString startKey, Replica source) {
        boolean usesNewBase = finishedBase != null;
        ObjectChain previous = usesNewBase ? finishedBase : table.findChain(startKey);
        if (previous == null || closed || incrementSequence != Long.MAX_VALUE) {
            return CompletableFuture.completedFuture(true);
        }
        incrementSequence = round.sequence();
        long revision = table.getRevision();
        return runExport(
                        round,
                        source,
                        BackupJob.Export.newBuilder()
                                .setSequence(incrementSequence)
                                .setPrevious(previous),
                        incrementFailure)
                .handle((status, failure) -> {
                    incrementSequence = Long.MAX_VALUE;
                    // A source can be restarting, and the next round reads another replica.
                    boolean mayBeRestart = failure != null
                            && !lastIncrementFailed
                            && RESTART_STATUSES.contains(
                                    RpcException.fromFailure(failure).getStatus());
                    incrementFailure.recordEnd(mayBeRestart ? "" : describeFailure(source, failure));
                    lastIncrementFailed = failure != null;
                    if (failure != null) {
                        return true;
                    }
                    Round completeRound = status.hasChain()
                            ? sourceSelector.findCompleteRound(
                                    round, status.getChain().getVersion())
                            : null;
                    boolean stored = status.hasChain()
                            && table.putChain(
                                    status.getChain().toBuilder()
                                            .setTimelineId(round.timelineId())
                                            .setBaseMillis(previous.getBaseMillis())
                                            .setCompleteMillis(
                                                    completeRound != null
                                                            ? completeRound.startMillis()
                                                            : Math.max(
                                                                    previous.getCompleteMillis(),
                                                                    previous.getBaseMillis()))
                                            .build(),
                                    // A flush waits for the chain that replaces it.
                                    completeRound == null || round.mayBeDamaged(previous) ? 0 : completeRound.number(),
                                    revision);
                    if (usesNewBase && (stored || !status.hasChain())) {
                        finishedBase = null;
                        baseSequence = Long.MAX_VALUE;
                    }
                    if (!status.hasChain()) {
                        exportBase(round, source, false);
                    } else if (stored && baseSequence == Long.MAX_VALUE && !needsBase(round, previous)) {
                        // No retry will replace the failure of a base that is no longer needed.
                        baseFailure.recordEnd("");
                    }
                    return true;
                });
    }

    private CompletableFuture<BackupJobStatus> runExport(
            Round round, Replica source, BackupJob.Export.Builder export, LastFailure lastFailure) {
        return context.runJob(
                        bucket,
                        source.getAddress(),
                        BackupJob.newBuilder()
                                .setRole(role)
                                .setTargetId(source.getReplicaId())
                                .setExport(export),
                        lastFailure::recordProgress)
                .thenCompose(status ->
                        requireVisible(status.getChain(), export.getPrevious()).thenApply(_ -> status))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        sourceSelector.recordFailure(round, source);
                    }
                });
    }

    /** At another node, the URL can name another directory or server. So no manifest has an object that this node has not seen. */
    private CompletableFuture<Boolean> requireVisible(ObjectChain chain, ObjectChain previous) {
        return Chains.requireObjects(
                        bucket,
                        chain.getObjectsList(),
                        object -> !previous.getObjectsList().contains(object))
                .exceptionally(failure -> {
                    throw Tasks.isRejection(failure)
                            ? Tasks.createRejection("after its upload, " + Tasks.describeFailure(failure)
                                    + " at the controller's leader. Check the mount or the S3 endpoint of both nodes")
                            : RpcException.fromFailure(failure);
                });
    }

    /** A change of the leader is no failure, because the next round asks the new one. */
    private String describeFailure(Replica source, @Nullable Throwable failure) {
        return failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.NOT_LEADER
                ? ""
                : "the export of " + (role == Role.LOG ? "partition " : "vector replica ") + source.getReplicaId()
                        + " at " + source.getAddress() + " failed: " + Tasks.describeFailure(failure);
    }
}
