package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKey;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createShard;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.store.metadata.MetadataStoreFactory;
import com.worthwise.store.text.TextStoreFactory;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VerificationTest {
    private static final List<ByteString> KEYS = createKeys(WORKSPACE, 20);
    private static final StoreFactory TEXT_FACTORY =
            new TextStoreFactory(new Simulation(1).startNode("unused:1", Settings.DEFAULTS), null);
    private static final Table TEXT_DOCUMENTS = TEXT_FACTORY.getDocumentTable();
    private static final Table PAGES = TEXT_FACTORY.getDetailTables().getFirst();
    private static final Table METADATA = new MetadataStoreFactory().getDocumentTable();

    private final StoreCluster cluster = new StoreCluster(
            1,
            Settings.DEFAULTS.with(StoreSettings.BATCH_BYTES, "500"),
            createShard(Role.TEXT, ALL_KEYS, 1),
            createShard(Role.METADATA, ALL_KEYS, 2));

    @BeforeEach
    void writeDocuments() {
        KEYS.forEach(key -> cluster.log.putDocument(key, "text of " + Keys.getDocumentId(key)));
        cluster.assertConverged();
    }

    @Test
    void findsPlantedMetadataDifferences() {
        byte[] deletedRow = readRow(2, METADATA, KEYS.get(0));
        byte[] outdatedRow = readRow(2, METADATA, KEYS.get(1));
        byte[] alteredRow = readRow(2, METADATA, KEYS.get(2));
        alteredRow[alteredRow.length - 1] ^= 1;
        cluster.log.deleteDocument(KEYS.get(0));
        cluster.log.patchTitle(KEYS.get(1), "patched");
        cluster.waitUntilInSync();
        WriteBatch batch = new WriteBatch();
        batch.put(METADATA, KEYS.get(0).toByteArray(), deletedRow);
        batch.put(METADATA, createKey("never written").toByteArray(), deletedRow);
        batch.put(METADATA, KEYS.get(1).toByteArray(), outdatedRow);
        batch.put(METADATA, KEYS.get(2).toByteArray(), alteredRow);
        batch.delete(METADATA, KEYS.getLast().toByteArray());
        cluster.getHandle(2).getDatabase().write(batch);

        assertThat(cluster.verifyReplica(2)).isEqualTo(createCounts(19, 1, 2, 2));
    }

    @Test
    void findsPlantedPageDifferences() {
        byte[] alteredPage = readRow(1, PAGES, KEYS.get(0));
        alteredPage[alteredPage.length - 1] ^= 1;
        WriteBatch batch = new WriteBatch();
        batch.put(PAGES, KEYS.get(0).toByteArray(), alteredPage);
        batch.delete(PAGES, KEYS.get(7).toByteArray());
        batch.put(PAGES, createKey("never written").toByteArray(), alteredPage);
        cluster.getHandle(1).getDatabase().write(batch);

        assertThat(cluster.verifyReplica(1)).isEqualTo(createCounts(20, 1, 1, 1));
    }

    @Test
    void findsRowOfDeletedWorkspace() {
        WriteBatch batch = new WriteBatch();
        batch.put(TEXT_DOCUMENTS, KEYS.get(3).toByteArray(), readRow(1, TEXT_DOCUMENTS, KEYS.get(3)));
        cluster.log.deleteWorkspace(WORKSPACE);
        cluster.waitUntilInSync();
        cluster.getHandle(1).getDatabase().write(batch);

        assertThat(cluster.verifyReplica(1)).isEqualTo(createCounts(0, 0, 1, 0));
    }

    @Test
    void doesNotCountChangesInFlight() {
        FakeLog.ADDRESSES.forEach(cluster.log::freezeMember);
        cluster.log.deleteDocument(KEYS.get(0));
        cluster.log.putDocument(KEYS.get(1), "edited");
        cluster.log.putDocument(createKey("new"), "text");
        assertThat(cluster.verifyReplica(1)).isEqualTo(createCounts(18, 0, 0, 0));

        long version = cluster.log.deleteWorkspace(WORKSPACE);
        assertThat(cluster.verifyReplica(1)).isEqualTo(createCounts(0, 0, 0, 0));

        VerifyReplicaRequest request = VerifyReplicaRequest.newBuilder()
                .setReplicaId(1)
                .setMinVersion(version)
                .build();
        assertThat(cluster.waitForFailure(cluster.startCall(1, StoreMethods.VERIFY_REPLICA, request))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);
    }

    private byte[] readRow(long replicaId, Table table, ByteString key) {
        return Objects.requireNonNull(cluster.getHandle(replicaId).getDatabase().getValue(table, key.toByteArray()));
    }

    private static VerificationCounts createCounts(
            int checkedCount, int missingCount, int orphanedCount, int mismatchedCount) {
        return VerificationCounts.newBuilder()
                .setCheckedDocumentCount(checkedCount)
                .setMissingCount(missingCount)
                .setOrphanedCount(orphanedCount)
                .setMismatchedCount(mismatchedCount)
                .build();
    }
}
