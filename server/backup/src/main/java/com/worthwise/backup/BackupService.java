package com.worthwise.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.job.BackupModels;
import com.worthwise.backup.job.BackupPeers;
import com.worthwise.backup.job.JobRunner;
import com.worthwise.backup.job.VectorRebuild;
import com.worthwise.backup.operation.BackupOperations;
import com.worthwise.backup.operation.SurvivorComparison;
import com.worthwise.backup.task.Tasks;
import com.worthwise.backup.witness.WitnessMonitor;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcHandler;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.Gauge;
import java.net.URI;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The backup's part of a node. It runs jobs, and coordinates while the node leads the controller. Thread-safe. */
public final class BackupService implements RoleService, ControllerLink.Participant {
    private final Map<Role, LongFunction<BackupReplica>> replicasByRole = new EnumMap<>(Role.class);
    private final NodeContext node;
    private final BackupContext context;
    private final JobRunner jobs;
    private final EventLoop loop;
    private final boolean reportsToLeader;
    private @Nullable Tasks tasks;
    private volatile @Nullable BackupOperations operations;
    private volatile @Nullable WitnessMonitor witness;

    /** The controller's membership in the last heartbeat response, or empty if a heartbeat has failed since. */
    private volatile Optional<GroupMembership> controllerMembership = Optional.empty();

    /** The controller's leader at the last heartbeat that was answered. */
    private volatile String leaderAddress = "";

    /**
     * @param models describes the node's embedder settings
     * @param isSameModel compares the reference vectors of two records of one embedder
     * @param storeFactory opens a URL without any I/O
     */
    public BackupService(
            NodeContext node,
            List<ModelRecord> models,
            BiPredicate<ModelRecord, ModelRecord> isSameModel,
            Function<URI, ObjectStore> storeFactory) {
        this.node = node;
        context = new BackupContext(node, new BackupModels(node, models, isSameModel), storeFactory);
        jobs = new JobRunner(context, replicasByRole);
        loop = node.environment().createEventLoop("backup");
        reportsToLeader = context.getSettings().url().isPresent()
                && node.controllerLink().getNode().getRolesList().contains(Role.LOG);
    }

    /** Call it before {@link #start}. {@code replicas} takes a partition ID for the log, and a replica ID for vectors. */
    public void addRole(Role role, LongFunction<BackupReplica> replicas) {
        replicasByRole.put(role, replicas);
    }

    /**
     * Call it before {@link #start}. It completes with the controller's membership that the bucket has for this node's timeline.
     * That is the default instance if there is none, or if the bucket does not respond within 10 s.
     */
    public CompletableFuture<GroupMembership> startWitness() {
        List<Role> roles = node.controllerLink().getNode().getRolesList();
        Optional<URI> url = context.getSettings().url();
        if (url.isEmpty() || !(roles.contains(Role.LOG) || roles.contains(Role.GATEWAY))) {
            return CompletableFuture.completedFuture(GroupMembership.getDefaultInstance());
        }
        WitnessMonitor monitor = new WitnessMonitor(
                node.timeline(),
                context.openSeparateBucket(url.get(), getTasks()),
                context.getClock(),
                () -> controllerMembership.filter(_ -> operations != null && operations.ownsBackup()));
        witness = monitor;
        node.timeline().setWitnessRefusalSource(monitor::describeRefusal);
        loop.execute(monitor::start);
        // A recovery can begin before the other roles have started.
        SurvivorComparison comparison = new SurvivorComparison(context, url.get(), getTasks());
        registerHandler(BackupMethods.COMPARE_SURVIVOR, comparison::compareSurvivor);
        registerHandler(
                BackupMethods.ANNOUNCE_REPLACEMENT,
                replacement -> monitor.announceReplacement(replacement).thenApply(_ -> Empty.getDefaultInstance()));
        return monitor.fetchMembership();
    }

    /** Loads the vectors of {@code shard} from the cluster's own backup, if it has one, into a replica that is being rebuilt. */
    public CompletableFuture<Boolean> loadVectors(BackupReplica replica, ShardDescriptor shard) {
        return context.getSettings()
                .url()
                .map(url -> CompletableFuture.completedFuture(url)
                        .thenComposeAsync(
                                _ -> new VectorRebuild(
                                                context, context.openBucket(url, getTasks()), jobs.getReadPermits())
                                        .loadVectors(replica, shard),
                                loop))
                .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    @Override
    public void start() {
        registerHandler(BackupMethods.RUN_JOB, job -> jobs.pollJob(getTasks(), job));
        registerHandler(
                BackupMethods.GET_REPORT, _ -> CompletableFuture.completedFuture(createReport(getOperations())));
        registerHandler(
                BackupMethods.START_OPERATION, request -> getOperations().startOperation(request));
        registerHandler(BackupMethods.GET_OPERATION, request -> getOperations().getOperation(request));
        registerHandler(BackupMethods.REPORT_PEER, report -> {
            // The gauges of a leader without backup.url need its operations too.
            getOperations();
            return CompletableFuture.completedFuture(context.getPeers().recordReport(report));
        });
        if (reportsToLeader) {
            context.getPeers().loadProgress();
            loop.scheduleRepeatedly(BackupPeers.REPORT_INTERVAL, this::sendPeerReport);
        }
        registerGauge(
                "worthwise.backup.lag.seconds",
                "Age of the oldest acknowledged write that the backup can lack, at the controller's leader",
                report -> (double) report.getLagMillis() / 1000);
        registerGauge(
                "worthwise.backup.vector.lag.seconds",
                "Age of the oldest vector that the backup can lack, at the controller's leader",
                report -> (double) report.getVectorLagMillis() / 1000);
        registerGauge(
                "worthwise.backup.failing",
                "1 at the controller's leader while the backup cannot run, or an export, a manifest or the retention fails",
                report -> report.getDetail().isEmpty() ? 0 : 1);
        node.controllerLink().addParticipant(this);
    }

    /** Call it only at the controller's leader, whose node coordinates the backup. */
    public Optional<NodeProblem> findProblem() {
        BackupOperations current = operations;
        return BackupProblems.findProblem(current == null ? null : createReport(current), context.getSettings());
    }

    @Override
    public List<ErasureTarget> listErasureTargets() {
        return jobs.listErasureTargets();
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        return CompletableFuture.completedFuture(null);
    }

    /** A deposed leader that is cut off keeps its coordinator, which cannot write a manifest without the controller. */
    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        String address = node.controllerLink().getController().getLeaderAddress();
        if (!address.isEmpty() && !address.equals(leaderAddress)) {
            leaderAddress = address;
            if (operations != null || context.getSettings().url().isPresent()) {
                loop.execute(this::updateLeadership);
            }
            if (reportsToLeader) {
                loop.execute(this::sendPeerReport);
            }
        }
        controllerMembership = Optional.of(response.getControllerMembership());
        WitnessMonitor monitor = witness;
        if (monitor != null) {
            loop.execute(monitor::compareTimelines);
        }
        if (response.getRestoreRunning()) {
            loop.execute(() -> {
                updateLeadership();
                Optional.ofNullable(operations).ifPresent(BackupOperations::resumeRestores);
            });
        }
    }

    @Override
    public void handleHeartbeatFailure() {
        controllerMembership = Optional.empty();
    }

    private void sendPeerReport() {
        String address = leaderAddress;
        if (!address.isEmpty() && !address.equals(node.environment().getAddress())) {
            node.environment()
                    .getTransport()
                    .call(
                            address,
                            BackupMethods.REPORT_PEER,
                            context.getPeers().createReport(),
                            BackupPeers.REPORT_INTERVAL)
                    .thenAccept(context.getPeers()::adoptProgress);
        }
    }

    private BackupReport createReport(BackupOperations current) {
        BackupReport report = current.createReport();
        String failure =
                Optional.ofNullable(witness).map(WitnessMonitor::getFailure).orElse("");
        return failure.isEmpty() || !report.getDetail().isEmpty()
                ? report
                : report.toBuilder()
                        .setState(BackupReport.State.FAILING)
                        .setDetail(failure)
                        .build();
    }

    private void updateLeadership() {
        boolean leads = leaderAddress.equals(node.environment().getAddress());
        BackupOperations current = operations;
        if (leads && current == null) {
            operations = new BackupOperations(context, getTasks().createScope());
        } else if (!leads && current != null) {
            current.close();
            operations = null;
        }
    }

    private BackupOperations getOperations() {
        updateLeadership();
        BackupOperations current = operations;
        if (current == null) {
            throw new RpcException(
                    RpcStatus.NOT_LEADER,
                    "this node does not lead the controller",
                    ByteString.copyFromUtf8(leaderAddress));
        }
        return current;
    }

    private Tasks getTasks() {
        if (tasks == null) {
            tasks = new Tasks(loop, node.environment().createRandom());
        }
        return tasks;
    }

    private <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        node.environment()
                .getTransport()
                .registerHandler(
                        method,
                        request -> CompletableFuture.completedFuture(request)
                                .thenComposeAsync(handler::handleRequest, loop));
    }

    private void registerGauge(String name, String description, ToDoubleFunction<BackupReport> value) {
        Gauge.builder(name, () -> {
                    BackupOperations current = operations;
                    return current == null ? 0 : value.applyAsDouble(createReport(current));
                })
                .description(description)
                .register(node.environment().getMeterRegistry());
    }
}
