package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.BackupSnapshot;
import com.worthwise.log.copy.CopyPlan;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.query.MemberComparison;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.VerifyPartitionRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A follower alternates between state copies and the log while its leader loads a backup. */
class CopyDuringRestoreTest {
    private static final int WORKSPACE_COUNT = 12;
    private static final long RESTORE_ID = 7;

    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void followerEndsWithTheRowsOfItsLeader(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestReplica source = createReplica();
        TestReplica leader = createReplica();
        TestReplica follower = createReplica();
        CopyPlan plan = new CopyPlan();
        boolean isLagging = false;

        for (RestoreStep.Builder step : createSteps(source, random)) {
            applyStep(leader, step);
            isLagging |= random.nextInt(3) == 0;
            if (!isLagging) {
                applyStep(follower, step);
            }
            for (int batchCount = random.nextInt(4); isLagging && batchCount > 0; batchCount--) {
                isLagging = !copyBatch(leader, follower, plan);
                plan = isLagging ? plan : new CopyPlan();
            }
            if (random.nextBoolean()) {
                (random.nextBoolean() ? leader : follower).finishPurging();
            }
        }
        while (isLagging) {
            isLagging = !copyBatch(leader, follower, plan);
        }

        assertThat(listContent(leader)).isNotEmpty().containsExactlyElementsOf(listContent(source));
        assertThat(listContent(follower)).containsExactlyElementsOf(listContent(source));
    }

    @Test
    void comparisonOfMembersIgnoresOnlyLaterChanges() {
        List<TestReplica> members = List.of(createReplica(), createReplica());
        for (TestReplica member : members) {
            for (String id : List.of("lost", "outdated", "edited", "outdated")) {
                member.write(Operations.createPut(Operations.createKey(0, id), "text " + member.getAppliedVersion()));
            }
            member.write(Operations.createPut(Operations.createKey(1, "deleted"), "text"));
        }
        VerifyPartitionRequest request = VerifyPartitionRequest.newBuilder()
                .setMinVersion(members.getFirst().getAppliedVersion())
                .addAllMemberAddresses(List.of("damaged:1", "ahead:1"))
                .build();
        members.getLast().write(Operations.createPut(Operations.createKey(0, "edited"), "later"));
        members.getLast().write(Operations.createPut(Operations.createKey(0, "created"), "later"));
        members.getLast().write(Operations.createWorkspaceDeletion(1));
        WriteBatch damage = new WriteBatch();
        damage.delete(LogTables.ROWS, Operations.createKey(0, "lost").toByteArray());
        ByteString outdatedKey = Operations.createKey(0, "outdated");
        DocumentRow row = members.getFirst().read(reader -> reader.readDocument(outdatedKey));
        damage.put(
                LogTables.ROWS,
                outdatedKey.toByteArray(),
                LogTables.encodeDocument(row.toBuilder().setVersion(2).build()));
        members.getFirst().database.write(damage);

        VerifyReplicaResponse response = MemberComparison.comparePages(
                request,
                members.stream()
                        .map(member -> ScanDocumentsResponse.newBuilder()
                                .addAllChanges(member.scan(KeyRanges.ALL_KEYS, 1 << 20))
                                .build())
                        .toList());

        assertThat(response.getCounts().getMissingCount()).isOne();
        assertThat(response.getCounts().getMismatchedCount()).isOne();
        assertThat(response.getExamplesList()).hasSize(2).allMatch(example -> example.contains("damaged:1"));
    }

    private static TestReplica createReplica() {
        return TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    }

    /** Writes to {@code source}, and returns the steps that load its base and two increments. */
    private static List<RestoreStep.Builder> createSteps(TestReplica source, SplittableRandom random) {
        List<RestoreStep.Builder> steps = new ArrayList<>();
        steps.add(RestoreStep.newBuilder().setBeginSequence(1));
        ObjectChain chain = null;
        for (int exportIndex = 0; exportIndex < 3; exportIndex++) {
            writeChanges(source, random);
            try (BackupSnapshot snapshot =
                    BackupSnapshot.openSnapshot(source.database, chain).orElseThrow()) {
                for (DataBlock block = snapshot.readBlock(); block != null; block = snapshot.readBlock()) {
                    steps.add(RestoreStep.newBuilder()
                            .setLoad(DataObject.newBuilder().addBlocks(block)));
                }
                chain = snapshot.describeChain();
            }
        }
        steps.add(RestoreStep.newBuilder().setFinishVersion(1L << 36));
        return steps;
    }

    /** Opens each workspace before the large pages, and deletes most of them afterwards. */
    private static void writeChanges(TestReplica source, SplittableRandom random) {
        List<ByteString> keys = IntStream.range(0, WORKSPACE_COUNT)
                .mapToObj(index -> Keys.createWorkspaceKey("trial-" + index))
                .toList();
        for (ByteString key : keys) {
            long deletedVersion =
                    source.read(reader -> reader.readWorkspace(key)).getDeletedVersion();
            WriteOperation.Builder opening =
                    Operations.createReopening(0, deletedVersion).toBuilder().setKey(key);
            source.write((deletedVersion == 0 ? opening.clearIfVersion() : opening).build());
            source.write(Operations.createPut(Keys.createDocumentKey(key, "page"), "a page"));
        }
        for (int count = 0; count < 25; count++) {
            ByteString key = Operations.createKey(0, "page-" + random.nextInt(40));
            byte[] content = new byte[100_000];
            random.nextBytes(content);
            source.write(
                    random.nextInt(4) == 0
                            ? Operations.createPatch(key, "title-" + count)
                            : Operations.createPut(key, HexFormat.of().formatHex(content)));
        }
        keys.stream()
                .filter(_ -> random.nextInt(4) > 0)
                .forEach(key -> source.write(Operations.createWorkspaceDeletion(0).toBuilder()
                        .setKey(key)
                        .build()));
    }

    private static void applyStep(TestReplica replica, RestoreStep.Builder step) {
        long index = replica.state.getApplied().position().getAppliedIndex() + 1;
        assertThat(replica.state.applyRestoreStep(
                        index,
                        LogCommand.newBuilder()
                                .setLogTimeMillis(index)
                                .setRestore(step.setRestoreId(RESTORE_ID))
                                .build()))
                .isEmpty();
    }

    /** Returns true after the last batch. */
    private static boolean copyBatch(TestReplica leader, TestReplica follower, CopyPlan plan) {
        ByteString response = leader.state.readCopyBatch(
                plan.createRequests(follower.state.createCopyRequest()).getFirst());
        plan.recordResponse(response);
        return follower.state.applyCopyBatch(response);
    }

    /** Returns the documents in version order, and the states of the workspaces. */
    private static List<String> listContent(TestReplica replica) {
        List<String> content = new ArrayList<>();
        CopyCursor.Builder cursor = CopyCursor.newBuilder();
        CopyBatch batch;
        do {
            batch = LogTables.parseMessage(
                    CopyBatch.parser(),
                    replica.state.readCopyBatch(cursor.build().toByteString()));
            batch.getDocumentsList()
                    .forEach(document -> content.add(document.getRow().getVersion() + " "
                            + Keys.getDocumentId(document.getKey()) + " "
                            + document.getPageText().hashCode()));
            cursor.setAfterVersion(batch.getThroughVersion());
        } while (!batch.hasPartition());
        for (int index = 0; index < WORKSPACE_COUNT; index++) {
            ByteString key = Keys.createWorkspaceKey("trial-" + index);
            content.add(replica.read(reader -> Changes.createWorkspaceState(reader.readWorkspace(key)))
                    .toString());
        }
        return content;
    }
}
