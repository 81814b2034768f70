package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.BackupDocuments;
import com.worthwise.log.copy.BackupSnapshot;
import com.worthwise.log.erasure.BaseTextEraser;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.log.write.WritePreparer;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.SystemClock;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class TextDeltaTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
    private static final String BASE = "a".repeat(100) + " " + "b".repeat(100) + " " + "c".repeat(100);

    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica replica = TestReplica.createInitialized(disk);
    private final WritePreparer preparer = new WritePreparer(replica.state, new WriteMemory(0));
    private final long baseVersion = replica.write(encodePut(BASE)).getVersion();

    @Test
    void concurrentDeltasOnOneBaseApplyInAnyOrder() {
        WriteOperation first = encodePut(BASE + " first");
        WriteOperation second = encodePut("second " + BASE);
        assertThat(List.of(first, second))
                .allMatch(operation -> operation.getPut().hasDelta());

        replica.write(second);
        assertThat(readText()).isEqualTo("second " + BASE);
        replica.write(List.of(second, Operations.createPatch(KEY, "title"), first));
        assertThat(readText()).isEqualTo(BASE + " first");
    }

    @Test
    void backupLacksTheTextThatADeltaHasReplaced() {
        replica.write(Operations.createPut(KEY, BASE + " secret"));
        replica.write(encodePut(BASE + " public"));
        assertThat(Operations.decodeText(replica.state.readStoredText(KEY).page()))
                .contains("secret");

        try (BackupSnapshot snapshot =
                BackupSnapshot.openSnapshot(replica.database, null).orElseThrow()) {
            CopyBatch.Document document = LogTables.parseMessage(
                            CopyBatch.parser(), snapshot.readBlock().getRows())
                    .getDocuments(0);

            assertThat(Operations.decodeText(document.getPageText())).doesNotContain("secret");
            assertThat(Operations.decodeText(BackupDocuments.createRestoreOperation(document, KEY)
                            .getPut()
                            .getPageText()))
                    .isEqualTo(BASE + " public");
        }
    }

    @Test
    void erasedChunkOfTheBaseReachesNoConcurrentDeltaAndNoStore() {
        String text = BASE + " removed";
        long version = replica.write(Operations.createPut(KEY, text)).getVersion();
        WriteOperation delayed = encodePut(text + " delayed");
        replica.write(encodePut(text + " first"));
        replica.write(encodePut(BASE + " second"));

        new BaseTextEraser(replica.database).commitStep(prepareErasure());

        Change stored = replica.read(reader -> PartitionQueries.getDocument(reader, KEY))
                .getDocument();
        assertThat(new String(new PageText(stored.getPageText()).readText(), StandardCharsets.UTF_8))
                .contains("a".repeat(100))
                .doesNotContain("removed");
        assertThat(prepareErasure().replacements()).isEmpty();
        assertThat(replica.write(delayed).getOutcome()).isEqualTo(Outcome.BASE_REPLACED);
        assertThat(readText()).isEqualTo(BASE + " second");
        assertThat(replica.fetch(Operations.createFetch(Operations.PARTITION_ID, KeyRanges.ALL_KEYS, version))
                        .getChangesList())
                .map(TextDeltaTest::decodeText)
                .containsExactly(BASE + " second");
    }

    @Test
    void erasureReadsOnlyTheTextsThatHaveChangedSinceTheLastOne() {
        long version = replica.write(encodePut(BASE + " edit")).getVersion();

        assertThat(replica.read(reader -> BaseTextEraser.prepareStep(reader, ByteString.EMPTY, version - 1))
                        .replacements())
                .hasSize(1);
        assertThat(replica.read(reader -> BaseTextEraser.prepareStep(reader, ByteString.EMPTY, version))
                        .replacements())
                .isEmpty();
    }

    @Test
    void slowErasureDoesNotRestoreWhatAConcurrentOneHasErased() {
        replica.write(Operations.createPut(KEY, BASE + " secret first"));
        replica.write(encodePut(BASE + " secret second"));
        BaseTextEraser.Step slowStep = prepareErasure();
        assertThat(slowStep.replacements()).hasSize(1);
        replica.write(encodePut(BASE + " public second"));
        new BaseTextEraser(replica.database).commitStep(prepareErasure());

        new BaseTextEraser(replica.database).commitStep(slowStep);

        assertThat(Operations.decodeText(replica.state.readStoredText(KEY).page()))
                .contains("a".repeat(100))
                .doesNotContain("secret");
        assertThat(readText()).isEqualTo(BASE + " public second");
    }

    @Test
    void erasureDoesNotRestoreABaseThatWasReplacedMeanwhile() {
        replica.write(encodePut(BASE + " edit"));
        BaseTextEraser.Step step = prepareErasure();
        assertThat(step.replacements()).hasSize(1);
        replica.write(Operations.createPut(KEY, "other text"));

        new BaseTextEraser(replica.database).commitStep(step);

        assertThat(readText()).isEqualTo("other text");
    }

    @Test
    void deltaOnAReplacedOrDeletedBaseHasNoEffect() {
        WriteOperation delta = encodePut(BASE + " edit");
        replica.write(Operations.createPut(KEY, "other " + BASE));
        assertThat(replica.write(delta).getOutcome()).isEqualTo(Outcome.BASE_REPLACED);
        assertThat(readText()).isEqualTo("other " + BASE);

        delta = encodePut(BASE + " edit");
        replica.write(Operations.createDelete(KEY));
        assertThat(replica.write(delta).getOutcome()).isEqualTo(Outcome.BASE_REPLACED);

        replica.write(encodePut(BASE));
        long deletedVersion =
                replica.write(Operations.createWorkspaceDeletion(0)).getVersion();
        long version =
                replica.write(Operations.createReopening(0, deletedVersion)).getVersion();
        assertThat(replica.write(encodePut(BASE + " edit")).getOutcome()).isEqualTo(Outcome.BASE_REPLACED);
        assertThat(replica.getAppliedVersion()).isEqualTo(version);
    }

    @Test
    void encodesPagesWhileAPageOfTheDocumentIsUnapplied() {
        CompletableFuture<Void> response = new CompletableFuture<>();
        assertThat(encodePut("rewritten text", response).getPut().hasPageText()).isTrue();

        assertThat(encodePut(BASE + " edit").getPut().hasPageText()).isTrue();
        response.completeExceptionally(new IllegalStateException("refused"));
        assertThat(encodePut(BASE + " edit").getPut().hasDelta()).isTrue();
    }

    @Test
    void pageWithTheTextOfTheBaseReplacesTheDelta() {
        replica.write(encodePut(BASE + "\n"));
        assertThat(replica.countRows("texts")).isEqualTo(2);

        replica.write(Operations.createPut(KEY, BASE));

        assertThat(readText()).isEqualTo(BASE);
        assertThat(replica.countRows("texts")).isEqualTo(1);
    }

    @Test
    void feedOmitsTheBaseOnlyForAStoreThatHasIt() {
        replica.write(encodePut(BASE + " edit"));
        replica.write(Operations.createPatch(KEY, "title"));
        FetchChangesRequest.Builder request =
                Operations.createFetch(Operations.PARTITION_ID, KeyRanges.ALL_KEYS, baseVersion);

        assertThat(replica.fetch(request).getChangesList())
                .map(TextDeltaTest::decodeText)
                .containsExactly(BASE + " edit", BASE + " edit");
        assertThat(replica.fetch(request.setOmitUnchangedText(true)).getChangesList())
                .noneMatch(Change::hasPageText)
                .map(change -> change.getDelta().hasLiterals())
                .containsExactly(true, false);
        replica.reload();
        assertThat(replica.fetch(request).getChangesList())
                .map(TextDeltaTest::decodeText)
                .containsExactly(BASE + " edit");
    }

    @Test
    void feedSkipsASupersededDeltaOnlyAfterItsBaseWasReplaced() {
        replica.write(encodePut(BASE + " first"));
        replica.write(encodePut(BASE + " second"));
        FetchChangesRequest.Builder request =
                Operations.createFetch(Operations.PARTITION_ID, KeyRanges.ALL_KEYS, baseVersion);

        assertThat(replica.fetch(request).getMayHaveSkipped()).isFalse();
        assertThat(replica.fetch(request).getChangesList())
                .map(TextDeltaTest::decodeText)
                .containsExactly(BASE + " first", BASE + " second");

        replica.write(Operations.createPut(KEY, "other " + BASE));
        replica.write(encodePut(BASE + " third"));
        assertThat(replica.fetch(request).getMayHaveSkipped()).isTrue();
        assertThat(replica.fetch(request).getChangesList())
                .map(TextDeltaTest::decodeText)
                .containsExactly("other " + BASE, BASE + " third");
    }

    @Test
    void feedOmitsTheTextUpToTheCompleteVersionFromMemoryAndFromTheIndex() {
        long editVersion = replica.write(encodePut(BASE + " edit")).getVersion();
        replica.write(Operations.createPatch(KEY, "title"));
        FetchChangesRequest.Builder request =
                Operations.createFetch(Operations.PARTITION_ID, KeyRanges.ALL_KEYS, editVersion);

        for (int pass = 0; pass < 2; pass++) {
            assertThat(decodeText(replica.fetch(request.setCompleteVersion(baseVersion - 1))
                            .getChanges(0)))
                    .isEqualTo(BASE + " edit");
            Change withLiterals =
                    replica.fetch(request.setCompleteVersion(editVersion - 1)).getChanges(0);
            assertThat(withLiterals.getDelta().hasLiterals()).isTrue();
            Change withoutText =
                    replica.fetch(request.setCompleteVersion(editVersion)).getChanges(0);
            assertThat(withoutText.hasPageText() || withoutText.getDelta().hasLiterals())
                    .isFalse();
            replica.reload();
        }
    }

    @Test
    void copyOmitsTheTextThatTheReceiverHas() throws IOException {
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        assertCopyIsEqual(copy, 1);
        for (WriteOperation operation : List.of(encodePut(BASE + " edit"), Operations.createPatch(KEY, "title"))) {
            replica.write(operation);
            ByteString page = replica.state.readCopyBatch(copy.state.createCopyRequest());
            CopyBatch.Document document = CopyBatch.parseFrom(page).getDocuments(0);

            assertThat(document.hasPageText()).isFalse();
            assertThat(document.hasLiterals()).isEqualTo(operation.hasPut());
            assertCopyIsEqual(copy, 2);
            TestReplica empty = new TestReplica(disk, "empty-" + operation.hasPut(), Operations.PARTITION_ID);
            assertThatThrownBy(() -> empty.state.applyCopyBatch(page)).isInstanceOf(DiskException.class);
        }
    }

    @Test
    void warmUpRunsOneRoundAtATimeWritesNothingAndEnds() {
        LogCommand command = replica.evaluateWrite(replica.prepareWrite(List.of(encodePut(BASE + " edit"))))
                .command();
        replica.applyCommand(command);
        WriteOutcomes changes = WriteOutcomes.newBuilder()
                .addAllChanges(Collections.nCopies(8, command.getOutcomes().getChanges(0)))
                .build();
        Object expectedRows = replica.dumpRows();
        List<Runnable> tasks = new ArrayList<>();
        LeaderWarmUp warmUp = new LeaderWarmUp(tasks::add, new SystemClock());

        int roundCount = 0;
        for (int index = 0; index < 3000; index++) {
            warmUp.offerChanges(replica.state, changes);
            warmUp.offerChanges(replica.state, changes);
            assertThat(tasks).hasSizeLessThan(2);
            roundCount += tasks.size();
            tasks.forEach(Runnable::run);
            tasks.clear();
        }

        assertThat(roundCount).isEqualTo(2000);
        assertThat(replica.dumpRows()).isEqualTo(expectedRows);
    }

    @Test
    void copyFollowsADeltaUntilItsDeletion() {
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        for (WriteOperation removal : List.of(Operations.createDelete(KEY), Operations.createWorkspaceDeletion(0))) {
            replica.write(encodePut(BASE));
            replica.write(encodePut(BASE + " edit"));
            assertCopyIsEqual(copy, 2);
            replica.write(removal);
            assertCopyIsEqual(copy, 0);
        }
    }

    private void assertCopyIsEqual(TestReplica copy, int expectedTextRowCount) {
        assertThat(copy.copyBatch(replica)).isTrue();
        replica.finishPurging();
        copy.finishPurging();
        assertThat(copy.dumpRows()).isEqualTo(replica.dumpRows());
        assertThat(copy.countRows("texts")).isEqualTo(expectedTextRowCount);
    }

    private WriteOperation encodePut(String text) {
        return encodePut(text, CompletableFuture.completedFuture(null));
    }

    private WriteOperation encodePut(String text, CompletableFuture<?> response) {
        WriteOperation.Builder operation = Operations.createPut(KEY, text).toBuilder();
        operation.getPutBuilder().setEditedText(PageText.compressText(text.getBytes(StandardCharsets.UTF_8)));
        return preparer.prepareWrite(List.of(operation.build()), response)
                .operations()
                .getFirst()
                .request();
    }

    private BaseTextEraser.Step prepareErasure() {
        return replica.read(reader -> BaseTextEraser.prepareStep(reader, ByteString.EMPTY, 0));
    }

    private String readText() {
        return decodeText(replica.read(reader -> PartitionQueries.getDocument(reader, KEY))
                .getDocument());
    }

    private static String decodeText(Change document) {
        return new String(DocumentText.fromChange(document).readText(), StandardCharsets.UTF_8);
    }
}
