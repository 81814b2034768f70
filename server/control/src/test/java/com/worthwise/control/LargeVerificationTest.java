package com.worthwise.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeVerificationTest {
    private static final int DOCUMENT_COUNT = 3000;
    private static final int DOCUMENTS_PER_VISIT = 10;

    @Test
    void dividesALargeWorkspaceAmongCursorsAndChecksEachDocumentOnce() {
        ByteString workspaceKey = Keys.createWorkspaceKey("acme");
        List<ByteString> keys = IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(index -> Keys.createDocumentKey(workspaceKey, "page-" + index))
                .sorted(Keys::compareKeys)
                .toList();
        Set<ByteString> cursorEndKeys = new HashSet<>();
        FakeCluster cluster = FakeCluster.startCluster(3, Settings.DEFAULTS);
        cluster.verifier = (_, request) -> {
            List<ByteString> remainingKeys = keys.stream()
                    .filter(key -> KeyRanges.containsKey(request.getRange(), key))
                    .toList();
            VerifyReplicaResponse.Builder response = VerifyReplicaResponse.newBuilder();
            response.getCountsBuilder().setCheckedDocumentCount(Math.min(DOCUMENTS_PER_VISIT, remainingKeys.size()));
            if (remainingKeys.size() > DOCUMENTS_PER_VISIT) {
                cursorEndKeys.add(request.getRange().getEndKey());
                response.setNextKey(remainingKeys.get(DOCUMENTS_PER_VISIT));
            }
            return response.build();
        };

        OperationStatus status = cluster.waitForOperation(cluster.startOperation(StartOperationRequest.newBuilder()
                .setVerification(StartOperationRequest.Verification.getDefaultInstance())));

        assertThat(status.getState()).isEqualTo(OperationStatus.State.SUCCEEDED);
        assertThat(status.getVerification().getCheckedDocumentCount()).isEqualTo(DOCUMENT_COUNT);
        assertThat(cursorEndKeys).hasSizeGreaterThanOrEqualTo(8);
    }

    @Test
    void usesOneCursorForEachNodeOfALargeCluster() {
        int nodeCount = 48;
        Set<ByteString> visitedRangeEndKeys = new HashSet<>();
        FakeCluster cluster = FakeCluster.startCluster(nodeCount, Settings.DEFAULTS);
        // No visit advances, so each cursor stays in its first shard.
        cluster.verifier = (_, request) -> {
            visitedRangeEndKeys.add(request.getRange().getEndKey());
            throw new RpcException(RpcStatus.UNAVAILABLE, "the replica is catching up");
        };

        cluster.startOperation(StartOperationRequest.newBuilder()
                .setVerification(StartOperationRequest.Verification.getDefaultInstance()));
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(visitedRangeEndKeys).hasSize(nodeCount);
    }
}
