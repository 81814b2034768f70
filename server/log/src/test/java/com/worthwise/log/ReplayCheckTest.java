package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.DiskException;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Applies the entries of an intact replica to a state copy with an altered row. */
final class ReplayCheckTest {
    private static final ByteString KEY = Operations.createKey(0, "page");

    private final TestReplica source = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica target = createEmptyReplica();

    @Test
    void hintFromBeforeTheCopyRestoresALostRow() throws IOException {
        source.write(createPut(3));
        PreparedWrite write = prepareBeforeAnotherWrite(createPut(4));
        copyState(ReplayCheckTest::loseRow);

        assertThat(target.applyWrite(write)).isEqualTo(source.applyWrite(write));
    }

    @Test
    void hintFromBeforeTheCopyRestoresAWorkspaceThatWasReconstructedAsDeleted() throws IOException {
        PreparedWrite write = prepareAndReconstructWorkspace();

        assertThat(target.applyWrite(write)).isEqualTo(source.applyWrite(write));
    }

    @Test
    void copyOfARepairedStateRefusesAnEntryWhoseHintIsOutdated() throws IOException {
        PreparedWrite write = source.prepareWrite(List.of(createPut(4)));
        source.write(createPut(3));
        copyState(ReplayCheckTest::loseRow);
        TestReplica secondCopy = createEmptyReplica();
        secondCopy.copyBatch(target);

        assertThatThrownBy(() -> secondCopy.applyWrite(write))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("documentId=page");
    }

    @Test
    void entryAfterTheRepairIsEvaluatedAgainstTheLostRow() throws IOException {
        PreparedWrite write = source.prepareWrite(List.of(createPut(4)));
        source.write(createPut(3));
        copyState(ReplayCheckTest::loseRow);
        putOtherDocument(target);

        assertThat(target.applyWrite(write).getFirst().getOutcome()).isEqualTo(Outcome.SOURCE_VERSIONS_LOST);
    }

    @Test
    void hintOfAnEntryThatIsAppendedAfterTheRepairReplacesALostRow() throws IOException {
        source.write(createPut(3));
        PreparedWrite write = prepareBeforeAnotherWrite(createPut(4));
        copyState(ReplayCheckTest::loseRow);
        putOtherDocument(source);
        putOtherDocument(target);

        assertThat(target.applyWrite(write)).isEqualTo(source.applyWrite(write));
    }

    @Test
    void hintOfAnEntryThatIsAppendedAfterTheRepairReplacesAReconstructedWorkspace() throws IOException {
        PreparedWrite write = prepareAndReconstructWorkspace();
        putOtherDocument(source);
        putOtherDocument(target);

        assertThat(target.applyWrite(write)).isEqualTo(source.applyWrite(write));
        assertThat(target.countRows("changes")).isEqualTo(source.countRows("changes"));
    }

    @Test
    @ExpectedToFail("Only the lost text shows whether the restore changed it")
    void restoreWithoutAComparisonKeepsItsOutcomeIfTheTextIsLost() throws IOException {
        WriteOperation put = Operations.createPut(KEY, "text");
        PreparedWrite restore = source.prepareWrite(
                List.of(put.toBuilder().setRestore(Restore.getDefaultInstance()).build()));
        source.write(put);
        copyState(batch -> batch.getDocumentsBuilder(0).clearPageText().setIncomplete(true));

        assertThat(target.applyWrite(restore)).isEqualTo(source.applyWrite(restore));
    }

    private PreparedWrite prepareAndReconstructWorkspace() throws IOException {
        ByteString workspaceKey = Keys.getWorkspaceKey(KEY);
        long version = source.write(WriteOperation.newBuilder()
                        .setKey(workspaceKey)
                        .setPutWorkspace(PutWorkspace.getDefaultInstance())
                        .build())
                .getVersion();
        PreparedWrite write = prepareBeforeAnotherWrite(createPut(1));
        copyState(batch -> batch.getWorkspacesBuilder(0)
                .clearRow()
                .addIndexEntriesBuilder()
                .setVersion(version));
        return write;
    }

    private PreparedWrite prepareBeforeAnotherWrite(WriteOperation operation) {
        PreparedWrite write = source.prepareWrite(List.of(operation));
        putOtherDocument(source);
        return write;
    }

    /** The members' logs end one entry after the copied state. */
    private void copyState(Consumer<CopyBatch.Builder> alteration) throws IOException {
        CopyBatch.Builder batch =
                CopyBatch.parseFrom(source.state.readCopyBatch(target.state.createCopyRequest())).toBuilder();
        batch.getSourcePositionBuilder()
                .setReplayCheckIndex(batch.getSourcePosition().getAppliedIndex() + 1);
        alteration.accept(batch);
        target.state.applyCopyBatch(batch.build().toByteString());
    }

    private static void loseRow(CopyBatch.Builder batch) {
        long version = batch.getDocuments(0).getRow().getVersion();
        batch.getDocumentsBuilder(0)
                .clearPageText()
                .setRow(DocumentRow.newBuilder().setVersion(version).setLost(true));
    }

    private static void putOtherDocument(TestReplica replica) {
        replica.write(Operations.createPut(Operations.createKey(1, "other"), "other text"));
    }

    private static WriteOperation createPut(long sourceVersion) {
        return Operations.createPut(KEY, "text " + sourceVersion).toBuilder()
                .setSourceVersion(sourceVersion)
                .build();
    }

    private static TestReplica createEmptyReplica() {
        return new TestReplica(TestReplica.createSimulatedDisk(), "copy", Operations.PARTITION_ID);
    }
}
