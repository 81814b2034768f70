package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.system.simulation.SimulatedCluster;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Holds a gateway's memory as the HTTP server does for paused transfers: it screens the head, and then grows the lease. */
class SlowTenantSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of("gateway.max_in_flight_bytes", "128MiB"));
    private final String slowKey = api.client
            .sendRequest("POST", "/v1/admin/keys", "{'scopes': ['read', 'write'], 'workspace_ids': ['slow']}")
            .requireStatus(201)
            .path("key")
            .asText();

    @Test
    void pausedBatchesOfOneKeyKeepNobodyElseOut() {
        fillShare("POST", "/v1/batch");

        assertOthersAreServed();
    }

    @Test
    void oneWorkspaceHasOneShareForAllKindsOfRequest() {
        fillShare("GET", "/v1/workspaces/slow/documents/page");
        fillShare("PUT", "/v1/workspaces/slow/documents/page");
        fillShare("POST", "/v1/batch");

        assertOthersAreServed();
        api.client
                .withAuthorization("Bearer " + slowKey)
                .sendRequest("DELETE", "/v1/workspaces/slow/documents/page")
                .requireSuccess();
    }

    @Test
    void pausedPutsLeaveMemoryForTheWorkspacesPatchesAndSearches() {
        fillShare("PUT", "/v1/workspaces/slow/documents/page");

        assertThat(tryHoldBytes(slowKey, "PATCH", "/v1/workspaces/slow/documents/page", 6 << 20))
                .isTrue();
        assertThat(tryHoldBytes(slowKey, "POST", "/v1/workspaces/slow/search", 6 << 20))
                .isTrue();
        fillShare("PATCH", "/v1/workspaces/slow/documents/page");
        fillShare("POST", "/v1/workspaces/slow/search");
        assertOthersAreServed();
    }

    @Test
    void keyIsRevokedWhileManyWorkspacesHoldAllMemory() {
        String keyId = api.client
                .sendRequest("GET", "/v1/admin/keys")
                .requireSuccess()
                .at("/keys/0/key_id")
                .asText();
        for (int index = 0; index < 200; index++) {
            FairPool.Lease memory = api.getGateway().getMemoryPool().openLease();
            memory.tryAssignTenant(index);
            memory.setAmount((128 << 20) / 200);
        }

        api.workspace.getDocument("page").requireProblem(429, "overloaded");
        api.client.sendRequest("DELETE", "/v1/admin/keys/" + keyId).requireSuccess();
    }

    @Test
    void pausedPutsInManyWorkspacesOfOneKeyKeepNobodyElseOut() {
        pausePutsInManyWorkspaces();

        assertOthersAreServed();
    }

    @Test
    @ExpectedToFail(value = "one key can hold seven eighths of the memory", withExceptions = KnownFailure.class)
    void pausedPutsInManyWorkspacesLeaveMemoryForTheLargestRequestOfAnotherKey() {
        pausePutsInManyWorkspaces();

        boolean held = tryHoldBytes(SimulatedCluster.API_KEY, "POST", "/v1/batch", 32 << 20);
        KnownFailure.runAssertion(() -> assertThat(held).isTrue());
    }

    private void pausePutsInManyWorkspaces() {
        List<String> workspaceIds =
                IntStream.range(0, 400).mapToObj(index -> "slow" + index).toList();
        String key = api.client
                .sendRequest(
                        "POST", "/v1/admin/keys", Map.of("scopes", List.of("write"), "workspace_ids", workspaceIds))
                .requireStatus(201)
                .path("key")
                .asText();
        int byteCount = 1 << 20;
        for (String workspaceId : workspaceIds) {
            if (!tryHoldBytes(key, "PUT", "/v1/workspaces/" + workspaceId + "/documents/page", byteCount)) {
                byteCount /= 2;
            }
        }
    }

    @Test
    void pausedPutsLeaveMemoryForTheLargestRequestOfAnotherKey() {
        fillShare("PUT", "/v1/workspaces/slow/documents/page");

        assertThat(tryHoldBytes(SimulatedCluster.API_KEY, "POST", "/v1/batch", 32 << 20))
                .isTrue();
        api.workspace.putText("page", "apple");
    }

    @Test
    void waitingRequestAboveItsShareLeavesMemoryForAPutOfAnotherKey() {
        // A search with the largest filter and principals is charged more than the memory of the smallest gateway.
        tryHoldBytes(slowKey, "POST", "/v1/workspaces/slow/search", 128 << 20);

        assertThat(tryHoldBytes(SimulatedCluster.API_KEY, "PUT", "/v1/workspaces/other/documents/page", 4 << 20))
                .isTrue();
    }

    private void assertOthersAreServed() {
        api.workspace.putText("page", "apple");
        api.client.sendRequest("GET", api.workspace.getPath() + "/records").requireSuccess();
        api.client.sendRequest("GET", "/v1/admin/keys").requireSuccess();
        assertThat(tryHoldBytes(SimulatedCluster.API_KEY, "POST", "/v1/batch", 2 << 20))
                .isTrue();
    }

    private void fillShare(String method, String uri) {
        for (int byteCount = 4 << 20; byteCount >= 1 << 10; ) {
            if (!tryHoldBytes(slowKey, method, uri, byteCount)) {
                byteCount /= 2;
            }
        }
    }

    private boolean tryHoldBytes(String key, String method, String uri, int byteCount) {
        FairPool.Lease memory = api.getGateway().getMemoryPool().openLease();
        HttpRequest head = new HttpRequest(
                method, uri, new DefaultHttpHeaders().add("authorization", "Bearer " + key), new byte[0], memory);
        if (api.getGateway().screenRequest(head) == null && memory.tryGrow(byteCount)) {
            return true;
        }
        memory.close();
        return false;
    }
}
