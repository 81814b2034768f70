package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Permits;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs of one node. A job holds about three objects in memory, so their number is limited. Increments have permits
 * of their own, so that they never wait for a base or a restore. Confined to the backup's loop.
 */
public final class JobRunner {
    private static final Duration RESPONSE_DELAY = Duration.ofSeconds(1);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_JOB_COUNT = 4096;

    private final BackupContext context;
    private final Map<Role, LongFunction<BackupReplica>> replicasByRole;
    private final Map<BackupJob, RunningJob> jobsByKey = new HashMap<>();

    /** The finished bases of the last requested sequence, by the key of their job. No manifest can be written before all have ended. */
    private final Map<BackupJob, ObjectChain> basesByKey = new HashMap<>();

    private final List<ErasureTarget> openReplays = new CopyOnWriteArrayList<>();
    private final Permits incrementPermits = new Permits(4);
    private final Permits basePermits = new Permits(2);
    private final Permits readPermits = new Permits(4);
    private final Throttle baseThrottle;

    private static final class RunningJob {
        final BackupJobStatus.Builder status = BackupJobStatus.newBuilder();
        CompletableFuture<BackupJobStatus> response = new CompletableFuture<>();

        @Nullable
        Throwable failure;

        boolean requestedRecently;
        final Tasks tasks;

        RunningJob(Tasks tasks) {
            this.tasks = tasks;
        }

        void sendResponse() {
            if (failure == null) {
                response.complete(status.build());
            } else {
                response.completeExceptionally(RpcException.fromFailure(failure));
            }
        }
    }

    /** Each function of {@code replicasByRole} returns the replica with a job's {@code target_id}, or throws. */
    public JobRunner(BackupContext context, Map<Role, LongFunction<BackupReplica>> replicasByRole) {
        this.context = context;
        this.replicasByRole = replicasByRole;
        baseThrottle = new Throttle(context.getClock(), context.getSettings().baseBytesPerSecond());
    }

    /** Thread-safe. */
    public List<ErasureTarget> listErasureTargets() {
        return List.copyOf(openReplays);
    }

    public Permits getReadPermits() {
        return readPermits;
    }

    /** Starts the job of {@code request} unless it is known, and responds when it ends or after a second. */
    public CompletableFuture<BackupJobStatus> pollJob(Tasks tasks, BackupJob request) {
        BackupJob key = createKey(request);
        RunningJob known = jobsByKey.get(key);
        RunningJob job = known != null ? known : startJob(tasks.createScope(), key);
        if (isBase(key) && job.status.getDone()) {
            // An equal request can be a new attempt.
            jobsByKey.remove(key);
        }
        job.sendResponse();
        job.requestedRecently = true;
        CompletableFuture<BackupJobStatus> response = new CompletableFuture<>();
        job.response = response;
        tasks.waitFor(job.status.getDone() ? Duration.ZERO : RESPONSE_DELAY).thenRun(job::sendResponse);
        return response;
    }

    private static boolean isBase(BackupJob request) {
        return request.hasExport() && !request.getExport().hasPrevious();
    }

    /** The key of a base has no job ID, so the next coordinator continues it unless a manifest has been written since. */
    private static BackupJob createKey(BackupJob request) {
        return isBase(request) ? request.toBuilder().clearJobId().build() : request;
    }

    /** {@code request} is a result of {@link #createKey}. */
    private RunningJob startJob(Tasks tasks, BackupJob request) {
        if (jobsByKey.size() >= MAX_JOB_COUNT) {
            throw new RpcException(RpcStatus.OVERLOADED, MAX_JOB_COUNT + " backup jobs are running already");
        }
        if (request.hasUnload()) {
            cancelLoads(request);
        }
        RunningJob job = new RunningJob(tasks);
        jobsByKey.put(request, job);
        Permits permits =
                !request.hasExport() ? readPermits : request.getExport().hasPrevious() ? incrementPermits : basePermits;
        permits.runWithPermit(
                        tasks,
                        () -> runJob(
                                        context.openBucket(BackupSettings.parseUrl(request.getUrl()), tasks),
                                        request,
                                        job.status)
                                .thenApply(_ -> true))
                .whenComplete((_, failure) -> {
                    job.status.setDone(true);
                    job.failure = failure;
                    if (!job.response.isDone()) {
                        jobsByKey.remove(request, job);
                    }
                    job.sendResponse();
                });
        tasks.repeatStep(() -> {
                    job.requestedRecently = false;
                    return tasks.waitFor(IDLE_TIMEOUT).thenApply(_ -> job.requestedRecently);
                })
                .thenRun(() -> {
                    jobsByKey.remove(request, job);
                    tasks.cancel();
                });
        return job;
    }

    /** The load of a cancelled restore would otherwise continue until its idle timeout. */
    private void cancelLoads(BackupJob unload) {
        jobsByKey.forEach((key, job) -> {
            ByteString workspaceKey = key.getLoad().getTargetWorkspaceKey();
            if (!workspaceKey.isEmpty()
                    && key.getTargetId() == unload.getTargetId()
                    && Keys.getPrefixRange(workspaceKey).equals(unload.getUnload())) {
                job.tasks.cancel();
            }
        });
    }

    private CompletableFuture<?> runJob(Bucket bucket, BackupJob request, BackupJobStatus.Builder status) {
        LongConsumer progress = byteCount -> status.setProcessedBytes(status.getProcessedBytes() + byteCount);
        return switch (request.getKindCase()) {
            case EXPORT ->
                exportChain(bucket, request, progress).thenAccept(chain -> chain.ifPresent(status::setChain));
            case LOAD -> ReadJobs.loadChain(bucket, request.getLoad(), getReplica(request), progress);
            case UNLOAD ->
                bucket.tasks().runWithTimeout(() -> getReplica(request).unloadRange(request.getUnload()));
            case CHECK ->
                ReadJobs.checkObjects(bucket, request.getCheck().getObjectsList())
                        .thenAccept(status::addAllProblems);
            case FIND_DELETIONS ->
                ReadJobs.findDeletions(bucket, request.getFindDeletions()).thenAccept(status::addAllWorkspaceKeys);
            case REPLAY_WORKSPACE ->
                new WorkspaceReplay(context.getNode(), bucket, request.getReplayWorkspace(), progress)
                        .replayWorkspace(openReplays)
                        .thenAccept(status::mergeFrom);
            case KIND_NOT_SET -> throw Tasks.createRejection("the job has no kind");
        };
    }

    private CompletableFuture<Optional<ObjectChain>> exportChain(
            Bucket bucket, BackupJob request, LongConsumer progress) {
        BackupReplica replica = getReplica(request);
        ChainExport export = new ChainExport(
                bucket,
                request.getExport(),
                this::reserveBaseUpload,
                progress,
                context.getNode().environment(),
                context.getSettings().interval());
        // Retention can delete the objects of a base that a later manifest has omitted.
        basesByKey
                .keySet()
                .removeIf(key ->
                        key.getExport().getSequence() != request.getExport().getSequence());
        if (!isBase(request)) {
            return export.exportReplica(replica);
        }
        ObjectChain finished = basesByKey.get(request);
        return (finished == null ? CompletableFuture.completedFuture(false) : export.isReusable(replica, finished))
                .thenCompose(reusable -> reusable
                        ? CompletableFuture.completedFuture(Optional.ofNullable(finished))
                        : export.exportReplica(replica))
                .thenApply(base -> {
                    base.ifPresent(chain -> basesByKey.put(request, chain));
                    return base;
                });
    }

    private BackupReplica getReplica(BackupJob request) {
        LongFunction<BackupReplica> replicas = replicasByRole.get(request.getRole());
        if (replicas == null) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "the node does not have the role " + ShardTables.formatRole(request.getRole()));
        }
        return replicas.apply(request.getTargetId());
    }

    /** A base yields to other work down to a quarter of its rate. */
    private Duration reserveBaseUpload(long byteCount) {
        Duration sharedDelay = context.getBackgroundBudget()
                .chargeStep(byteCount, context.getSettings().baseBytesPerSecond() / 4 + 1);
        return Collections.max(List.of(sharedDelay, baseThrottle.reserveUnits(byteCount)));
    }
}
