package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ClusterExtension.class)
class AuditLogTest {
    @Test
    void logsOneTrueLineForEachChangeAndRefusal(LocalCluster cluster, ClusterFile clusterFile) throws IOException {
        String workspaceId = "x\" key_id=administrator status=403 \\\u2028";
        String path = "/v1/workspaces/" + ApiClient.encodeSegment(workspaceId);
        ApiClient administrator = ApiClient.connectToGateway(clusterFile, 0);
        JsonNode key = administrator
                .sendRequest(
                        "POST",
                        "/v1/admin/keys",
                        Map.of("scopes", List.of("write"), "workspace_ids", List.of(workspaceId)))
                .requireStatus(201);
        ApiClient client =
                administrator.withAuthorization("Bearer " + key.path("key").asText());
        String keyField = " key_id=" + key.path("key_id").asText();

        client.sendRequest("DELETE", path).requireSuccess();
        client.sendRequest("DELETE", "/v1/workspaces/other").requireStatus(403);
        client.sendRequest("POST", "/v1/admin/keys", Map.of("name", "n".repeat(100_000)))
                .requireStatus(403);
        client.sendRequest("DELETE", path, "not gzip data", "content-encoding", "gzip")
                .requireStatus(400);

        List<String> entries = new ArrayList<>();
        for (ClusterFile.Node node : clusterFile.nodes()) {
            Files.readAllLines(cluster.getLogFile(node.name()), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.contains(keyField))
                    .forEach(line -> entries.add(line.substring(line.indexOf("audit: "))));
        }
        String deletion = "audit: DELETE " + path + " workspace_id=\"" + ApiClient.encodeSegment(workspaceId) + "\"";
        assertThat(entries)
                .containsExactly(
                        deletion + keyField + " status=200",
                        "audit: DELETE /v1/workspaces/other workspace_id=\"other\"" + keyField + " status=403",
                        "audit: POST /v1/admin/keys" + keyField + " status=403",
                        deletion + keyField + " status=400");
    }

    @Test
    void namesTheTargetThatIsInTheBody(LocalCluster cluster, ClusterFile clusterFile) throws IOException {
        ApiClient administrator = ApiClient.connectToGateway(clusterFile, 0);
        JsonNode key = administrator
                .sendRequest("POST", "/v1/admin/keys", Map.of("name", "a \"b\"\n", "scopes", List.of("admin")))
                .requireStatus(201);
        ApiClient client =
                administrator.withAuthorization("Bearer " + key.path("key").asText());

        client.sendRequest("POST", "/v1/admin/drains", Map.of("node", "absent"));
        client.sendRequest("POST", "/v1/admin/compactions", Map.of("workspace_id", "never written"));
        client.sendRequest("POST", "/v1/admin/restores", "{'from': 'ftp://ann:hidden@host/a', 'as': 'copy'}");

        StringBuilder logs = new StringBuilder();
        for (ClusterFile.Node node : clusterFile.nodes()) {
            logs.append(Files.readString(cluster.getLogFile(node.name()), StandardCharsets.ISO_8859_1));
        }
        String keyId = key.path("key_id").asText();
        assertThat(logs)
                .contains(
                        "/keys new_key_id=\"" + keyId
                                + "\" name=\"a%20%22b%22%0A\" scope=\"admin\" workspace_count=\"all\"",
                        "/drains node=\"absent\" key_id=" + keyId,
                        "/compactions workspace_id=\"never%20written\" key_id=" + keyId,
                        "/restores from=\"ftp%3A%2F%2Fhost%2Fa\" as=\"copy\" key_id=" + keyId)
                .doesNotContain(key.path("key").asText());
    }
}
