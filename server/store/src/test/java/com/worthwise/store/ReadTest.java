package com.worthwise.store;

import static com.worthwise.protocol.KeyRanges.ALL_KEYS;
import static com.worthwise.store.StoreCluster.WORKSPACE;
import static com.worthwise.store.StoreCluster.createKey;
import static com.worthwise.store.StoreCluster.createKeys;
import static com.worthwise.store.StoreCluster.createRangeBelow;
import static com.worthwise.store.StoreCluster.createShard;
import static com.worthwise.store.StoreCluster.createTarget;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.text.TextStoreFactory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadTest {
    private static final ByteString X = createKey("x");

    @Test
    void readsChunksByHashInAnyOrder() {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(Role.TEXT, ALL_KEYS, 1));
        String[] chunks = IntStream.range(0, 50)
                .mapToObj(index -> ("é世" + index).repeat(200))
                .toArray(String[]::new);
        cluster.log.putDocument(X, "removed", chunks[0]);
        cluster.log.putDocument(createKey("empty"));
        cluster.waitUntilInSync();
        cluster.log.putDocument(X, chunks);
        cluster.waitUntilInSync();

        assertThat(cluster.readChunks(1, X, chunks[49], "removed", chunks[0], chunks[12], chunks[49]))
                .containsExactly(chunks[49], "", chunks[0], chunks[12], chunks[49]);
        assertThat(cluster.readChunks(1, X, chunks)).containsExactly(chunks);
        assertThat(cluster.readChunks(1, createKey("absent"), chunks[0])).containsExactly("");
        assertThat(cluster.readChunks(1, createKey("empty"), chunks[0])).containsExactly("");
    }

    @Test
    void returnsCachedChunkForItsOwnDocumentOnly() {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(Role.TEXT, ALL_KEYS, 1));
        cluster.log.putDocument(X, "read", "unread");
        cluster.waitUntilInSync();
        assertThat(cluster.readChunks(1, X, "read")).containsExactly("read");
        cluster.log.putDocument(X, "new");
        cluster.waitUntilInSync();

        assertThat(cluster.readChunks(1, X, "unread", "read", "new")).containsExactly("", "read", "new");
        assertThat(cluster.readChunks(1, createKey("other"), "read")).containsExactly("");
    }

    @Test
    void patchDoesNotRewritePage() {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(Role.TEXT, ALL_KEYS, 1));
        cluster.log.putDocument(X, "text");
        cluster.waitUntilInSync();
        TextStoreFactory factory = new TextStoreFactory(cluster.getNode(1), null);
        byte[] row = cluster.getHandle(1).getDatabase().getValue(factory.getDocumentTable(), X.toByteArray());
        cluster.log.patchTitle(X, "patched");
        Change patched = Objects.requireNonNull(cluster.log.getPartition(X).findDocument(X));
        DocumentChange change = new DocumentChange(patched, X.toByteArray(), row, patched.getVersion(), 0);
        WriteBatch mutations = new WriteBatch();

        factory.openStore(cluster.getHandle(1))
                .applyChanges(
                        new ChangeBatch(List.of(), List.of(change), Freshness.getDefaultInstance(), false), mutations);

        assertThat(mutations.getMutations())
                .extracting(mutation -> ((WriteBatch.RowMutation) mutation).table())
                .contains(factory.getDocumentTable())
                .doesNotContainAnyElementsOf(factory.getDetailTables());
        cluster.assertConverged();
    }

    @Test
    void refusesWrongRangeEpochStoreAndReplica() {
        List<ByteString> keys = createKeys(WORKSPACE, 2);
        ShardDescriptor shard = createShard(Role.METADATA, createRangeBelow(keys.get(1)), 1).toBuilder()
                .setEpoch(5)
                .build();
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, shard);
        GetChunkTextsRequest textRequest =
                GetChunkTextsRequest.newBuilder().setTarget(createTarget(1, 5)).build();
        GetMetadataRequest otherReplicaRequest =
                GetMetadataRequest.newBuilder().setTarget(createTarget(2, 5)).build();

        assertThat(Stream.of(
                                cluster.startMetadataRead(createTarget(1, 5), keys.get(0), keys.get(1)),
                                cluster.startMetadataRead(createTarget(1, 4), keys.get(0)),
                                cluster.startMetadataRead(createTarget(1, 6), keys.get(0)),
                                cluster.startCall(1, StoreMethods.GET_CHUNK_TEXTS, textRequest),
                                cluster.startCall(1, StoreMethods.GET_METADATA, otherReplicaRequest))
                        .map(call -> cluster.waitForFailure(call).getStatus()))
                .containsExactly(
                        RpcStatus.MOVED,
                        RpcStatus.MOVED,
                        RpcStatus.UNAVAILABLE,
                        RpcStatus.REJECTED,
                        RpcStatus.UNAVAILABLE);
        assertThat(cluster.getCounter(1, "fenced.requests")).isEqualTo(2);
    }

    @Test
    void boundsWaitingReadsAndAnswersThemAtTheirTimeout() {
        StoreCluster cluster = new StoreCluster(
                1,
                Settings.DEFAULTS.with(StoreSettings.MAX_QUEUED_READS, "2"),
                createShard(Role.METADATA, ALL_KEYS, 1));
        long version = cluster.log.putDocument(X, "text");
        ReadTarget.Builder target =
                createTarget(1, 1).setMinVersion(version + 1).setMaxWaitMillis(500);

        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<GetMetadataResponse>> admitted =
                    List.of(cluster.startMetadataRead(target, X), cluster.startMetadataRead(target, X));
            assertThat(cluster.waitForFailure(cluster.startMetadataRead(target, X))
                            .getStatus())
                    .isEqualTo(RpcStatus.OVERLOADED);
            assertThat(cluster.simulation.waitForResult(Futures.collectResults(admitted)))
                    .allMatch(response -> response.getFreshness().getVersion() == version);
        }
    }

    @Test
    void boundsTheMemoryOfLargeMetadataResponses() {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(Role.METADATA, ALL_KEYS, 1));
        long version = cluster.log.putDocument(X, "text");
        GetMetadataRequest request = GetMetadataRequest.newBuilder()
                .setTarget(createTarget(1, 1).setMinVersion(version + 1).setMaxWaitMillis(500))
                .addDocumentKeys(X)
                .setMaxResponseBytes(60 << 20)
                .build();

        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<Boolean>> refusals = Stream.generate(() -> cluster.startCall(
                                    1, StoreMethods.GET_METADATA, request)
                            .handle((_, failure) -> failure != null
                                    && RpcException.fromFailure(failure).getStatus() == RpcStatus.OVERLOADED))
                    .limit(8)
                    .toList();
            assertThat(cluster.readMetadata(1, X)).isNotNull();
            assertThat(cluster.simulation.waitForResult(Futures.collectResults(refusals)))
                    .contains(false, true);
        }
    }

    @Test
    void metadataOmitsFilteredDocumentsAndReportsTheSizeOfAnOversizedResponse() {
        StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, createShard(Role.METADATA, ALL_KEYS, 1));
        cluster.log.putDocument(X, "text");
        cluster.waitUntilInSync();
        DocumentMetadata visible = cluster.readMetadata(1, X);
        GetMetadataRequest.Builder request = GetMetadataRequest.newBuilder()
                .setTarget(createTarget(1, 1))
                .addAllDocumentKeys(Collections.nCopies(200, X));
        Supplier<GetMetadataResponse> read = () -> cluster.callReplica(1, StoreMethods.GET_METADATA, request.build());

        assertThat(ChunkList.countChunks(visible.getChunkList())).isOne();
        assertThat(read.get().getRowsList())
                .hasSize(200)
                .containsOnly(DocumentMetadata.newBuilder()
                        .setVersion(visible.getVersion())
                        .build());
        long requiredBytes = 200L * visible.getSerializedSize();
        request.setFilter(DocumentFilter.newBuilder().addPrincipals("*")).setMaxResponseBytes(requiredBytes);
        assertThat(read.get().getRowsList()).hasSize(200).containsOnly(visible);
        request.setMaxResponseBytes(requiredBytes - 1);
        assertThat(read.get().getRowsList()).isEmpty();
        assertThat(read.get().getRequiredBytes()).isEqualTo(requiredBytes);
    }
}
