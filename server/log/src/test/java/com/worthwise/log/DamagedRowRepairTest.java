package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.query.ListingQueries;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.repair.CopyRepair;
import com.worthwise.log.repair.MemberCopies;
import com.worthwise.log.repair.TextStoreCopies;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FieldSource;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.Transport;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds a replica whose only responding member cannot read the row of a document. */
final class DamagedRowRepairTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
    private static final Change TOMBSTONE =
            Change.newBuilder().setKind(Change.Kind.DOCUMENT_TOMBSTONE).build();
    private static final String WAIT_MESSAGE = "no replica has supplied";

    private final TestReplica source = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica target =
            new TestReplica(TestReplica.createSimulatedDisk(), "target", Operations.PARTITION_ID);
    private DiskException failure = new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch", null);
    private boolean allMembersRespond = true;
    private Change document = Change.getDefaultInstance();

    @BeforeEach
    void putDocument() {
        source.write(createPut(3, "alice"));
        document =
                source.read(reader -> PartitionQueries.getDocument(reader, KEY)).getDocument();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesVersionedWritesUntilAnOverwritingRestore(boolean storeHasDocument) throws IOException {
        rebuildTarget(Map.of("first", storeHasDocument ? document : TOMBSTONE));
        WriteOperation.Builder patch = WriteOperation.newBuilder().setKey(KEY).setSourceVersion(2);
        patch.getPatchBuilder().getReadersBuilder().addValues("*");
        List<WriteOperation> olderWrites = List.of(
                createPut(1, "*"),
                patch.build(),
                Operations.createDelete(KEY).toBuilder().setSourceVersion(2).build(),
                createRestore(createPut(2, "*"), false));
        WriteOperation putWithoutReaders = Operations.createPut(KEY, "new");

        assertOutcomes(olderWrites, Outcome.SOURCE_VERSIONS_LOST);
        assertOutcomes(List.of(putWithoutReaders, createRestore(putWithoutReaders, true)), Outcome.APPLIED);
        assertOutcomes(olderWrites, Outcome.SOURCE_VERSIONS_LOST);

        WriteOperation onlyReaders = createPut(0, "alice").toBuilder()
                .clearSourceVersion()
                .setRestore(Restore.newBuilder().setOverwrite(true))
                .build();
        WriteOperation onlySourceVersions =
                createRestore(putWithoutReaders.toBuilder().setSourceVersion(3).build(), true);
        for (WriteOperation incompleteRestore : List.of(onlyReaders, onlySourceVersions)) {
            assertOutcomes(List.of(incompleteRestore), Outcome.APPLIED);
            assertOutcomes(olderWrites, Outcome.SOURCE_VERSIONS_LOST);
        }

        assertOutcomes(List.of(createRestore(createPut(3, "alice"), true)), Outcome.APPLIED);
        assertOutcomes(olderWrites, Outcome.STALE_SOURCE_VERSION);
        assertOutcomes(List.of(patch.setSourceVersion(6).build()), Outcome.APPLIED);
    }

    @Test
    void exportDoesNotListARestoredRowAsUnversioned() throws IOException {
        rebuildTarget(Map.of("first", document));
        ListDocumentsRequest request = ListDocumentsRequest.newBuilder()
                .setWorkspaceKey(Keys.getWorkspaceKey(KEY))
                .setLimit(10)
                .build();

        ListRecordsResponse response = target.read(reader -> ListingQueries.listRecords(reader, request));

        assertThat(response.getRecordsList())
                .anyMatch(record -> record.getDocument().getKey().equals(KEY) && record.getSourcesLost());
    }

    @Test
    void restoreCarriesTheMarkOfLostSources() {
        TestReplica copy = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
        WriteOperation.Builder restore = Operations.createPut(KEY, "new").toBuilder();
        copy.write(restore.build());
        restore.getRestoreBuilder().setSourcesLost(true);

        copy.write(restore.build());

        assertThat(copy.write(createPut(1, "*")).getOutcome()).isEqualTo(Outcome.SOURCE_VERSIONS_LOST);
        assertThat(copy.write(restore.build()).getUnchanged()).isTrue();
    }

    @Test
    void restoredRowRefusesAnOlderPut() throws IOException {
        rebuildTarget(Map.of("first", document));

        assertThat(target.write(createPut(1, "*")).getOutcome()).isNotEqualTo(Outcome.APPLIED);
    }

    @Test
    void entryOfAnEarlierReleaseStillReplacesALostRow() throws IOException {
        rebuildTarget(Map.of("first", TOMBSTONE));

        target.writeLegacyEntry(List.of(createPut(4, "alice")), 1);

        assertOutcomes(List.of(createPut(1, "*")), Outcome.STALE_SOURCE_VERSION);
    }

    @Test
    void waitNamesTheSilentTextNodeAndTheRemedy() {
        assertThatThrownBy(() -> rebuildTarget(Map.of("first", Change.getDefaultInstance())))
                .hasMessageContaining(
                        "start the text node at second, with an empty data directory if its disk is lost");
    }

    @Test
    void readErrorLosesNeitherTheRowNorItsSourceVersions() {
        failure = DiskException.createReadError(
                new DiskException(DiskException.Kind.IO_ERROR, "Input/output error", null));
        Change absent = Change.getDefaultInstance();

        assertThatThrownBy(() -> rebuildTarget(Map.of("first", absent, "second", absent)))
                .hasMessageContaining(WAIT_MESSAGE);
        assertThatThrownBy(() -> rebuildTarget(Map.of("first", document))).hasMessageContaining(WAIT_MESSAGE);
    }

    @Test
    void waitsForASilentMemberThatHasTheSourceVersions() {
        allMembersRespond = false;

        assertThatThrownBy(() -> rebuildTarget(Map.of("first", document))).hasMessageContaining(WAIT_MESSAGE);
    }

    @Test
    void waitsForASilentTextStoreOnlyUntilAnotherConfirmsTheDeletion() throws IOException {
        assertThatThrownBy(() -> rebuildTarget(Map.of("first", Change.getDefaultInstance())))
                .hasMessageContaining(WAIT_MESSAGE);

        rebuildTarget(Map.of("first", TOMBSTONE));

        assertThat(target.getAppliedVersion()).isEqualTo(source.getAppliedVersion());
    }

    /** A text replica that is not in {@code responsesByAddress} does not respond. */
    private void rebuildTarget(Map<String, Change> responsesByAddress) throws IOException {
        CopyBatch.Builder batch =
                CopyBatch.parseFrom(source.state.readCopyBatch(target.state.createCopyRequest())).toBuilder();
        batch.getDocumentsBuilder(0)
                .clearPageText()
                .setIncomplete(true)
                .setRow(DocumentRow.newBuilder()
                        .setVersion(document.getVersion())
                        .setLost(true));
        Transport transport = createProxy(
                Transport.class,
                (_, _, arguments) -> responsesByAddress.containsKey(arguments[0])
                        ? CompletableFuture.completedFuture(responsesByAddress.get(arguments[0]))
                        : CompletableFuture.failedFuture(new IOException("connection refused")));
        EventLoop loop = createProxy(EventLoop.class, (_, _, arguments) -> {
            ((Runnable) arguments[0]).run();
            return null;
        });
        target.state.applyCopyBatch(CopyRepair.completeBatch(
                        batch.build().toByteString(),
                        new TextStoreCopies(this::queryMembers, transport, _ -> false),
                        loop)
                .join());
    }

    private CompletableFuture<RepairSource.Answers> queryMembers(ByteString query) {
        Database.Snapshot snapshot = createProxy(Database.Snapshot.class, (_, method, _) -> {
            if (method.getName().equals("close")) {
                return null;
            }
            throw failure;
        });
        RepairRows.Builder shard = RepairRows.newBuilder();
        shard.addTextReplicasBuilder().setAddress("first");
        shard.addTextReplicasBuilder().setAddress("second");
        ByteString rows = MemberCopies.readRepairRows(createProxy(Database.class, (_, _, _) -> snapshot), query)
                .concat(shard.build().toByteString());
        return CompletableFuture.completedFuture(
                new RepairSource.Answers(List.of(new RepairSource.Answer(rows, false)), allMembersRespond));
    }

    private void assertOutcomes(List<WriteOperation> operations, Outcome expected) {
        assertThat(target.write(operations)).extracting(WriteResult::getOutcome).containsOnly(expected);
    }

    private static WriteOperation createRestore(WriteOperation put, boolean overwrite) {
        FieldSource source = FieldSource.newBuilder()
                .setSourceVersion(put.getSourceVersion())
                .build();
        return put.toBuilder()
                .clearSourceVersion()
                .setRestore(Restore.newBuilder().setOverwrite(overwrite).addAllSources(Collections.nCopies(4, source)))
                .build();
    }

    private static WriteOperation createPut(long sourceVersion, String reader) {
        WriteOperation.Builder put =
                Operations.createPut(KEY, "text").toBuilder().setSourceVersion(sourceVersion);
        put.getPutBuilder().clearReaders().getReadersBuilder().addValues(reader);
        return put.build();
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
