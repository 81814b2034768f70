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
import com.worthwise.protocol.message.FindSplitKeyRequest;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.settings.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitKeyTest {
    private final StoreCluster cluster =
            new StoreCluster(1, Settings.DEFAULTS, createShard(Role.METADATA, ALL_KEYS, 1));

    @Test
    void halvesChunksInsideWorkspace() {
        List<ByteString> keys = createKeys(WORKSPACE, 6000);
        keys.subList(0, 1500).forEach(key -> cluster.log.putDocument(key, "a", "b", "c"));
        keys.subList(1500, 6000).forEach(key -> cluster.log.putDocument(key, "a"));

        FindSplitKeyResponse response = findSplitKey(false);

        assertThat(response.getChunkCount()).isEqualTo(9000);
        assertThat(keys.indexOf(response.getSplitKey())).isBetween(1480, 1520);
        assertThat(findSplitKey(true).hasSplitKey()).isFalse();
    }

    @Test
    void choosesWorkspaceBoundaryClosestToMiddle() {
        List<ByteString> workspaces = Stream.of("a", "b", "c")
                .map(Keys::createWorkspaceKey)
                .sorted(Keys::compareKeys)
                .toList();
        List<Integer> documentCounts = List.of(2, 20, 5);
        for (int index = 0; index < workspaces.size(); index++) {
            createKeys(workspaces.get(index), documentCounts.get(index))
                    .forEach(key -> cluster.log.putDocument(key, "a"));
        }

        assertThat(findSplitKey(true).getSplitKey()).isEqualTo(workspaces.get(2));
    }

    @Test
    void findsNoKeyForFewerThanTwoDocuments() {
        assertThat(findSplitKey(false).hasSplitKey()).isFalse();
        cluster.log.putDocument(createKey("only"), "a", "b");
        assertThat(findSplitKey(false).hasSplitKey()).isFalse();
    }

    private FindSplitKeyResponse findSplitKey(boolean betweenWorkspaces) {
        cluster.waitUntilInSync();
        return cluster.callReplica(
                1,
                StoreMethods.FIND_SPLIT_KEY,
                FindSplitKeyRequest.newBuilder()
                        .setReplicaId(1)
                        .setBetweenWorkspaces(betweenWorkspaces)
                        .build());
    }
}
