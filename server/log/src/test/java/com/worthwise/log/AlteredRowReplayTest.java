package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.log.legacy.LegacyWrites;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.DiskException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies the entries of an intact replica to a state copy with an altered row. */
final class AlteredRowReplayTest {
    private static final ByteString KEY = Operations.createKey(0, "page");

    private final TestReplica source = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica target = createEmptyReplica();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entryReplacesALostRow(boolean isReadBeforeThePreviousWrite) throws IOException {
        PreparedWrite earlyWrite = source.prepareWrite(List.of(createPut(4)));
        source.write(createPut(3));
        PreparedWrite write = isReadBeforeThePreviousWrite ? earlyWrite : prepareBeforeAnotherWrite(createPut(4));
        copyState(AlteredRowReplayTest::loseRow);

        source.applyWrite(write, target);

        assertThat(target.dumpRows()).isEqualTo(source.dumpRows());
    }

    @Test
    void entryReplacesAWorkspaceThatWasReconstructedAsDeleted() throws IOException {
        PreparedWrite write = prepareAndReconstructWorkspace();

        source.applyWrite(write, target);

        target.finishPurging();
        assertThat(target.dumpRows()).isEqualTo(source.dumpRows());
    }

    @Test
    void copyOfARepairedStateRefusesALegacyEntryOnTheLostRow() throws IOException {
        LogCommand command = source.createLegacyCommand(List.of(createPut(4)), 3);
        source.write(createPut(3));
        copyState(AlteredRowReplayTest::loseRow);
        TestReplica secondCopy = createEmptyReplica();
        secondCopy.copyBatch(target);
        long index = secondCopy.state.getApplied().position().getAppliedIndex() + 1;

        assertThat(LegacyWrites.findReplayConflict(
                        secondCopy.state, () -> new TreeMap<>(Map.of(index, command.toByteString()))))
                .hasValueSatisfying(conflict -> assertThat(conflict.cause()).contains("documentId=page"));
        assertThatThrownBy(() -> secondCopy.applyCommand(command))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("documentId=page");
    }

    @Test
    void legacyEntryAfterTheRepairIsEvaluatedAgainstTheLostRow() throws IOException {
        LogCommand command = source.createLegacyCommand(List.of(createPut(4)), 3);
        source.write(createPut(3));
        copyState(AlteredRowReplayTest::loseRow);
        putOtherDocument(target);

        assertThat(target.applyLegacyCommand(command).getFirst().getOutcome()).isEqualTo(Outcome.SOURCE_VERSIONS_LOST);
    }

    @Test
    void replicaThatLacksACommittedVersionReportsCorruption() {
        TestReplica diverged = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
        source.write(createPut(3));

        assertThatThrownBy(() -> source.applyWrite(source.prepareWrite(List.of(createPut(4))), diverged))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining("appliedVersion=0 leaderAppliedVersion=1");
    }

    @Test
    void restoreWithoutAComparisonKeepsItsOutcomeIfTheTextIsLost() throws IOException {
        WriteOperation put = Operations.createPut(KEY, "text");
        PreparedWrite restore = source.prepareWrite(
                List.of(put.toBuilder().setRestore(Restore.getDefaultInstance()).build()));
        source.write(put);
        copyState(batch -> batch.getDocumentsBuilder(0).clearPageText().setIncomplete(true));

        assertThat(source.applyWrite(restore, target).getFirst().getUnchanged()).isTrue();
        assertThat(target.getAppliedVersion()).isEqualTo(source.getAppliedVersion());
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
                .setVersion(version)
                .setLogTimeMillis(source.read(reader -> reader.readWorkspace(workspaceKey))
                        .getOpenedLogTimeMillis()));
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
