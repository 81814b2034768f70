package com.worthwise.backup.job;

import com.google.protobuf.MessageLite;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.Counter;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What the backup's classes on one node share. Confined to the backup's loop. */
public final class BackupContext {
    private static final Duration JOB_POLL_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_UNANSWERED_POLL_COUNT = 3;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_CACHED_STORE_COUNT = 8;

    /** Exports mostly wait for the disk, and the permits of {@link JobRunner} limit their number. */
    private static final double WORKER_CORE_SHARE = 1;

    private final NodeContext node;
    private final BackupSettings settings;
    private final BackupModels models;
    private final BackupPeers peers;
    private final Function<URI, ObjectStore> storeFactory;
    private final Map<URI, ObjectStore> storesByUrl = new HashMap<>();
    private final Counter uploadedBytes;
    private @Nullable Executor executor;

    public BackupContext(NodeContext node, BackupModels models, Function<URI, ObjectStore> storeFactory) {
        this.node = node;
        this.models = models;
        this.storeFactory = storeFactory;
        settings = BackupSettings.readSettings(node.environment().getSettings());
        peers = new BackupPeers(node.environment(), settings.url());
        uploadedBytes = Counter.builder("worthwise.backup.uploaded")
                .baseUnit("bytes")
                .description("Bytes that this node has written to the backup")
                .register(node.environment().getMeterRegistry());
    }

    public NodeContext getNode() {
        return node;
    }

    public BackupSettings getSettings() {
        return settings;
    }

    public BackupModels getModels() {
        return models;
    }

    public BackupPeers getPeers() {
        return peers;
    }

    public BackgroundBudget getBackgroundBudget() {
        return node.environment().getBackgroundBudget();
    }

    public Clock getClock() {
        return node.environment().getClock();
    }

    public Bucket openBucket(URI url, Tasks tasks) {
        if (executor == null) {
            executor = node.environment().createWorkerPool(WORKER_CORE_SHARE);
        }
        if (storesByUrl.size() > MAX_CACHED_STORE_COUNT) {
            storesByUrl.clear();
        }
        return new Bucket(url, storesByUrl.computeIfAbsent(url, storeFactory), tasks, executor, uploadedBytes);
    }

    /** Opens {@code url} with threads and connections of its own, so that its small requests never wait behind data. */
    public Bucket openSeparateBucket(URI url, Tasks tasks) {
        return new Bucket(url, storeFactory.apply(url), tasks, Runnable::run, uploadedBytes);
    }

    /** Calls the controller's leader on this node. It fails as NOT_LEADER once the node is deposed. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLocalController(
            Tasks tasks, RpcMethod<Q, R> method, Q request) {
        return tasks.runStep(() -> node.environment()
                .getTransport()
                .call(node.environment().getAddress(), method, request, LEADER_TIMEOUT));
    }

    /** Makes an idempotent call to the leader of {@code group}. */
    public static <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
            Tasks tasks, ReplicaGroupClient group, RpcMethod<Q, R> method, Q request) {
        return tasks.runStep(() -> group.callLeader(method, request, ATTEMPT_TIMEOUT, LEADER_TIMEOUT));
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callController(
            Tasks tasks, RpcMethod<Q, R> method, Q request) {
        return callLeader(tasks, node.controllerLink().getController(), method, request);
    }

    /** Runs {@code job} on the node at {@code address}. {@code progress} gets the bytes that it has processed so far. */
    public CompletableFuture<BackupJobStatus> runJob(
            Bucket bucket, String address, BackupJob.Builder job, LongConsumer progress) {
        if (address.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcStatus.NOT_LEADER, "the address of the partition's leader is not known yet"));
        }
        Tasks tasks = bucket.tasks();
        BackupJob request =
                job.setJobId(tasks.generateId()).setUrl(bucket.url().toString()).build();
        BackupJobStatus.Builder result = BackupJobStatus.newBuilder();
        return tasks.repeatStep(() -> pollJob(tasks, address, request, MAX_UNANSWERED_POLL_COUNT)
                        .thenApply(status -> {
                            progress.accept(status.getProcessedBytes());
                            return !result.clear().mergeFrom(status).getDone();
                        }))
                .thenApply(_ -> result.build());
    }

    private CompletableFuture<BackupJobStatus> pollJob(
            Tasks tasks, String address, BackupJob request, int attemptCount) {
        return tasks.<BackupJobStatus>runStep(() -> node.environment()
                        .getTransport()
                        .call(address, BackupMethods.RUN_JOB, request, JOB_POLL_TIMEOUT))
                .exceptionallyCompose(failure ->
                        attemptCount > 1 && RpcException.fromFailure(failure).getStatus() == RpcStatus.TIMEOUT
                                ? pollJob(tasks, address, request, attemptCount - 1)
                                : CompletableFuture.failedFuture(failure));
    }
}
