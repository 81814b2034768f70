package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small operations on documents with 1 MB of readers. One response of the leader stands for one log entry. */
class LargeRowWritesSimulationTest {
    private static final int OPERATION_COUNT = 30;
    private static final int MAX_OPERATIONS_PER_ENTRY = 10;
    private static final List<String> READERS =
            IntStream.range(0, 1000).mapToObj(index -> "r".repeat(1020) + index).toList();

    private final SimulatedApi api = new SimulatedApi(1, "all=1", "node-1", Map.of());
    private final TestWorkspace workspace = api.workspace;
    private final List<Long> appliedCounts = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void patchesOfOneDocumentApplyInOrderInSeveralEntries(boolean putInBatch) {
        List<Map<String, Object>> operations = new ArrayList<>();
        operations.add(workspace.createOperation("put", "page", "text", "text", "readers", READERS));
        if (!putInBatch) {
            api.client.writeBatch(List.of(operations.removeFirst()));
        }
        IntStream.range(0, OPERATION_COUNT)
                .forEach(
                        index -> operations.add(workspace.createOperation("patch", "page", "title", "title " + index)));

        List<JsonNode> results = writeObservedBatch(operations);

        assertThat(results.stream().map(result -> result.path("version").asLong()))
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(workspace.getDocument("page").requireSuccess().path("title").asText())
                .isEqualTo("title " + (OPERATION_COUNT - 1));
    }

    @Test
    void deletesOfManyDocumentsApplyInSeveralEntries() {
        for (int index = 0; index < OPERATION_COUNT; index++) {
            workspace
                    .putDocument("page-" + index, Map.of("text", "text", "readers", READERS))
                    .requireSuccess();
        }

        writeObservedBatch(IntStream.range(0, OPERATION_COUNT)
                .mapToObj(index -> workspace.createOperation("delete", "page-" + index))
                .toList());

        assertThat(workspace
                        .getWorkspace()
                        .requireSuccess()
                        .path("document_count")
                        .asLong(-1))
                .isZero();
    }

    private List<JsonNode> writeObservedBatch(List<Map<String, Object>> operations) {
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof WriteResponse response) {
                appliedCounts.add(response.getResultsList().stream()
                        .filter(result -> result.getOutcome() == WriteResult.Outcome.APPLIED)
                        .count());
            }
            deliver.accept(message.payload());
        });
        List<JsonNode> results = api.client.writeBatch(operations);
        assertThat(results)
                .hasSameSizeAs(operations)
                .allMatch(result -> result.path("status").asInt() == 200);
        assertThat(appliedCounts).allMatch(count -> count <= MAX_OPERATIONS_PER_ENTRY);
        assertThat(appliedCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(operations.size());
        return results;
    }
}
