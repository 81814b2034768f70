package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.WriteBatch;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the rows that a replica reads, and the bytes that it writes at once. */
final class ApplyCostTest {
    private static final int LARGE_DOCUMENT_COUNT = 40;

    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica leader = TestReplica.createInitialized(disk);
    private final List<Long> batchSizes = new ArrayList<>();
    private final TestReplica follower = new TestReplica(
            disk, observeDatabase(disk.openDatabase("follower", LogTables.ALL)), Operations.PARTITION_ID);
    private int readCount;
    private long maxReadBytes;
    private int allowedBatchCount = Integer.MAX_VALUE;

    ApplyCostTest() {
        follower.change(Operations.createInitialization());
    }

    @Test
    void followerAppliesEveryKindOfWriteWithoutReading() {
        List<ByteString> keys = createKeys(4);
        replicateWrite(
                keys.stream().map(key -> Operations.createPut(key, "a b")).toList());
        readCount = 0;

        replicateWrite(List.of(
                Operations.createPut(keys.get(0), "a c"),
                Operations.createPut(keys.get(1), "a b"),
                Operations.createPatch(keys.get(2), "title"),
                Operations.createDelete(keys.get(3)),
                Operations.createPut(Operations.createKey(1, "new"), "d"),
                Operations.createWorkspaceDeletion(2)));

        assertThat(readCount).isZero();
        assertThat(follower.dumpRows()).isEqualTo(leader.dumpRows());
    }

    @Test
    void followerReadsNothingForLargeRowsConcurrentWritesOrAPurgedWorkspace() {
        replicateWrite(List.of(Operations.createWorkspaceDeletion(0), Operations.createReopening(0, 1)));
        List.of(leader, follower).forEach(TestReplica::finishPurging);
        readCount = 0;

        ByteString key = putLargeDocuments().getFirst();
        PreparedWrite concurrent = leader.prepareWrite(List.of(Operations.createPatch(key, "second")));
        replicateWrite(List.of(Operations.createPatch(key, "first")));
        leader.applyWrite(concurrent, follower);

        assertThat(readCount).isZero();
        assertThat(follower.dumpRows()).isEqualTo(leader.dumpRows());
    }

    @Test
    void evaluationUsesTheRowsThatTheWorkerRead() {
        List<ByteString> keys = createKeys(3);
        follower.write(
                keys.stream().map(key -> Operations.createPut(key, "a b")).toList());
        PreparedWrite write = follower.prepareWrite(List.of(
                Operations.createPut(keys.get(0), "a b"),
                Operations.createPatch(keys.get(1), "title"),
                Operations.createDelete(keys.get(2)),
                Operations.createPut(Operations.createKey(1, "new"), "c")));
        readCount = 0;

        follower.applyWrite(write);

        assertThat(readCount).isZero();
    }

    @Test
    void followerRemovesARowThatTheLeaderHasAlreadyPurged() {
        ByteString key = Operations.createKey(0, "d");
        replicateWrite(List.of(Operations.createPut(key, "old text"), Operations.createWorkspaceDeletion(0)));
        replicateWrite(List.of(Operations.createReopening(0, leader.getAppliedVersion())));
        leader.finishPurging();

        replicateWrite(List.of(Operations.createDelete(key)));
        follower.finishPurging();

        assertThat(follower.dumpRows()).isEqualTo(leader.dumpRows());
    }

    @Test
    void versionCheckReadsRowsOnlyForAnOutdatedCandidate() {
        List<ByteString> keys = createKeys(50);
        replicateWrite(keys.stream().map(key -> Operations.createPut(key, "a")).toList());
        follower.reload();
        follower.loadVersionMap();
        List<Long> versions = LongStream.rangeClosed(1, 50).boxed().toList();
        CheckVersionsRequest check = CheckVersionsRequest.newBuilder()
                .setWorkspaceKey(Operations.WORKSPACES.getFirst())
                .addAllDocumentKeys(keys)
                .addAllCandidateVersions(versions)
                .build();
        readCount = 0;
        assertThat(follower.state.checkVersionsInMemory(check).getVersionsList())
                .isEqualTo(versions);
        assertThat(readCount).isZero();

        replicateWrite(List.of(Operations.createPatch(keys.get(0), "title"), Operations.createDelete(keys.get(1))));

        assertThat(follower.state.checkVersionsInMemory(check)).isNull();
        assertThat(follower.state.checkVersions(check).getVersionsList()).startsWith(51L, 0L, 3L);
    }

    @Test
    void workspacesBeyondTheMemoryBudgetAreReadFromTheirRows() {
        List<ByteString> workspaceKeys = IntStream.range(0, 4000)
                .mapToObj(index -> Keys.createWorkspaceKey("w".repeat(250) + index))
                .toList();
        replicateWrite(workspaceKeys.stream()
                .map(key -> Operations.createDelete(Keys.createDocumentKey(key, "d")))
                .toList());

        int inMemoryCount = 0;
        for (ByteString workspaceKey : workspaceKeys) {
            inMemoryCount += follower.state.checkVersionsInMemory(CheckVersionsRequest.newBuilder()
                                    .setWorkspaceKey(workspaceKey)
                                    .build())
                            == null
                    ? 0
                    : 1;
        }
        for (int index = 0; index < workspaceKeys.size(); index++) {
            CheckVersionsRequest check = CheckVersionsRequest.newBuilder()
                    .setWorkspaceKey(workspaceKeys.get(index))
                    .build();
            assertThat(follower.state.checkVersions(check).getWorkspace().getLatestVersion())
                    .isEqualTo(index + 1);
        }
        assertThat(inMemoryCount).isBetween(3000, 3300);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void legacyPatchesOfLargeRowsApplyInBoundedBatchesAndResumeAfterACrash(int formatVersion) {
        List<ByteString> keys = putLargeDocuments();
        List<WriteOperation> patches =
                keys.stream().map(key -> Operations.createPatch(key, "title")).toList();
        LogCommand command = leader.createLegacyCommand(patches, formatVersion);
        assertThat(leader.applyLegacyCommand(command)).hasSize(LARGE_DOCUMENT_COUNT);

        allowedBatchCount = 3;
        assertThatThrownBy(() -> follower.applyLegacyCommand(command)).hasMessage("crash");
        allowedBatchCount = Integer.MAX_VALUE;
        follower.reload();
        assertThat(follower.getAppliedVersion())
                .isStrictlyBetween((long) LARGE_DOCUMENT_COUNT, 2L * LARGE_DOCUMENT_COUNT);
        follower.applyLegacyCommand(command);

        assertThat(follower.dumpRows()).isEqualTo(leader.dumpRows());
        assertThat(batchSizes).allMatch(batchBytes -> batchBytes < 1 << 20);
    }

    @Test
    void stateCopyAndPurgeHandleFewLargeRowsAtATime() {
        List<ByteString> keys = putLargeDocuments();
        for (ByteString key : keys.subList(0, LARGE_DOCUMENT_COUNT / 4)) {
            WriteOperation.Builder patch = Operations.createPatch(key, "title").toBuilder();
            patch.getPatchBuilder().setReaders(StringList.getDefaultInstance());
            leader.write(patch.build());
        }
        assertThat(follower.copyBatch(leader)).isTrue();
        assertThat(maxReadBytes).isLessThan(1 << 20);

        leader.write(Operations.createWorkspaceDeletion(0));
        leader.runPurgeStep();
        assertThat(leader.countRows("texts")).isPositive();
        leader.finishPurging();
        assertThat(leader.countRows("texts")).isZero();
    }

    private List<ByteString> putLargeDocuments() {
        StringList readers = StringList.newBuilder()
                .addAllValues(IntStream.range(0, 1000)
                        .mapToObj(index -> "r".repeat(250) + index)
                        .toList())
                .build();
        List<ByteString> keys = createKeys(LARGE_DOCUMENT_COUNT);
        for (ByteString key : keys) {
            WriteOperation.Builder put = Operations.createPut(key, "a").toBuilder();
            put.getPutBuilder().setReaders(readers);
            replicateWrite(List.of(put.build()));
        }
        return keys;
    }

    private void replicateWrite(List<WriteOperation> operations) {
        leader.applyWrite(leader.prepareWrite(operations), follower);
    }

    private static List<ByteString> createKeys(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Operations.createKey(0, "d" + index))
                .toList();
    }

    private Database observeDatabase(Database database) {
        return (Database) Proxy.newProxyInstance(
                Database.class.getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    if (method.getName().matches("getValues?|openCursor|create.*Snapshot")) {
                        readCount++;
                    } else if (arguments != null && arguments[0] instanceof WriteBatch batch) {
                        if (allowedBatchCount-- == 0) {
                            throw new IllegalStateException("crash");
                        }
                        batchSizes.add(batch.getMutations().stream()
                                .mapToLong(mutation -> mutation instanceof WriteBatch.Put put ? put.value().length : 0)
                                .sum());
                    }
                    Object result = method.invoke(database, arguments);
                    if (method.getName().equals("getValues")) {
                        maxReadBytes = Math.max(
                                maxReadBytes,
                                ((List<?>) result)
                                        .stream()
                                                .mapToLong(value -> value instanceof byte[] row ? row.length : 0)
                                                .sum());
                    }
                    return result;
                });
    }
}
