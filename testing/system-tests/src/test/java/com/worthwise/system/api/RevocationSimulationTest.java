package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.system.simulation.SimulatedCluster;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deletes and restrictions of readers succeed while other writes fill each resource of their path. */
class RevocationSimulationTest {
    private static final int POOL_SIZE = 40;

    private final SimulatedApi api = new SimulatedApi(
            1, Map.of("log.initial_partition_count", "1", "gateway.max_concurrent_writes", String.valueOf(POOL_SIZE)));
    private final TestWorkspace workspace = api.workspace;

    @BeforeEach
    void writePage() {
        workspace.putText("page", "apple");
    }

    @Test
    void fullMemoryRefusesNoRevocation() {
        FairPool memory = api.getGateway().getMemoryPool();
        memory.openLease().setAmount(memory.getCapacity());

        workspace.putDocument("other", "{'text': 'pear'}").requireProblem(429, "overloaded");
        api.client
                .sendRequest(
                        "POST",
                        "/v1/batch",
                        Map.of(
                                "operations",
                                List.of(
                                        workspace.createOperation("delete", "absent"),
                                        workspace.createOperation("put", "other", "text", "pear"))))
                .requireProblem(429, "overloaded");
        assertRestrictionsSucceed();
        assertDeletesSucceed();
    }

    @Test
    void batchWithoutALengthHasAReserveUntilItsSecondScreening() {
        FairPool pool = api.getGateway().getMemoryPool();
        pool.openLease().setAmount(pool.getCapacity());
        FairPool.Lease memory = pool.openLease();
        HttpRequest head = new HttpRequest(
                "POST",
                "/v1/batch",
                new DefaultHttpHeaders().add("authorization", "Bearer " + SimulatedCluster.API_KEY),
                new byte[0],
                memory);

        assertThat(api.getGateway().screenRequest(head)).isNull();
        assertThat(memory.tryGrow(HttpHandler.MAX_SMALL_BODY_BYTES)).isTrue();
        assertThat(api.getGateway().screenRequest(head))
                .extracting(HttpResponse::status)
                .isEqualTo(429);
    }

    @Test
    void fullPoolOfPatchesRefusesNoRevocation() {
        fillPoolWithPatches(
                "{'title': 'new'}", operation -> operation.getPatch().hasTitle());

        assertRestrictionsSucceed();
        assertDeletesSucceed();
    }

    @Test
    void fullPoolOfRestrictionsRefusesNoDelete() {
        fillPoolWithPatches("{'readers': ['board']}", WriteOperation::hasPatch);

        assertDeletesSucceed();
    }

    @Test
    void revocationsOvertakePutsThatFillTheRequestsToTheLeader() {
        dropRequests(WriteOperation::hasPut);
        // Each put takes a request of its own.
        for (int index = 0; index < 20; index++) {
            api.client.startRequest("PUT", "/v1/workspaces/writer-" + index + "/documents/page", "{'text': 'pear'}");
            api.simulation.runFor(Duration.ofMillis(100));
        }
        long startMillis = api.getNowMillis();

        assertRestrictionsSucceed();
        assertDeletesSucceed();
        assertThat(api.getNowMillis() - startMillis).isLessThan(1000);
    }

    private void fillPoolWithPatches(String body, Predicate<WriteOperation> isUnanswered) {
        dropRequests(isUnanswered);
        List<CompletableFuture<Reply>> patches = IntStream.range(0, POOL_SIZE)
                .mapToObj(_ -> api.client.startRequest("PATCH", workspace.getDocumentPath("page"), body))
                .toList();
        api.simulation.runFor(Duration.ofSeconds(5));
        assertThat(patches).anyMatch(patch -> patch.isDone() && patch.join().status() == 429);
    }

    private void dropRequests(Predicate<WriteOperation> isUnanswered) {
        api.dropMessages(message -> message.payload() instanceof WriteRequest request
                && request.getOperationsList().stream().anyMatch(isUnanswered));
    }

    private void assertRestrictionsSucceed() {
        workspace.patchDocument("page", "{'readers': ['board', 'staff']}").requireSuccess();
        workspace.writeOperations(1, _ -> workspace.createOperation("restrict", "page", "readers", List.of("board")));
    }

    private void assertDeletesSucceed() {
        workspace.deleteDocument("page").requireSuccess();
        workspace.writeOperations(3, index -> workspace.createOperation("delete", "page-" + index));
        workspace.deleteWorkspace().requireSuccess();
    }
}
