package com.worthwise.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteAheadLogTest {
    private static final String ADDRESS = "a:1";
    private static final long LOG_ID = 7;
    private static final long CHECKPOINT_BYTES = 256 << 10;

    private final List<WalRecord> replayedRecords = new ArrayList<>();
    private Simulation simulation = new Simulation(1);
    private SimulatedNode node;

    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void replaysEveryDurableRecordAfterCrashesAtAnyOperation(long seed) {
        simulation = new Simulation(seed);
        RandomGenerator random = simulation.getRandom();
        long[] durableIndex = {0};
        long releasedIndex = 0;
        for (int start = 0; start < 30; start++) {
            WriteAheadLog wal = openWal();
            long lastIndex = replayedRecords.isEmpty() ? 0 : getIndex(replayedRecords.getLast());
            assertThat(wal.wasIntactAtStart()).isTrue();
            assertThat(lastIndex).isGreaterThanOrEqualTo(durableIndex[0]);
            long firstIndex = lastIndex - replayedRecords.size() + 1;
            assertThat(firstIndex).isLessThanOrEqualTo(releasedIndex + 1);
            assertThat(replayedRecords).isEqualTo(createRecords(firstIndex, lastIndex));

            wal.addPin(LOG_ID, wal.getFirstSegment());
            wal.startReclaiming();
            node.crashAtDiskOperation(random.nextInt(1, 200));
            while (node.isRunning()) {
                long index = ++lastIndex;
                long segmentNumber = wal.getCurrentSegment();
                wal.runWhenDurable(wal.appendRecord(createRecord(index)), () -> durableIndex[0] = index);
                simulation.runFor(Duration.ofMillis(random.nextInt(2) * 100L));
                if (durableIndex[0] == index && random.nextInt(20) == 0) {
                    releasedIndex = index - 1;
                    wal.advancePin(LOG_ID, segmentNumber);
                }
            }
        }
        assertThat(getIndex(replayedRecords.getFirst()))
                .as("first index after reclaiming")
                .isGreaterThan(1);
    }

    @Test
    void syncsOnceForAllQueuedRecords() {
        WriteAheadLog wal = openWal();
        createRecords(1, 50).forEach(wal::appendRecord);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(wal.getDurableSequence()).isEqualTo(50);
        assertThat(node.getMeterRegistry().timer("syncs").count()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysOnlyThePrefixBeforeACorruptOrMissingSegment(boolean missing) {
        WriteAheadLog wal = openWal();
        for (WalRecord record : createRecords(1, 90)) {
            wal.appendRecord(record);
            wal.syncNow();
        }
        if (missing) {
            node.getDisk().deletePath("raft/wal/0000000000000002");
        } else {
            simulation.getDisk(ADDRESS).corruptPath("raft/wal/0000000000000002", simulation.getRandom());
        }
        node.kill();

        assertThat(openWal().wasIntactAtStart()).isFalse();
        List<WalRecord> prefix = List.copyOf(replayedRecords);
        assertThat(prefix).hasSizeBetween(1, 45).isEqualTo(createRecords(1, prefix.size()));
        node.kill();
        assertThat(openWal().wasIntactAtStart()).isTrue();
        assertThat(replayedRecords).isEqualTo(prefix);
    }

    @Test
    void keepsTheRecordsAfterAMissingSegmentWhenTheRepairCrashesAtAnyOperation() {
        boolean crashed = true;
        for (int operationCount = 1; crashed; operationCount++) {
            simulation = new Simulation(operationCount);
            WriteAheadLog wal = openWal();
            for (WalRecord record : createRecords(1, 60)) {
                wal.appendRecord(record);
                wal.syncNow();
            }
            node.getDisk().deletePath("raft/wal/0000000000000002");
            node.kill();
            node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
            node.crashAtDiskOperation(operationCount);
            node.getBackgroundExecutor().execute(this::createWal);
            simulation.runFor(Duration.ofSeconds(1));
            crashed = !node.isRunning();
            node.crash();

            assertThat(openWal().getSalvage().getLog(LOG_ID).listEntriesAfter(LogPosition.getDefaultInstance()))
                    .containsAll(createRecords(40, 60).stream()
                            .map(WalRecord::getEntry)
                            .toList());
        }
    }

    @Test
    void refusesASegmentOfAnotherFormatVersionAndKeepsIt() {
        WriteAheadLog wal = openWal();
        wal.appendRecord(createRecord(1));
        wal.syncNow();
        try (DiskFile file = node.getDisk().openFile("raft/wal/0000000000000001")) {
            ByteBuffer header = ByteBuffer.allocate(24);
            file.read(0, header);
            header.putInt(4, StoredFormat.WRITE_AHEAD_LOG.getNewestVersion() + 1);
            CRC32C checksum = new CRC32C();
            checksum.update(header.array(), 0, 20);
            file.write(0, header.putInt(20, (int) checksum.getValue()).flip());
        }
        node.kill();

        assertThatThrownBy(this::openWal)
                .isInstanceOfSatisfying(
                        DiskException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(DiskException.Kind.UNSUPPORTED_FORMAT));
        assertThat(simulation.getDisk(ADDRESS).listPaths()).contains("raft/wal/0000000000000001");
    }

    @Test
    void writesWholeBlocks() {
        WriteAheadLog wal = openWal();
        for (WalRecord record : createRecords(1, 5)) {
            wal.appendRecord(record);
            wal.syncNow();
            assertThat(simulation.getDisk(ADDRESS).readPath("raft/wal/0000000000000001").length % 4096)
                    .isZero();
        }
    }

    private WriteAheadLog openWal() {
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        return createWal();
    }

    private WriteAheadLog createWal() {
        replayedRecords.clear();
        return new WriteAheadLog(
                node, CHECKPOINT_BYTES, true, Set.of(), node.getMeterRegistry().timer("syncs"), replayedRecords::add);
    }

    private static List<WalRecord> createRecords(long firstIndex, long lastIndex) {
        return LongStream.rangeClosed(firstIndex, lastIndex)
                .mapToObj(WriteAheadLogTest::createRecord)
                .toList();
    }

    /** Every hundredth record is larger than the write buffer. */
    private static WalRecord createRecord(long index) {
        int repeatCount = index % 100 == 0 ? 300_000 : (int) (index * 7919 % 2000);
        return WalRecord.newBuilder()
                .setLogId(LOG_ID)
                .setEntry(Entry.newBuilder()
                        .setIndex(index)
                        .setCommand(ByteString.copyFromUtf8((index + " ").repeat(repeatCount))))
                .build();
    }

    private static long getIndex(WalRecord record) {
        return record.getEntry().getIndex();
    }
}
