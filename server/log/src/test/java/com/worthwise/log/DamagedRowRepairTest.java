package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.state.CopyRepair;
import com.worthwise.log.state.MemberCopies;
import com.worthwise.log.state.PartitionQueries;
import com.worthwise.log.state.TextStoreCopies;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.Transport;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rebuilds a replica whose only responding member cannot read the row of a document. */
final class DamagedRowRepairTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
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

    @Test
    void restoredRowRefusesVersionedPatchesUntilAPutSetsItsReaders() throws IOException {
        rebuildTarget(Map.of("first", document));
        WriteOperation.Builder patch = WriteOperation.newBuilder().setKey(KEY).setSourceVersion(2);
        patch.getPatchBuilder().getReadersBuilder().addValues("*");
        assertThat(target.write(patch.build()).getOutcome()).isEqualTo(Outcome.SOURCE_VERSIONS_LOST);

        target.write(
                Operations.createPut(KEY, "new").toBuilder().setSourceVersion(4).build());
        assertThat(target.write(patch.build()).getOutcome()).isEqualTo(Outcome.SOURCE_VERSIONS_LOST);

        target.write(createPut(5, "alice"));
        assertThat(target.write(patch.build()).getOutcome()).isEqualTo(Outcome.STALE_SOURCE_VERSION);
        assertThat(target.write(patch.setSourceVersion(6).build()).getOutcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail("A text store keeps no source versions, so an older put looks like the one that repairs the row")
    void restoredRowRefusesAnOlderPut() throws IOException {
        rebuildTarget(Map.of("first", document));

        assertThat(target.write(createPut(1, "*")).getOutcome()).isNotEqualTo(Outcome.APPLIED);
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

        rebuildTarget(Map.of(
                "first",
                Change.newBuilder().setKind(Change.Kind.DOCUMENT_TOMBSTONE).build()));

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
                        batch.build().toByteString(), new TextStoreCopies(this::queryMembers, transport), loop)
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
