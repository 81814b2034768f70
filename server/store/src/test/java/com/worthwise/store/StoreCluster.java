package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.store.metadata.MetadataStoreFactory;
import com.worthwise.store.replica.StoreService;
import com.worthwise.store.text.TextStoreFactory;
import io.micrometer.core.instrument.Counter;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulated store nodes that follow a {@link FakeLog}. Replica N is on a node of its own, {@code getAddress(N)}. */
public final class StoreCluster {
    public static final ByteString WORKSPACE = Keys.createWorkspaceKey("workspace");
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    public final Simulation simulation;
    public final FakeLog log;

    /** Each read of a node's monotonic clock advances it by this, so that time passes within a task. */
    Duration clockStep = Duration.ZERO;

    /** The most bytes that a copy has put into one write batch. */
    long maxCopiedBatchBytes;

    private final Settings settings;
    private final Function<SimulatedNode, Disk> diskProvider;
    private final Transport client;
    private final Map<Long, SimulatedNode> nodes = new TreeMap<>();
    private final Map<Long, StoreService> services = new TreeMap<>();
    private final Map<Long, ReplicaHandle> handles = new TreeMap<>();
    private boolean storeVeto;

    public StoreCluster(long seed, Settings settings, ShardDescriptor... shards) {
        this(seed, settings, SimulatedNode::getDisk, shards);
    }

    StoreCluster(long seed, Settings settings, Function<SimulatedNode, Disk> diskProvider, ShardDescriptor... shards) {
        this.diskProvider = diskProvider;
        this.settings = settings;
        simulation = new Simulation(seed);
        log = new FakeLog(simulation, List.of(shards));
        client = simulation.startNode("client:1", settings).getTransport();
        Stream.of(shards).forEach(this::startNodes);
        waitUntilInSync();
    }

    /** Returns a shard at epoch 1 whose ID is its first replica's. */
    public static ShardDescriptor createShard(Role store, KeyRange range, long... replicaIds) {
        ShardDescriptor.Builder shard = ShardDescriptor.newBuilder()
                .setStore(store)
                .setShardId(replicaIds[0])
                .setEpoch(1)
                .setRange(range);
        for (long replicaId : replicaIds) {
            shard.addReplicas(Replica.newBuilder().setReplicaId(replicaId).setAddress(getAddress(replicaId)));
        }
        return shard.build();
    }

    public static String getAddress(long replicaId) {
        return "store" + replicaId + ":1";
    }

    public static ByteString createKey(String documentId) {
        return Keys.createDocumentKey(WORKSPACE, documentId);
    }

    /** Returns the keys of {@code count} documents of a workspace, in key order. */
    public static List<ByteString> createKeys(ByteString workspaceKey, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Keys.createDocumentKey(workspaceKey, "document-" + index))
                .sorted(Keys::compareKeys)
                .toList();
    }

    public static KeyRange createRangeBelow(ByteString key) {
        return KeyRanges.createRange(ByteString.EMPTY, key);
    }

    public static KeyRange createRangeFrom(ByteString key) {
        return KeyRanges.createRange(key, ByteString.EMPTY);
    }

    void startNodes(ShardDescriptor shard) {
        shard.getReplicasList().forEach(replica -> startNode(replica.getReplicaId()));
    }

    public void startNode(long replicaId) {
        SimulatedNode node = simulation.startNode(getAddress(replicaId), settings);
        NodeContext context = NodeContext.createContext(
                replaceDiskAndClock(node, diskProvider.apply(node), new SteppingClock(node)),
                NodeDescriptor.newBuilder().setAddress(node.getAddress()).build(),
                List.of(FakeLog.CONTROLLER_ADDRESS));
        StoreService service = new StoreService(
                context,
                List.of(
                        new ObservedFactory(new TextStoreFactory(context.environment(), null)),
                        new ObservedFactory(new MetadataStoreFactory())));
        handles.remove(replicaId);
        nodes.put(replicaId, node);
        services.put(replicaId, service);
        service.start();
        context.controllerLink().start();
    }

    public SimulatedNode getNode(long replicaId) {
        return Objects.requireNonNull(nodes.get(replicaId));
    }

    StoreService getService(long replicaId) {
        return Objects.requireNonNull(services.get(replicaId));
    }

    public ReplicaHandle getHandle(long replicaId) {
        return Objects.requireNonNull(handles.get(replicaId));
    }

    double getCounter(long replicaId, String name) {
        return getNode(replicaId).getMeterRegistry().get("worthwise.store." + name).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    /** Prepares a transition of the first partition and starts the nodes of its new replicas. */
    void prepareTransition(long sourceShardId, ShardDescriptor... targets) {
        log.getPartition(targets[0].getRange().getStartKey())
                .changeDescriptor(descriptor -> descriptor.addTransitions(ShardTransition.newBuilder()
                        .setSourceShardId(sourceShardId)
                        .addAllTargets(List.of(targets))));
        Stream.of(targets)
                .flatMap(target -> target.getReplicasList().stream())
                .filter(replica -> !nodes.containsKey(replica.getReplicaId()))
                .forEach(replica -> startNode(replica.getReplicaId()));
    }

    /** Cuts over the only transition of the first partition. */
    void commitTransition() {
        log.getPartition(ByteString.EMPTY).changeDescriptor(descriptor -> {
            ShardTransition transition = descriptor.getTransitions(0);
            List<ShardDescriptor> shards = new ArrayList<>(descriptor.getShardsList());
            shards.removeIf(shard -> shard.getShardId() == transition.getSourceShardId());
            transition
                    .getTargetsList()
                    .forEach(target -> shards.add(
                            target.toBuilder().setEpoch(descriptor.getEpoch()).build()));
            descriptor.clearTransitions().clearShards().addAllShards(shards);
        });
    }

    boolean hasState(long replicaId, State state) {
        ReplicaHandle handle = handles.get(replicaId);
        return handle != null && handle.getState() == state;
    }

    void waitForState(long replicaId, State state) {
        simulation.runUntil("replica " + replicaId + " is " + state, TIMEOUT, () -> hasState(replicaId, state));
    }

    void waitUntilInSync(long replicaId) {
        simulation.runUntil(
                "replica " + replicaId + " serves the latest version",
                TIMEOUT,
                () -> hasState(replicaId, State.SERVING)
                        && getHandle(replicaId).getFreshness().getVersion()
                                == log.getPartition(
                                                getHandle(replicaId).getRange().getStartKey())
                                        .getVersion());
    }

    public void waitUntilInSync() {
        log.listShards()
                .forEach(shard -> shard.getReplicasList().forEach(replica -> waitUntilInSync(replica.getReplicaId())));
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> startCall(
            long replicaId, RpcMethod<Q, R> method, Q request) {
        return client.call(getAddress(replicaId), method, request, TIMEOUT);
    }

    public <Q extends MessageLite, R extends MessageLite> R callReplica(
            long replicaId, RpcMethod<Q, R> method, Q request) {
        return simulation.waitForResult(startCall(replicaId, method, request));
    }

    RpcException waitForFailure(CompletableFuture<?> call) {
        simulation.runUntil("the call completes", TIMEOUT, call::isDone);
        return RpcException.fromFailure(call.exceptionNow());
    }

    static ReadTarget.Builder createTarget(long replicaId, long shardEpoch) {
        return ReadTarget.newBuilder().setReplicaId(replicaId).setShardEpoch(shardEpoch);
    }

    CompletableFuture<GetMetadataResponse> startMetadataRead(ReadTarget.Builder target, ByteString... keys) {
        return startCall(
                target.getReplicaId(),
                StoreMethods.GET_METADATA,
                GetMetadataRequest.newBuilder()
                        .setTarget(target)
                        .addAllDocumentKeys(List.of(keys))
                        .setFilter(DocumentFilter.newBuilder().addPrincipals("*"))
                        .build());
    }

    DocumentMetadata readMetadata(long replicaId, ByteString key) {
        ReadTarget.Builder target =
                createTarget(replicaId, getHandle(replicaId).getShard().getEpoch());
        return simulation.waitForResult(startMetadataRead(target, key)).getRows(0);
    }

    /** Asks for the chunks of {@code key} that have the hashes of {@code chunks}. */
    public List<String> readChunks(long replicaId, ByteString key, String... chunks) {
        GetChunkTextsRequest.Builder request = GetChunkTextsRequest.newBuilder()
                .setTarget(
                        createTarget(replicaId, getHandle(replicaId).getShard().getEpoch()));
        for (String chunk : chunks) {
            byte[] text = chunk.getBytes(StandardCharsets.UTF_8);
            request.addChunks(ChunkReference.newBuilder()
                    .setDocumentKey(key)
                    .setChunkHash(ChunkHash.hashText(text, 0, text.length).toBytes()));
        }
        return callReplica(replicaId, StoreMethods.GET_CHUNK_TEXTS, request.build()).getTextsList().stream()
                .map(ByteString::toStringUtf8)
                .toList();
    }

    StoreReplicaStatus getStatus(long replicaId) {
        return callReplica(
                replicaId,
                StoreMethods.GET_REPLICA_STATUS,
                ReplicaRequest.newBuilder().setReplicaId(replicaId).build());
    }

    /** Verifies the whole range of a replica. */
    VerificationCounts verifyReplica(long replicaId) {
        VerificationCounts.Builder total = VerificationCounts.newBuilder();
        VerifyReplicaRequest.Builder request = VerifyReplicaRequest.newBuilder()
                .setReplicaId(replicaId)
                .setRange(getHandle(replicaId).getRange());
        while (true) {
            VerifyReplicaResponse response = callReplica(replicaId, StoreMethods.VERIFY_REPLICA, request.build());
            VerificationCounts counts = response.getCounts();
            total.setCheckedDocumentCount(total.getCheckedDocumentCount() + counts.getCheckedDocumentCount())
                    .setMissingCount(total.getMissingCount() + counts.getMissingCount())
                    .setOrphanedCount(total.getOrphanedCount() + counts.getOrphanedCount())
                    .setMismatchedCount(total.getMismatchedCount() + counts.getMismatchedCount());
            if (!response.hasNextKey()) {
                return total.build();
            }
            request.getRangeBuilder().setStartKey(response.getNextKey());
        }
    }

    /** Waits for every replica in the shard table, and checks its rows and its chunk count against the log. */
    public void assertConverged() {
        waitUntilInSync();
        // The chunks of a range deletion are subtracted in the background.
        simulation.runFor(Duration.ofMillis(50));
        for (ShardDescriptor shard : log.listShards()) {
            ScanDocumentsRequest scan = ScanDocumentsRequest.newBuilder()
                    .setRange(shard.getRange())
                    .setMaxBytes(Integer.MAX_VALUE)
                    .build();
            List<Change> documents =
                    log.getPartition(shard.getRange().getStartKey()).scanDocuments(scan).getChangesList().stream()
                            .filter(change -> change.getKind() == Change.Kind.DOCUMENT)
                            .toList();
            for (Replica replica : shard.getReplicasList()) {
                long replicaId = replica.getReplicaId();
                assertThat(verifyReplica(replicaId))
                        .as("seed %d, replica %d", simulation.getSeed(), replicaId)
                        .isEqualTo(VerificationCounts.newBuilder()
                                .setCheckedDocumentCount(documents.size())
                                .build());
                assertThat(getStatus(replicaId).getChunkCount())
                        .as("seed %d, replica %d", simulation.getSeed(), replicaId)
                        .isEqualTo(documents.stream()
                                .mapToLong(document -> ChunkList.countChunks(
                                        document.getHeader().getChunkList()))
                                .sum());
            }
        }
    }

    /** Makes every store refuse to serve and to be cut over to, until it is called with false. */
    void setStoreVeto(boolean storeVeto) {
        this.storeVeto = storeVeto;
    }

    private static NodeEnvironment replaceDiskAndClock(SimulatedNode node, Disk disk, Clock clock) {
        return (NodeEnvironment) Proxy.newProxyInstance(
                NodeEnvironment.class.getClassLoader(),
                new Class<?>[] {NodeEnvironment.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getDisk" -> disk;
                    case "getClock" -> clock;
                    default -> method.invoke(node, arguments);
                });
    }

    private final class SteppingClock implements Clock {
        private final Clock delegate;
        private long offsetNanos;

        SteppingClock(Clock delegate) {
            this.delegate = delegate;
        }

        @Override
        public long getMonotonicNanos() {
            offsetNanos += clockStep.toNanos();
            return delegate.getMonotonicNanos() + offsetNanos;
        }

        /** A step stands for time without a core. */
        @Override
        public long getThreadCpuNanos() {
            return delegate.getThreadCpuNanos();
        }

        @Override
        public long getWallClockMillis() {
            return delegate.getWallClockMillis();
        }
    }

    /** Records the handle of each store that it opens, and adds the veto. */
    private final class ObservedFactory implements StoreFactory {
        private final StoreFactory delegate;

        ObservedFactory(StoreFactory delegate) {
            this.delegate = delegate;
        }

        @Override
        public Role getRole() {
            return delegate.getRole();
        }

        @Override
        public RowFormat getRowFormat() {
            return delegate.getRowFormat();
        }

        @Override
        public Database openDatabase(Disk disk, String path, List<Table> tables) {
            return delegate.openDatabase(disk, path, tables);
        }

        @Override
        public void addDerivedData(Database database, WriteBatch copiedRows) {
            delegate.addDerivedData(database, copiedRows);
            maxCopiedBatchBytes = Math.max(maxCopiedBatchBytes, copiedRows.getSizeBytes());
        }

        @Override
        public long estimateDerivedBytes(ByteString key, ByteString documentRow) {
            return delegate.estimateDerivedBytes(key, documentRow);
        }

        @Override
        public Table getDocumentTable() {
            return delegate.getDocumentTable();
        }

        @Override
        public List<Table> getDetailTables() {
            return delegate.getDetailTables();
        }

        @Override
        public List<Table> getLocalTables() {
            return delegate.getLocalTables();
        }

        @Override
        public void registerHandlers(Transport transport, ReadAdmission admission) {
            delegate.registerHandlers(transport, admission);
        }

        @Override
        public Store openStore(ReplicaHandle replica) {
            handles.put(replica.getReplicaId(), replica);
            Store store = delegate.openStore(replica);
            return storeVeto ? new VetoingStore(store) : store;
        }
    }

    private final class VetoingStore implements Store {
        private final Store delegate;

        VetoingStore(Store delegate) {
            this.delegate = delegate;
        }

        @Override
        public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
            return delegate.applyChanges(batch, mutations);
        }

        @Override
        public void compareDocument(
                DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
            delegate.compareDocument(snapshot, document, documentRow, report);
        }

        @Override
        public boolean isReadyToServe() {
            return !storeVeto;
        }
    }
}
