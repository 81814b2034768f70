package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway that has not heard of a log split sends a write to the parent, and resends it to the child. */
class ResendAcrossSplitTest {
    private static final String GATEWAY_ADDRESS = SimulatedCluster.getAddress("gateway-1");

    private final SplitCluster split = new SplitCluster(3, Map.of());
    private final SimulatedCluster cluster = split.cluster;
    private final ApiConnection outdatedGateway = cluster.connectTo(List.of("gateway-1"));
    private final ApiConnection currentGateway = cluster.connectTo(List.of("gateway-2"));
    private int attemptCount;
    private String childLeaderAddress;

    @Test
    void resendDoesNotApplyAgainInAReopenedWorkspaceOfTheChild() {
        String parentWorkspaceId = SplitCluster.listWorkspacesInKeyOrder().getFirst();
        String childWorkspaceId = SplitCluster.listWorkspacesInKeyOrder().getLast();
        String workspacePath = "/v1/workspaces/" + childWorkspaceId;
        String pagePath = SplitCluster.getPagePath(childWorkspaceId);
        interceptAttempts();
        String operationId = sendRequest(
                        currentGateway,
                        "POST",
                        "/v1/admin/splits",
                        Map.of("store", "log", "workspace_id", childWorkspaceId),
                        0)
                .parseTree()
                .path("operation_id")
                .asText();
        split.waitForSuccess(operationId);
        for (int count = 0; count < 10; count++) {
            sendRequest(
                    outdatedGateway,
                    "PUT",
                    SplitCluster.getPagePath(parentWorkspaceId),
                    Map.of("text", "text " + count),
                    0);
        }

        CompletableFuture<Reply> put = cluster.runOnLoop(
                outdatedGateway.getLoop(),
                () -> CompletableFuture.completedFuture(
                        outdatedGateway.sendRequest("PUT", pagePath, Map.of("text", "secret", "source_version", 1))));
        cluster.getSimulation().runUntil("an attempt applies", SplitCluster.TIMEOUT, () -> childLeaderAddress != null);
        cluster.pauseNode("gateway-1");
        // The closed connection ends the attempt before the write's deadline.
        cluster.getSimulation().findRunningNode(childLeaderAddress).kill();
        assertThat(sendRequest(currentGateway, "GET", pagePath, null, 0)
                        .parseTree()
                        .path("text")
                        .asText())
                .isEqualTo("secret");
        long deletedVersion = sendRequest(currentGateway, "DELETE", workspacePath, null, 0)
                .parseTree()
                .path("version")
                .asLong();
        assertThat(sendRequest(currentGateway, "PUT", workspacePath, null, deletedVersion)
                        .status())
                .isEqualTo(200);
        cluster.resumeNode("gateway-1");

        assertThat(cluster.getSimulation().waitForResult(put).status()).isEqualTo(504);
        assertThat(sendRequest(currentGateway, "GET", pagePath, null, 0).status())
                .isEqualTo(404);
    }

    /** The first attempt loses its request, and the first that applies loses its response. */
    private void interceptAttempts() {
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof WriteRequest request
                    && request.getOperations(0).hasSourceVersion()
                    && attemptCount++ == 0) {
                return;
            }
            boolean toGateway = message.receiver().equals(GATEWAY_ADDRESS);
            if (toGateway
                    && attemptCount > 0
                    && childLeaderAddress == null
                    && message.payload() instanceof WriteResponse response
                    && response.getResults(0).getOutcome() == WriteResult.Outcome.APPLIED) {
                childLeaderAddress = message.sender();
            } else if (!toGateway || !(message.payload() instanceof HeartbeatResponse)) {
                deliver.accept(message.payload());
            }
        });
    }

    private Reply sendRequest(ApiConnection gateway, String method, String uri, Object body, long ifVersion) {
        return cluster.runOnLoop(gateway.getLoop(), () -> gateway.sendRequest(method, uri, body, ifVersion));
    }
}
