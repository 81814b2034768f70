package com.worthwise.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads fail during one start of a node with peers. Those can have the same fault, so no record may be destroyed. */
final class TemporaryReadErrorTest {
    private static final String ADDRESS = "a:1";
    private static final long LOG_ID = 7;
    private static final List<Entry> ENTRIES = LongStream.rangeClosed(1, 60)
            .mapToObj(index -> Entry.newBuilder()
                    .setIndex(index)
                    .setCommand(ByteString.copyFromUtf8("c".repeat(1500)))
                    .build())
            .toList();

    private final List<Entry> replayedEntries = new ArrayList<>();
    private Simulation simulation;
    private SimulatedNode node;

    @ParameterizedTest
    @ValueSource(longs = {0, 8192})
    void nextStartHasEveryRecordAfterACrashAtAnyOperation(long failingOffset) {
        boolean crashed = true;
        for (int operationCount = 1; crashed; operationCount++) {
            writeEntriesAndRestart(operationCount);
            node.crashAtDiskOperation(operationCount);
            node.getBackgroundExecutor().execute(() -> createWal(failReads("raft/wal/", failingOffset)));
            simulation.runFor(Duration.ofSeconds(1));
            crashed = !node.isRunning();
            restartNode();

            assertHasAllEntries(createWal(node));
        }
    }

    @Test
    void unreadableManifestPreventsTheStartAndChangesNothing() {
        writeEntriesAndRestart(1);

        assertThatThrownBy(() -> createWal(failReads("raft/wal", 0))).hasMessageContaining("Input/output error");

        assertHasAllEntries(createWal(node));
    }

    @Test
    void cutSegmentsAreDeletedOnceEveryLogHasRecovered() {
        writeEntriesAndRestart(1);
        WriteAheadLog wal = createWal(failReads("raft/wal/", 8192));
        wal.addPin(LOG_ID, wal.getFirstSegment());
        wal.startReclaiming();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(node.getDisk().listDirectory("raft/wal-cut")).isNotEmpty();

        wal.getSalvage().releaseLog(LOG_ID, wal.getSalvage().getLog(LOG_ID));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(node.getDisk().listDirectory("raft/wal-cut")).isEmpty();
    }

    private void assertHasAllEntries(WriteAheadLog wal) {
        Set<Entry> entries = new HashSet<>(replayedEntries);
        entries.addAll(wal.getSalvage().getLog(LOG_ID).listEntriesAfter(LogPosition.getDefaultInstance()));
        assertThat(ENTRIES.stream().filter(entry -> !entries.contains(entry)).map(Entry::getIndex))
                .as("indexes of the missing entries")
                .isEmpty();
    }

    private void writeEntriesAndRestart(long seed) {
        simulation = new Simulation(seed);
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
        WriteAheadLog wal = createWal(node);
        for (Entry entry : ENTRIES) {
            wal.appendRecord(
                    WalRecord.newBuilder().setLogId(LOG_ID).setEntry(entry).build(),
                    Positions.createPosition(0, entry.getIndex()),
                    null);
            wal.syncNow();
        }
        node.kill();
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
    }

    private void restartNode() {
        node.crash();
        node = simulation.startNode(ADDRESS, Settings.DEFAULTS);
    }

    private WriteAheadLog createWal(NodeEnvironment environment) {
        replayedEntries.clear();
        return new WriteAheadLog(
                environment,
                256 << 10,
                true,
                Set.of(),
                node.getMeterRegistry().timer("syncs"),
                record -> replayedEntries.add(record.getEntry()));
    }

    /** Returns the node's environment, in which each file below {@code pathPrefix} is unreadable from {@code failingOffset}. */
    private NodeEnvironment failReads(String pathPrefix, long failingOffset) {
        Disk disk = createProxy(Disk.class, (_, method, arguments) -> {
            Object result = invokeMethod(node.getDisk(), method, arguments);
            return result instanceof DiskFile file && ((String) arguments[0]).startsWith(pathPrefix)
                    ? failReads(file, failingOffset)
                    : result;
        });
        return createProxy(
                NodeEnvironment.class,
                (_, method, arguments) ->
                        method.getName().equals("getDisk") ? disk : invokeMethod(node, method, arguments));
    }

    private static DiskFile failReads(DiskFile file, long failingOffset) {
        return createProxy(DiskFile.class, (_, method, arguments) -> {
            if (method.getName().equals("read")
                    && (long) arguments[0] + ((ByteBuffer) arguments[1]).remaining() > failingOffset) {
                throw DiskException.createReadError(
                        new DiskException(DiskException.Kind.IO_ERROR, "Input/output error", null));
            }
            return invokeMethod(file, method, arguments);
        });
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
