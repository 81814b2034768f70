package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.log.erasure.RowPurger;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.feed.ChangeTail;
import com.worthwise.log.feed.FeedBatch;
import com.worthwise.log.feed.TailReader;
import com.worthwise.log.legacy.LegacyWrites;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.state.VersionMapLoader;
import com.worthwise.log.state.VersionMapWriter;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.log.versionmap.WorkspaceBudget;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.log.write.RowOverlay;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.log.write.WritePreparer;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A partition's state machine and feed without Raft. The test applies the commands. */
final class TestReplica implements PartitionState.Listener {
    static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");
    static final Membership MEMBERSHIP =
            new Membership(0, Operations.createMembers(Operations.PARTITION_ID, ADDRESSES), List.of());

    private final Disk disk;
    private final long partitionId;
    final Database database;
    final ChangeTail tail = new ChangeTail(_ -> List.of());
    PartitionState state;
    final VersionMap versionMap = new VersionMap(new WorkspaceBudget(1 << 20));
    TestReplica child;
    Consumer<WriteOutcomes> outcomesConsumer = _ -> {};
    private VersionMapWriter versionMapWriter;
    private boolean purging = true;

    /** An entry as a leader proposes it, and the answers that hold if it applies. */
    record EvaluatedWrite(LogCommand command, List<WriteResult> results) {}

    TestReplica(Disk disk, String path, long partitionId) {
        this(disk, disk.openDatabase(path, LogTables.ALL), partitionId);
    }

    TestReplica(Disk disk, Database database, long partitionId) {
        this.disk = disk;
        this.database = database;
        this.partitionId = partitionId;
        state = new PartitionState(partitionId, database, versionMap, this);
        versionMapWriter = new VersionMapWriter(database, state, versionMap, 1);
    }

    static Disk createSimulatedDisk() {
        return new Simulation(0).startNode("a:1", Settings.DEFAULTS).getDisk();
    }

    static TestReplica createInitialized(Disk disk) {
        TestReplica replica = new TestReplica(disk, "parent", Operations.PARTITION_ID);
        replica.change(Operations.createInitialization());
        return replica;
    }

    /** Drops everything that is only in memory. */
    void reload() {
        tail.clear();
        state = new PartitionState(partitionId, database, versionMap, this);
        versionMapWriter = new VersionMapWriter(database, state, versionMap, 1);
    }

    long getAppliedVersion() {
        return state.getApplied().getAppliedVersion();
    }

    PartitionDescriptor getPartition() {
        return state.getApplied().partition();
    }

    WriteResult write(WriteOperation operation) {
        return write(List.of(operation)).getFirst();
    }

    List<WriteResult> write(List<WriteOperation> operations) {
        return applyWrite(prepareWrite(operations));
    }

    PreparedWrite prepareWrite(List<WriteOperation> operations) {
        return new WritePreparer(state, new WriteMemory(0))
                .prepareWrite(operations, CompletableFuture.completedFuture(true));
    }

    EvaluatedWrite evaluateWrite(PreparedWrite write) {
        RowOverlay overlay = new RowOverlay(state);
        overlay.setCurrentWrite(write);
        WriteTransaction transaction = overlay.startTransaction(RuleSet.CURRENT, getNextIndex());
        List<WriteResult> results = new ArrayList<>();
        for (PreparedWrite.Operation operation : write.operations()) {
            Decision decision = transaction.evaluateOperation(operation.request(), operation.textStatus());
            transaction.addDecision(decision);
            results.add(decision.result());
        }
        return new EvaluatedWrite(
                createCommand()
                        .setOutcomes(transaction.createOutcomes().setLeaderAppliedVersion(getAppliedVersion()))
                        .build(),
                results);
    }

    /** Evaluates {@code write} here, and applies the entry here and at {@code followers}. */
    List<WriteResult> applyWrite(PreparedWrite write, TestReplica... followers) {
        EvaluatedWrite entry = evaluateWrite(write);
        assertThat(applyCommand(entry.command())).isTrue();
        for (TestReplica follower : followers) {
            assertThat(follower.applyCommand(entry.command())).isTrue();
        }
        return entry.results();
    }

    /** Parses {@code command} from its bytes, as a replica does, and returns false if its outcomes did not apply. */
    boolean applyCommand(LogCommand command) {
        return WriteCommands.applyCommand(
                state, getNextIndex(), LogTables.parseMessage(LogCommand.parser(), command.toByteString()));
    }

    /** Returns the entry that a leader with {@code formatVersion}, from 1 to 3, would propose in this state. */
    LogCommand createLegacyCommand(List<WriteOperation> operations, int formatVersion) {
        LogCommand.Builder command =
                createCommand().setOrdersFields(formatVersion >= 2).setTracksLostSources(formatVersion >= 3);
        PreparedWrite write = prepareWrite(operations);
        for (PreparedWrite.Operation operation : write.operations()) {
            ByteString key = operation.request().getKey();
            command.addOperations(operation.request().toByteString());
            if (formatVersion >= 2) {
                RowHint.Builder hint = command.addHintsBuilder()
                        .setWorkspace(write.rows().get(Keys.getWorkspaceKey(key)))
                        .setComparedTextVersion(operation.textStatus().comparedTextVersion())
                        .setTextEqual(operation.textStatus().equal())
                        .setTextLost(operation.textStatus().lost());
                if (!Keys.isWorkspaceBoundary(key) && write.rows().containsKey(key)) {
                    hint.setDocument(write.rows().get(key));
                }
            }
        }
        return command.build();
    }

    List<WriteResult> applyLegacyCommand(LogCommand command) {
        if (command.getSkipVersions()) {
            applyCommand(command);
            return List.of();
        }
        return new LegacyWrites(state, getNextIndex(), command).applyOperations();
    }

    List<WriteResult> writeLegacyEntry(List<WriteOperation> operations, int formatVersion) {
        return applyLegacyCommand(createLegacyCommand(operations, formatVersion));
    }

    ByteString readStoredRow(ByteString key) {
        return state.readStoredRow(key);
    }

    void runVersionMapWriteStep() {
        versionMapWriter.runStep();
    }

    void loadVersionMap() {
        VersionMapLoader loader = new VersionMapLoader(state, versionMap);
        boolean unfinished = true;
        while (unfinished) {
            unfinished = loader.runStep();
        }
    }

    PartitionDescriptor change(ChangePartitionRequest request) {
        return change(request, MEMBERSHIP);
    }

    PartitionDescriptor change(ChangePartitionRequest request, Membership membership) {
        return state.applyChange(
                getNextIndex(), createCommand().setChange(request).build(), membership);
    }

    TestReplica split() {
        change(Operations.createSplit(getPartition().getEpoch(), Operations.SPLIT_KEY, ADDRESSES));
        return child;
    }

    FetchChangesResponse fetch(FetchChangesRequest.Builder request) {
        return FeedBatch.readBatch(state, new TailReader(tail), request.build()).build();
    }

    <R> R read(Function<PartitionReader, R> query) {
        return state.readSnapshot(_ -> {}, query);
    }

    /** Scans all of {@code range} in pages of {@code maxBytes}. A deletion that several pages repeat is kept once. */
    List<Change> scan(KeyRange range, int maxBytes) {
        List<Change> changes = new ArrayList<>();
        ScanDocumentsRequest.Builder request = ScanDocumentsRequest.newBuilder()
                .setRange(range)
                .setIncludeText(true)
                .setMaxBytes(maxBytes);
        while (true) {
            ScanDocumentsResponse page = read(reader -> PartitionQueries.scanDocuments(reader, request.build()));
            changes.addAll(page.getChangesList());
            if (!page.hasNextKey()) {
                return changes.stream().distinct().toList();
            }
            request.getRangeBuilder().setStartKey(page.getNextKey());
        }
    }

    boolean runPurgeStep() {
        return new RowPurger(database, versionMap, Runnable::run)
                .runStep(getPartition().getRange());
    }

    void finishPurging() {
        boolean working = true;
        while (working) {
            working = runPurgeStep();
        }
        purging = false;
    }

    /** Copies one page from {@code source}, and returns true if it was the last. */
    boolean copyBatch(TestReplica source) {
        tail.clear();
        return state.applyCopyBatch(source.state.readCopyBatch(state.createCopyRequest()));
    }

    /** Returns every stored row as "table key value-hash". */
    List<String> dumpRows() {
        List<String> rows = new ArrayList<>();
        for (Table table : LogTables.ALL) {
            if (table.equals(LogTables.VERSIONS)) {
                continue;
            }
            try (DatabaseReader.Cursor cursor = database.openCursor(table, new byte[0], new byte[0])) {
                while (cursor.advance()) {
                    // Like the table of versions, this flag is local to a replica.
                    if (table.equals(LogTables.CONTROL) && Arrays.equals(cursor.getKey(), LogTables.LOST_ROWS_KEY)) {
                        continue;
                    }
                    rows.add(table.name() + " " + HexFormat.of().formatHex(cursor.getKey()) + " "
                            + Arrays.hashCode(cursor.getValue()));
                }
            }
        }
        return rows;
    }

    long countRows(String tableName) {
        return dumpRows().stream()
                .filter(row -> row.startsWith(tableName + " "))
                .count();
    }

    @Override
    public void onOutcomesAccepted(WriteOutcomes outcomes) {
        outcomesConsumer.accept(outcomes);
    }

    @Override
    public void onVersionsAssigned(long afterVersion, PositionRow position, WriteOutcomes outcomes) {
        tail.appendCommand(
                afterVersion,
                position.getAppliedVersion(),
                position.getLogTimeMillis(),
                LogCommand.newBuilder().setOutcomes(outcomes).build().toByteString(),
                null);
    }

    @Override
    public void onVersionMapReset() {}

    @Override
    public void onPurgeQueued() {
        purging = true;
    }

    @Override
    public boolean isPurging() {
        return purging;
    }

    @Override
    public void createChild(long childPartitionId, List<Replica> members, Consumer<Database> initializer) {
        database.createCheckpoint("child");
        Database childDatabase = disk.openDatabase("child", LogTables.ALL);
        initializer.accept(childDatabase);
        child = new TestReplica(disk, childDatabase, childPartitionId);
    }

    private long getNextIndex() {
        return state.getApplied().position().getAppliedIndex() + 1;
    }

    private LogCommand.Builder createCommand() {
        return LogCommand.newBuilder().setLogTimeMillis(getNextIndex());
    }
}
