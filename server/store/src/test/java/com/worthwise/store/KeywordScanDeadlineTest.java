package com.worthwise.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeywordScanDeadlineTest {
    @Test
    void scanWithMinVersionTimesOutWithinALongDocument() {
        StoreCluster cluster =
                new StoreCluster(1, Settings.DEFAULTS, StoreCluster.createShard(Role.TEXT, KeyRanges.ALL_KEYS, 1));
        long version = cluster.log.putDocument(
                StoreCluster.createKey("page"),
                IntStream.range(0, 400).mapToObj(index -> "plum " + index).toArray(String[]::new));
        cluster.waitUntilInSync();
        cluster.clockStep = Duration.ofMillis(1);

        CompletableFuture<?> search = cluster.startCall(
                1,
                StoreMethods.SEARCH_KEYWORDS,
                SearchKeywordsRequest.newBuilder()
                        .setTarget(StoreCluster.createTarget(1, 1)
                                .setMinVersion(version)
                                .setMaxQueueMillis(1000))
                        .setWorkspaceKey(StoreCluster.WORKSPACE)
                        .addTerms(ByteString.copyFromUtf8("plum"))
                        .setTimeoutMillis(200)
                        .build());

        assertThat(cluster.waitForFailure(search).getStatus()).isEqualTo(RpcStatus.TIMEOUT);
    }
}
