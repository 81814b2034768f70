package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ClusterExtension.class)
class BatchParserLimitTest {
    @Test
    void numberWithTooManyDigitsFailsOnlyItsOperation(ClusterFile cluster) {
        ApiClient client = ApiClient.connectToGateway(cluster, 0);
        TestWorkspace workspace = client.createWorkspace();
        Map<String, Object> attributes = Map.of("a", new BigDecimal("0." + "1".repeat(2000)));

        assertThat(client.writeBatch(List.of(
                        workspace.createOperation("put", "invalid", "text", "", "attributes", attributes),
                        workspace.createOperation("put", "valid", "text", ""))))
                .extracting(result -> result.path("status").asInt())
                .containsExactly(400, 200);
    }

    @Test
    void nameThatIsTooLongFailsOnlyItsOperation(ClusterFile cluster) {
        ApiClient client = ApiClient.connectToGateway(cluster, 0);
        TestWorkspace workspace = client.createWorkspace();
        Map<String, Object> attributes = Map.of("a".repeat(60_000), List.of("\"]}}\\"));

        assertThat(client.writeBatch(List.of(
                        workspace.createOperation("put", "first", "text", ""),
                        workspace.createOperation("put", "invalid", "text", "{[", "attributes", attributes),
                        workspace.createOperation("put", "last", "text", ""))))
                .extracting(result -> result.path("status").asInt())
                .containsExactly(200, 413, 200);
    }
}
