package com.worthwise.node;

import com.worthwise.backup.BackupService;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.ControllerService;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.embedder.check.ReferenceVectors;
import com.worthwise.gateway.GatewayService;
import com.worthwise.log.LogService;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.erasure.NodeEraser;
import com.worthwise.routing.health.ProblemKind;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.routing.node.LogStallMonitor;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.store.StoreFactory;
import com.worthwise.store.metadata.MetadataStoreFactory;
import com.worthwise.store.replica.StoreService;
import com.worthwise.store.text.TextStoreFactory;
import com.worthwise.vector.VectorStoreFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The services of one node. They start from the log outwards and stop in the reverse order. */
public final class Node {
    private static final long MAX_REPLICA_WAIT_MILLIS = 15_000;

    private final NodeContext context;
    private final DirectoryCache directory;
    private final List<RoleService> services = new ArrayList<>();
    private final @Nullable GatewayService gateway;
    private final BackupService backup;
    private @Nullable ControllerService controller;
    private final NodeEraser eraser;
    private final LogStallMonitor stallMonitor;
    private final NodeEmbedders embedders;
    private volatile long startMillis;
    private volatile boolean started;
    private volatile boolean stopping;

    /** The address and the incarnation of {@code descriptor} are filled in from {@code environment}. */
    public Node(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            List<String> seedAddresses,
            SeedHistory seedHistory,
            String administratorKey,
            Function<URI, ObjectStore> objectStoreFactory) {
        context = NodeContext.createContext(
                environment,
                descriptor.toBuilder()
                        .setAddress(environment.getAddress())
                        .setIncarnation(environment.createRandom().nextLong(1, Long.MAX_VALUE))
                        .build(),
                seedAddresses);

        environment
                .getTransport()
                .startRelaying(environment, context.controllerLink().getController()::getMemberAddresses);
        directory = new DirectoryCache(context);
        stallMonitor = new LogStallMonitor(context);
        embedders = new NodeEmbedders(context);
        List<Role> roles = descriptor.getRolesList();
        backup = new BackupService(
                context,
                embedders.getModels(),
                (own, other) -> ReferenceVectors.isSameModel(environment.getSettings(), own, other),
                objectStoreFactory);
        if (roles.contains(Role.LOG)) {
            RaftHost raftHost =
                    new RaftHost(environment, context.fileTransfers(), context.controllerLink()::registerNode);
            raftHost.setImpairmentSource(context.health()::isImpaired);
            controller = new ControllerService(context, raftHost, seedHistory);
            controller.setBackupProblemSource(backup::findProblem);
            services.add(controller);
            LogService log = new LogService(context, raftHost);
            services.add(log);
            backup.addRole(Role.LOG, log::getBackupReplica);
        }
        List<StoreFactory> stores = new ArrayList<>();
        VectorStoreFactory vectors = roles.contains(Role.VECTOR) ? embedders.createVectorStore() : null;
        if (roles.contains(Role.TEXT)) {
            stores.add(new TextStoreFactory(environment, vectors == null ? null : vectors.getSectionCache()));
        }
        if (roles.contains(Role.METADATA)) {
            stores.add(new MetadataStoreFactory());
        }
        if (vectors != null) {
            stores.add(vectors);
            vectors.getBackupContext().setLoader(backup::loadVectors);
            backup.addRole(Role.VECTOR, vectors::getBackupReplica);
        }
        if (!stores.isEmpty()) {
            services.add(new StoreService(context, stores));
        }
        services.add(backup);
        gateway = roles.contains(Role.GATEWAY)
                ? new GatewayService(context, directory, embedders.createQueryEmbedders(), administratorKey)
                : null;
        if (gateway != null) {
            services.add(gateway);
        }
        if (gateway != null || roles.contains(Role.LOG)) {
            context.controllerLink().addParticipant(context.router().getReachability());
        }
        List<ErasureTarget> unusedLogFiles =
                roles.contains(Role.LOG) ? List.of() : UnusedReplicaFiles.findLogFiles(environment.getDisk());
        List<ErasureTarget> unusedStoreFiles =
                stores.isEmpty() ? UnusedReplicaFiles.findStoreFiles(environment.getDisk()) : List.of();
        List<ErasureTarget> copiedFiles =
                List.of(new TransferredFiles(context.fileTransfers()), new JournalFiles(context.backupJournals()));
        eraser = new NodeEraser(
                environment,
                () -> Stream.concat(
                                services.stream().map(RoleService::listErasureTargets),
                                Stream.of(unusedLogFiles, unusedStoreFiles, copiedFiles))
                        .flatMap(List::stream)
                        .toList());
    }

    /** Call it before {@link #start}. A log node without a history waits here for the witness in its backup, for up to 10 s. */
    public CompletableFuture<?> prepareStart() {
        CompletableFuture<GroupMembership> witnessed = backup.startWitness();
        ControllerService service = controller;
        return service != null && service.needsWitness()
                ? witnessed.thenAccept(service::setWitnessedMembership)
                : CompletableFuture.completedFuture(true);
    }

    /** Opens the local replicas, which blocks on the disk, and starts the heartbeats. */
    public void start() {
        context.health().start();
        directory.start();
        embedders.loadModelRecords();
        services.forEach(RoleService::start);
        embedders.startChecks();
        eraser.start();
        if (gateway != null) {
            stallMonitor.start();
        }
        context.problems().setStallReasonSource(stallMonitor::getStallReason);
        context.problems().addSource(eraser::findBlockedErasure);
        context.problems().addSource(eraser::findOverdueErasure);
        context.problems()
                .addSource(() -> Optional.of(describeTimelineConflict())
                        .filter(conflict -> !conflict.isEmpty())
                        .map(ProblemKind.TIMELINE_CONFLICT::createNodeProblem));
        context.controllerLink().addParticipant(eraser);
        context.controllerLink().start();
        startMillis = getNowMillis();
        started = true;
    }

    void addHeartbeatParticipant(ControllerLink.Participant participant) {
        context.controllerLink().addParticipant(participant);
    }

    public boolean isStarted() {
        return started;
    }

    /**
     * Returns true if a load balancer should send requests here. Local replicas delay that only briefly after the start,
     * because a gateway serves every other partition while one is stalled.
     */
    public boolean isReadyForRequests() {
        boolean routing = started
                && !stopping
                && describeTimelineConflict().isEmpty()
                && (gateway == null || gateway.isReady())
                && getStallReason().isEmpty()
                && getFault().isEmpty()
                && !awaitsRestore()
                && !context.router().getReachability().isCutOff();
        return routing && (getNowMillis() - startMillis >= MAX_REPLICA_WAIT_MILLIS || areReplicasReady());
    }

    public boolean awaitsRestore() {
        return context.health().awaitsRestore();
    }

    /** Returns why the node's timeline keeps it out of the cluster, or an empty string. */
    public String describeTimelineConflict() {
        return context.timeline().describeConflict();
    }

    /** Returns why no log partition can serve this node's gateway until voters return or an operator acts, or an empty string. */
    public String getStallReason() {
        return stallMonitor.getStallReason();
    }

    /** Returns why the controller treats this node as down, or an empty string. */
    public String getFault() {
        return context.health().getFault();
    }

    /** Returns true if every local replica serves and the log is reachable, so that another node may be restarted. */
    public boolean areReplicasReady() {
        return started
                && !stopping
                && getFault().isEmpty()
                && !context.router().getReachability().isCutOff()
                && services.stream().allMatch(RoleService::isReady);
    }

    /** Returns the handler of the HTTP API, or null without the gateway role. */
    public @Nullable HttpHandler getGateway() {
        return gateway;
    }

    public CompletableFuture<@Nullable Void> stopGracefully() {
        stopping = true;
        eraser.stop();
        CompletableFuture<@Nullable Void> result = CompletableFuture.completedFuture(null);
        for (RoleService service : services.reversed()) {
            result = result.thenCompose(_ -> service.stopGracefully());
        }
        return result;
    }

    private long getNowMillis() {
        return context.environment().getClock().getMonotonicMillis();
    }
}
