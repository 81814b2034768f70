package com.worthwise.store.replica;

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
import com.worthwise.store.StoreCluster;
import java.time.Duration;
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
        assertThat(keys.stream().map(Keys::removeDocumentId).toList().indexOf(response.getSplitKeys(0)))
                .isBetween(1480, 1520);
        assertThat(findSplitKey(true).getSplitKeysList()).isEmpty();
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

        assertThat(findSplitKey(true).getSplitKeysList()).containsExactly(workspaces.get(2));
    }

    @Test
    void findsNoKeyForFewerThanTwoDocuments() {
        assertThat(findSplitKey(false).getSplitKeysList()).isEmpty();
        cluster.log.putDocument(createKey("only"), "a", "b");
        assertThat(findSplitKey(false).getSplitKeysList()).isEmpty();
    }

    @Test
    void dividesTheRecentWorkOfASmallWorkspaceOnlyOnRequest() {
        ByteString hotWorkspaceKey = Keys.createWorkspaceKey("hot");
        List<ByteString> hotKeys = createKeys(hotWorkspaceKey, 40);
        hotKeys.forEach(key -> cluster.log.putDocument(key, "a"));
        for (int index = 0; index < 50; index++) {
            createKeys(Keys.createWorkspaceKey("idle-" + index), 40).forEach(key -> cluster.log.putDocument(key, "a"));
        }
        cluster.waitUntilInSync();
        WorkSampler sampler = ((StoreReplica) cluster.getHandle(1)).getWorkSampler();
        hotKeys.forEach(key -> sampler.recordWork(key, 1_000_000));
        FindSplitKeyRequest.Builder request = FindSplitKeyRequest.newBuilder().setPartCount(4);

        List<ByteString> keysBySize = findSplitKeys(request).getSplitKeysList();
        assertThat(keysBySize).hasSize(3).allMatch(Keys::isWorkspaceBoundary).isSortedAccordingTo(Keys::compareKeys);
        assertThat(findSplitKeys(request.setWorkShare(1)).getSplitKeysList())
                .containsExactlyElementsOf(Stream.of(10, 20, 30)
                        .map(hotKeys::get)
                        .map(Keys::removeDocumentId)
                        .toList());
        cluster.simulation.runFor(Duration.ofSeconds(31));
        assertThat(findSplitKeys(request).getSplitKeysList()).isEqualTo(keysBySize);
    }

    private FindSplitKeyResponse findSplitKey(boolean betweenWorkspaces) {
        return findSplitKeys(FindSplitKeyRequest.newBuilder().setBetweenWorkspaces(betweenWorkspaces));
    }

    private FindSplitKeyResponse findSplitKeys(FindSplitKeyRequest.Builder request) {
        cluster.waitUntilInSync();
        return cluster.callReplica(
                1, StoreMethods.FIND_SPLIT_KEY, request.setReplicaId(1).build());
    }
}
