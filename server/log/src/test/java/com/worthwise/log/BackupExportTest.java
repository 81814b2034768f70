package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.BackupSnapshot;
import com.worthwise.log.copy.JournalExport;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupJournals;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loads the exports of random writes into another replica, and compares it with their source. */
class BackupExportTest {
    private static final List<ByteString> LARGE_KEYS = IntStream.range(0, 12)
            .mapToObj(index -> Operations.createKey(1, "large-" + index))
            .toList();

    private final Simulation simulation = new Simulation(0);
    private final SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
    private final TestReplica source = TestReplica.createInitialized(node.getDisk());
    private final List<DataBlock> blocks = new ArrayList<>();
    private SplittableRandom random;
    private RandomOperations operations;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void incrementsFromTheJournalAndTheIndexRestoreTheSource(long seed) {
        setSeed(seed);
        BackupJournal journal = new BackupJournals(node).createJournal();
        source.outcomesConsumer =
                outcomes -> journal.appendRecord(outcomes.getPreviousVersion(), outcomes.getLastVersion(), outcomes);
        journal.startRecording();
        writeChanges(30);
        ObjectChain chain = readBlocks(openSnapshot(null), () -> {});
        for (int round = 0; round < 12; round++) {
            writeChanges(random.nextInt(60));
            journal.releaseRecords(chain.getVersion());
            BackupSnapshot snapshot = openSnapshot(chain);
            writeChanges(random.nextInt(2));
            ObjectChain next = snapshot.describeChain();
            BackupJournal.Reader records =
                    journal.openReader(chain.getVersion(), next.getVersion()).orElseThrow();
            chain = readBlocks(
                    random.nextInt(4) == 0 ? snapshot : new JournalExport(records, next),
                    () -> simulation.runFor(Duration.ofMillis(100)));
            snapshot.close();
        }
        readBlocks(openSnapshot(chain), () -> {});

        assertThat(listContent(restoreBlocks())).containsExactlyElementsOf(listContent(source));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void exportsThatLoseTheirSnapshotsRestoreTheSource(long seed) {
        setSeed(seed);
        ObjectChain chain = null;
        for (int round = 0; round < 3; round++) {
            LARGE_KEYS.forEach(this::writeLargePage);
            writeChanges(30);
            BackupSnapshot snapshot = openSnapshot(chain);
            long firstVersion = snapshot.describeChain().getVersion();
            int maxBlockCount = blocks.size() + 4;
            chain = readBlocks(snapshot, () -> {
                if (blocks.size() < maxBlockCount) {
                    writeChanges(20);
                    source.finishPurging();
                    snapshot.releaseSnapshot();
                }
            });
            assertThat(chain.getVersion()).isGreaterThan(firstVersion);
        }
        readBlocks(openSnapshot(chain), () -> {});

        assertThat(listContent(restoreBlocks())).containsExactlyElementsOf(listContent(source));
    }

    private void setSeed(long seed) {
        random = new SplittableRandom(seed);
        operations = new RandomOperations(random, true);
    }

    private void writeChanges(int requestCount) {
        for (int count = 0; count < requestCount; count++) {
            source.write(operations.createRequest(source));
            if (random.nextInt(10) == 0) {
                writeLargePage(LARGE_KEYS.get(random.nextInt(LARGE_KEYS.size())));
            }
        }
    }

    private void writeLargePage(ByteString key) {
        byte[] content = new byte[100_000];
        random.nextBytes(content);
        source.write(Operations.createPut(key, HexFormat.of().formatHex(content)));
    }

    private BackupSnapshot openSnapshot(ObjectChain previous) {
        return BackupSnapshot.openSnapshot(source.database, previous).orElseThrow();
    }

    private ObjectChain readBlocks(BackupReplica.BlockReader reader, Runnable afterBlock) {
        try (reader) {
            for (DataBlock block = reader.readBlock(); block != null; block = reader.readBlock()) {
                // The restore of one workspace relies on this.
                assertThat(LogTables.parseMessage(CopyBatch.parser(), block.getRows()).getDocumentsList().stream()
                                .map(CopyBatch.Document::getKey))
                        .doesNotHaveDuplicates();
                blocks.add(block);
                afterBlock.run();
            }
            return reader.describeChain();
        }
    }

    private TestReplica restoreBlocks() {
        TestReplica target = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
        applyStep(target, RestoreStep.newBuilder().setBeginSequence(1));
        blocks.forEach(block -> applyStep(
                target, RestoreStep.newBuilder().setLoad(DataObject.newBuilder().addBlocks(block))));
        applyStep(target, RestoreStep.newBuilder().setFinishVersion(1L << 36));
        return target;
    }

    private static void applyStep(TestReplica replica, RestoreStep.Builder step) {
        long index = replica.state.getApplied().position().getAppliedIndex() + 1;
        LogCommand command =
                LogCommand.newBuilder().setRestore(step.setRestoreId(1)).build();
        assertThat(replica.state.applyRestoreStep(index, command)).isEmpty();
    }

    /** A restore gives each row a new log time. */
    private static List<String> listContent(TestReplica replica) {
        replica.finishPurging();
        List<String> content = new ArrayList<>();
        Stream.concat(RandomOperations.listDocumentKeys().stream(), LARGE_KEYS.stream())
                .forEach(key -> content.add(replica.read(reader -> {
                    DocumentRow row = reader.readDocument(key);
                    Change change = reader.readChange(key, row, true);
                    return row.toBuilder().clearLogTimeMillis().build() + " "
                            + Changes.createWorkspaceState(reader.readWorkspace(Keys.getWorkspaceKey(key))) + " "
                            + (row.hasHeader()
                                    ? Arrays.hashCode(
                                            DocumentText.fromChange(change).readText())
                                    : 0);
                })));
        Stream.of("rows", "texts", "changes").forEach(table -> content.add(table + "=" + replica.countRows(table)));
        return content;
    }
}
