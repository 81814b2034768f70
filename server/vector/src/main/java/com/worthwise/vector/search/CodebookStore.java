package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetCodebookRequest;
import com.worthwise.vector.message.GetCodebookResponse;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the codebooks of one replica across a restart, and fetches those of its source after a split or move. They are
 * advisory: a missing one is trained again. A fetched one is never stored, because that would postpone its erasure. Methods run on the replica's loop unless they say otherwise.
 *
 * <pre>key in VectorTables.MODEL = workspace key | part index (4 bytes)</pre>
 */
public final class CodebookStore {
    public static final RpcMethod<GetCodebookRequest, GetCodebookResponse> GET_CODEBOOK =
            new RpcMethod<>(520, "get_codebook", GetCodebookRequest.parser(), GetCodebookResponse.parser());

    private static final int PART_BYTES = 64 << 10;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

    private final ReplicaHandle replica;
    private final Transport transport;

    CodebookStore(ReplicaHandle replica, Transport transport) {
        this.replica = replica;
        this.transport = transport;
    }

    /** Returns the stored bytes, which are empty if there is no codebook. It blocks, on any thread. */
    ByteString readCodebook(ByteString workspaceKey) {
        ByteString bytes = ByteString.EMPTY;
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(replica.getDatabase(), VectorTables.MODEL, workspaceKey)) {
            while (cursor.advance()) {
                bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
            }
        }
        return bytes;
    }

    /** Passes the codebook of the first peer that has one, or no bytes, to {@code onResult}. */
    void fetchCodebook(ByteString workspaceKey, Consumer<ByteString> onResult) {
        List<Replica> peers = new ArrayList<>();
        Stream.of(replica.getSourceShard(), replica.getShard())
                .filter(Objects::nonNull)
                .forEach(shard -> peers.addAll(shard.getReplicasList()));
        peers.removeIf(peer -> peer.getReplicaId() == replica.getReplicaId());
        askPeers(workspaceKey, peers, onResult);
    }

    void writeCodebook(ByteString workspaceKey, ByteString bytes) {
        WriteBatch batch = createDeletions(workspaceKey, _ -> true);
        for (int start = 0; start < bytes.size(); start += PART_BYTES) {
            batch.put(
                    VectorTables.MODEL,
                    createKey(workspaceKey, start / PART_BYTES),
                    bytes.substring(start, Math.min(bytes.size(), start + PART_BYTES))
                            .toByteArray());
        }
        replica.getDatabase().write(batch);
    }

    /** Deletes the codebooks of the workspaces whose keys pass {@code isDeleted}. */
    void deleteCodebooks(Predicate<ByteString> isDeleted) {
        WriteBatch batch = createDeletions(ByteString.EMPTY, isDeleted);
        if (!batch.getMutations().isEmpty()) {
            replica.getDatabase().write(batch);
        }
    }

    private WriteBatch createDeletions(ByteString prefix, Predicate<ByteString> isDeleted) {
        WriteBatch batch = new WriteBatch();
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(replica.getDatabase(), VectorTables.MODEL, prefix)) {
            while (cursor.advance()) {
                byte[] key = cursor.getKey();
                if (key.length > Integer.BYTES
                        && isDeleted.test(ByteString.copyFrom(key, 0, key.length - Integer.BYTES))) {
                    batch.delete(VectorTables.MODEL, key);
                }
            }
        }
        return batch;
    }

    private void askPeers(ByteString workspaceKey, List<Replica> peers, Consumer<ByteString> onResult) {
        if (peers.isEmpty()) {
            onResult.accept(ByteString.EMPTY);
            return;
        }
        Replica peer = peers.removeFirst();
        GetCodebookRequest request = GetCodebookRequest.newBuilder()
                .setReplicaId(peer.getReplicaId())
                .setWorkspaceKey(workspaceKey)
                .build();
        Futures.handleOnLoop(
                transport.call(peer.getAddress(), GET_CODEBOOK, request, FETCH_TIMEOUT),
                replica.getLoop(),
                response -> {
                    if (response.getCodebook().isEmpty()) {
                        askPeers(workspaceKey, peers, onResult);
                    } else {
                        onResult.accept(response.getCodebook());
                    }
                },
                _ -> askPeers(workspaceKey, peers, onResult));
    }

    private static byte[] createKey(ByteString workspaceKey, int partIndex) {
        return ByteBuffer.allocate(workspaceKey.size() + Integer.BYTES)
                .put(workspaceKey.toByteArray())
                .putInt(partIndex)
                .array();
    }
}
