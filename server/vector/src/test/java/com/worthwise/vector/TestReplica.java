package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A vector replica on a simulated node of its own, with a minimal replica runtime that follows a {@link FakeLog}. */
final class TestReplica implements ReadAdmission {
    private static final Table POSITION = new Table("position", Table.Layout.SMALL_VALUES);
    private static final byte[] POSITION_KEY = {0};
    private static final List<Table> COPIED_TABLES = List.of(
            VectorTables.DOCUMENTS,
            VectorTables.VECTORS,
            VectorTables.SAMPLES,
            VectorTables.PENDING,
            VectorTables.REJECTED,
            VectorTables.PROVISIONAL);
    private static final int MAX_BATCH_SIZE = 500;

    final SimulatedNode node;
    final FakeReplicaHandle handle;
    final Database database;
    Store store;
    boolean feedPaused;

    private final FakeLog log;
    private final VectorStoreFactory factory;
    private final NodeContext context;
    /** The replicas of this node by their IDs. */
    private final Map<Long, TestReplica> localReplicas;

    private long startVersion;

    TestReplica(SimulatedNode node, long replicaId, FakeLog log, Embedder embedder) {
        this(node, replicaId, log, embedder, null);
    }

    /** Unless {@code host} is null, the replica shares its node. */
    TestReplica(SimulatedNode node, long replicaId, FakeLog log, Embedder embedder, @Nullable TestReplica host) {
        this.node = node;
        this.log = log;
        if (host == null) {
            context = NodeContext.createContext(
                    node,
                    NodeDescriptor.newBuilder().setAddress(node.getAddress()).build(),
                    List.of(FakeLog.ADDRESS));
            factory = new VectorStoreFactory(context, new TreeMap<>(Map.of(EmbedderNames.DEFAULT, embedder)));
            factory.registerHandlers(node.getTransport(), this);
            localReplicas = new TreeMap<>();
        } else {
            context = host.context;
            factory = host.factory;
            localReplicas = host.localReplicas;
        }
        localReplicas.put(replicaId, this);
        database = factory.openDatabase(
                node.getDisk(),
                host == null ? "replica" : "replica" + replicaId,
                Stream.of(COPIED_TABLES, factory.getLocalTables(), List.of(POSITION))
                        .flatMap(List::stream)
                        .toList());
        handle = new FakeReplicaHandle(
                replicaId, node.createEventLoop("replica"), node.getBackgroundExecutor(), database);
        handle.route = context.router()
                .learnLocation(PartitionLocation.newBuilder()
                        .setPartitionId(1)
                        .addMemberAddresses(FakeLog.ADDRESS)
                        .build());
    }

    void copyRows(TestReplica source) {
        WriteBatch batch = new WriteBatch();
        for (Table table : COPIED_TABLES) {
            KeyRange range = handle.getRange();
            try (DatabaseReader.Cursor cursor = source.database.openCursor(
                    table, range.getStartKey().toByteArray(), range.getEndKey().toByteArray())) {
                while (cursor.advance()) {
                    batch.put(table, cursor.getKey(), cursor.getValue());
                }
            }
        }
        batch.put(POSITION, POSITION_KEY, encodePosition(source.handle.freshness));
        database.write(batch);
    }

    void openStore() {
        byte[] position = database.getValue(POSITION, POSITION_KEY);
        if (position != null) {
            ByteBuffer buffer = ByteBuffer.wrap(position);
            handle.freshness = createFreshness(buffer.getLong(), buffer.getLong());
        }
        startVersion = log.history.size();
        handle.getLoop().execute(() -> store = factory.openStore(handle));
        handle.getLoop().scheduleRepeatedly(Duration.ofMillis(10), this::applyNextBatch);
    }

    void announceChange() {
        handle.getLoop().execute(() -> store.handleReplicaChange());
    }

    /** Advances the applied version by 1, also while {@link #feedPaused} is set. */
    void applyOneChange() {
        handle.getLoop().execute(() -> applyBatch(1));
    }

    boolean isCaughtUp() {
        return store != null && handle.getAppliedVersion() == log.history.size();
    }

    CompletableFuture<?> startErasure() {
        return CompletableFuture.supplyAsync(() -> store.eraseRemovedContent(), handle.getLoop())
                .thenCompose(erasure -> erasure);
    }

    double getMeter(String name) {
        return node.getMeterRegistry()
                .get("worthwise.vector." + name)
                .meter()
                .measure()
                .iterator()
                .next()
                .getValue();
    }

    int countRows(Table table) {
        int rowCount = 0;
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, table)) {
            while (cursor.advance()) {
                rowCount++;
            }
        }
        return rowCount;
    }

    VerificationCounts verifyRows() {
        VerificationReport report = new VerificationReport();
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            for (Change document : log.liveDocuments.values()) {
                if (KeyRanges.containsKey(handle.getRange(), document.getKey())) {
                    byte[] row = database.getValue(
                            VectorTables.DOCUMENTS, document.getKey().toByteArray());
                    store.compareDocument(snapshot, document, row, report);
                }
            }
        }
        return report.toResponse().getCounts();
    }

    @Override
    public <S extends Store, R> CompletableFuture<R> submitRead(
            Class<S> storeClass, ReadTarget target, ReadOperation<S, R> operation) {
        return submitPeerRead(
                storeClass,
                target.getReplicaId(),
                open -> operation.readRows(
                        open, localReplicas.getOrDefault(target.getReplicaId(), this).handle.freshness));
    }

    @Override
    public <S extends Store, R> CompletableFuture<R> submitPeerRead(
            Class<S> storeClass, long replicaId, Function<S, R> read) {
        return CompletableFuture.supplyAsync(
                () -> read.apply(storeClass.cast(localReplicas.getOrDefault(replicaId, this).store)),
                node.getWorkerExecutor());
    }

    private void applyNextBatch() {
        if (!feedPaused) {
            applyBatch(MAX_BATCH_SIZE);
        }
    }

    private void applyBatch(int maxChangeCount) {
        int afterVersion = (int) handle.getAppliedVersion();
        int throughVersion = Math.min(log.history.size(), afterVersion + maxChangeCount);
        long timeMillis = throughVersion < log.history.size()
                ? log.history.get(throughVersion).getLogTimeMillis()
                : log.getTimeMillis();
        Freshness next = createFreshness(throughVersion, timeMillis);
        if (throughVersion > afterVersion) {
            WriteBatch mutations = new WriteBatch();
            ChangeBatch batch = createBatch(log.history.subList(afterVersion, throughVersion), mutations);
            Runnable onCommit = store.applyChanges(batch, mutations);
            mutations.put(POSITION, POSITION_KEY, encodePosition(next));
            database.write(mutations);
            onCommit.run();
        }
        handle.freshness = next;
    }

    private ChangeBatch createBatch(List<Change> changes, WriteBatch mutations) {
        Set<ByteString> deletedKeys = new LinkedHashSet<>();
        Map<ByteString, ChangeBatch.DocumentChange> changesByKey = new LinkedHashMap<>();
        for (Change change : changes) {
            ByteString key = change.getKey();
            if (change.getKind() == Change.Kind.WORKSPACE_DELETION) {
                deletedKeys.add(key);
                changesByKey.keySet().removeIf(documentKey -> documentKey.startsWith(key));
                COPIED_TABLES.forEach(
                        table -> mutations.deleteRange(table, key.toByteArray(), VectorTables.getPrefixEnd(key)));
            } else if (KeyRanges.containsKey(handle.getRange(), key)) {
                ChangeBatch.DocumentChange earlier = changesByKey.remove(key);
                changesByKey.put(
                        key,
                        new ChangeBatch.DocumentChange(
                                store.needsPageText()
                                        ? change
                                        : change.toBuilder().clearPageText().build(),
                                key.toByteArray(),
                                deletedKeys.contains(Keys.getWorkspaceKey(key))
                                        ? null
                                        : database.getValue(VectorTables.DOCUMENTS, key.toByteArray()),
                                earlier == null ? change.getVersion() : earlier.firstVersion(),
                                earlier == null ? change.getLogTimeMillis() : earlier.firstLogTimeMillis()));
            }
        }
        changesByKey.values().removeIf(change -> change.isTombstone() && change.previousRow() == null);
        boolean catchingUp = handle.getAppliedVersion() < startVersion;
        return new ChangeBatch(
                List.copyOf(deletedKeys), List.copyOf(changesByKey.values()), handle.freshness, catchingUp);
    }

    private static Freshness createFreshness(long version, long logTimeMillis) {
        return Freshness.newBuilder()
                .setVersion(version)
                .setLogTimeMillis(logTimeMillis)
                .build();
    }

    private static byte[] encodePosition(Freshness freshness) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(freshness.getVersion())
                .putLong(freshness.getLogTimeMillis())
                .array();
    }
}
