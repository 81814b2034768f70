package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.DeleteDocument;
import com.worthwise.protocol.message.DeleteWorkspace;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.PageText;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Builds the keys and requests of the tests. Each word of a text is one chunk. */
final class Operations {
    static final long PARTITION_ID = 1;
    static final long CHILD_ID = 2;
    /** Workspace keys in ascending order. */
    static final List<ByteString> WORKSPACES = IntStream.range(0, 6)
            .mapToObj(index -> Keys.createWorkspaceKey("workspace-" + index))
            .sorted(Keys::compareKeys)
            .toList();
    /** Each store has one shard below this key and one from it. */
    static final ByteString SPLIT_KEY = WORKSPACES.get(3);

    static final KeyRange LOWER_RANGE = KeyRanges.createRange(ByteString.EMPTY, SPLIT_KEY);
    static final KeyRange UPPER_RANGE = KeyRanges.createRange(SPLIT_KEY, ByteString.EMPTY);

    private static final Pattern WORD = Pattern.compile("\\S+");

    private Operations() {}

    static ByteString createKey(int workspaceIndex, String documentId) {
        return Keys.createDocumentKey(WORKSPACES.get(workspaceIndex), documentId);
    }

    static WriteOperation createPut(ByteString key, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        ChunkList.Builder chunks = new ChunkList.Builder(bytes);
        WORD.matcher(text).results().forEach(word -> chunks.addChunk(word.start(), word.end() - word.start()));
        return WriteOperation.newBuilder()
                .setKey(key)
                .setPut(PutDocument.newBuilder()
                        .setHeader(DocumentHeader.newBuilder()
                                .setChunkList(chunks.build().toBytes()))
                        .setPageText(PageText.compressText(bytes)))
                .build();
    }

    static WriteOperation createPatch(ByteString key, String title) {
        return WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setTitle(title))
                .build();
    }

    static WriteOperation createDelete(ByteString key) {
        return WriteOperation.newBuilder()
                .setKey(key)
                .setDelete(DeleteDocument.getDefaultInstance())
                .build();
    }

    static WriteOperation createWorkspaceDeletion(int workspaceIndex) {
        return WriteOperation.newBuilder()
                .setKey(WORKSPACES.get(workspaceIndex))
                .setDeleteWorkspace(DeleteWorkspace.getDefaultInstance())
                .build();
    }

    static WriteOperation createReopening(int workspaceIndex, long deletedVersion) {
        return WriteOperation.newBuilder()
                .setKey(WORKSPACES.get(workspaceIndex))
                .setPutWorkspace(PutWorkspace.getDefaultInstance())
                .setIfVersion(deletedVersion)
                .build();
    }

    static String decodeText(ByteString pageText) {
        return new String(new PageText(pageText).readText(), StandardCharsets.UTF_8);
    }

    static FetchChangesRequest.Builder createFetch(long partitionId, KeyRange range, long afterVersion) {
        return FetchChangesRequest.newBuilder()
                .setPartitionId(partitionId)
                .setStore(Role.METADATA)
                .setIncludeText(true)
                .setRange(range)
                .setAfterVersion(afterVersion);
    }

    static long getShardId(Role store, KeyRange range) {
        return 10L * store.getNumber() + (range.equals(LOWER_RANGE) ? 0 : 1);
    }

    /** Returns a shard with the replicas {@code 10 * shardId}, its owner, and {@code 10 * shardId + 1}. */
    static ShardDescriptor createShard(Role store, long shardId, KeyRange range) {
        return ShardDescriptor.newBuilder()
                .setStore(store)
                .setShardId(shardId)
                .setRange(range)
                .addReplicas(createReplica(10 * shardId, "store-1:1"))
                .addReplicas(createReplica(10 * shardId + 1, "store-2:1"))
                .setOwnerReplicaId(10 * shardId)
                .build();
    }

    static Replica createReplica(long replicaId, String address) {
        return Replica.newBuilder().setReplicaId(replicaId).setAddress(address).build();
    }

    static List<Replica> createMembers(long partitionId, List<String> addresses) {
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> createReplica(1000 * partitionId + index, addresses.get(index)))
                .toList();
    }

    static ChangePartitionRequest createInitialization() {
        ChangePartitionRequest.Initialize.Builder initialize = ChangePartitionRequest.Initialize.newBuilder();
        for (Role store : ShardTables.STORE_ROLES) {
            for (KeyRange range : List.of(LOWER_RANGE, UPPER_RANGE)) {
                initialize.addShards(createShard(store, getShardId(store, range), range));
            }
        }
        return createChange(0).setInitialize(initialize).build();
    }

    static ChangePartitionRequest createSplit(long expectedEpoch, ByteString splitKey, List<String> addresses) {
        return createChange(expectedEpoch)
                .setSplitPartition(ChangePartitionRequest.SplitPartition.newBuilder()
                        .setSplitKey(splitKey)
                        .setChildPartitionId(CHILD_ID)
                        .addAllChildMembers(createMembers(CHILD_ID, addresses)))
                .build();
    }

    static ChangePartitionRequest.Builder createChange(long expectedEpoch) {
        return ChangePartitionRequest.newBuilder().setPartitionId(PARTITION_ID).setExpectedEpoch(expectedEpoch);
    }
}
