package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Puts unique texts, and checks the promises that survive a lossy recovery, which the history checker does not allow. */
final class VersionedTraffic {
    private static final int DOCUMENT_COUNT = 30;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(40);

    private record Revision(long version, String text) {}

    private final SimulatedCluster cluster;
    private final ApiConnection gateways;
    private final List<String> workspaceIds;
    private final RandomGenerator random;
    private final Map<String, String> textsByWorkspaceVersion = new HashMap<>();
    private final Map<String, Long> acknowledgedVersionsByPath = new HashMap<>();
    private final List<String> reusedVersions = new ArrayList<>();
    private boolean writing;
    private int writeCount;

    VersionedTraffic(SimulatedCluster cluster, List<String> workspaceIds, RandomGenerator random) {
        this.cluster = cluster;
        this.gateways = cluster.createConnection();
        this.workspaceIds = workspaceIds;
        this.random = random;
    }

    void startWrites() {
        writing = true;
        gateways.getLoop().execute(this::sendNextWrite);
    }

    /** Returns once every write has ended. */
    void stopWrites() {
        writing = false;
        cluster.waitFor(Duration.ofSeconds(16));
    }

    /** Requires that search agrees with the documents, and that only {@code lossyWorkspaceIds} lack acknowledged writes. */
    void checkWorkspaces(Set<String> lossyWorkspaceIds) {
        for (String workspaceId : workspaceIds) {
            String text = createText();
            long latestVersion = sendUntilAnswered("PUT", formatPath(workspaceId, "d0"), Map.of("text", text))
                    .path("version")
                    .longValue();
            recordVersion(workspaceId, new Revision(latestVersion, text));
            Map<String, Revision> stored = new TreeMap<>();
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                String path = formatPath(workspaceId, "d" + index);
                Revision revision = parseRevision(sendUntilAnswered("GET", path, null));
                if (!lossyWorkspaceIds.contains(workspaceId)) {
                    assertThat(revision.version())
                            .as(path)
                            .isGreaterThanOrEqualTo(acknowledgedVersionsByPath.getOrDefault(path, 0L));
                }
                acknowledgedVersionsByPath.put(path, revision.version());
                if (revision.version() != 0) {
                    recordVersion(workspaceId, revision);
                    stored.put("d" + index, revision);
                }
            }
            assertThat(reusedVersions).isEmpty();
            Map<String, Revision> found = new TreeMap<>();
            sendUntilAnswered(
                            "POST",
                            "/v1/workspaces/" + workspaceId + "/search",
                            new TreeMap<>(Map.of(
                                    "query", "note", "mode", "hybrid", "top_k", 100, "min_version", latestVersion)))
                    .path("hits")
                    .forEach(hit -> found.put(hit.path("document_id").asText(), parseRevision(hit)));
            assertThat(found).as(workspaceId).isEqualTo(stored);
        }
    }

    private void sendNextWrite() {
        if (!writing) {
            return;
        }
        String workspaceId = workspaceIds.get(random.nextInt(workspaceIds.size()));
        String path = formatPath(workspaceId, "d" + random.nextInt(DOCUMENT_COUNT));
        String text = createText();
        gateways.sendRequest("PUT", path, Map.of("text", text)).thenAccept(reply -> {
            if (reply.status() == 200) {
                long version = reply.parseTree().path("version").longValue();
                recordVersion(workspaceId, new Revision(version, text));
                acknowledgedVersionsByPath.merge(path, version, Math::max);
            }
        });
        gateways.getLoop().schedule(WRITE_INTERVAL, this::sendNextWrite);
    }

    private void recordVersion(String workspaceId, Revision revision) {
        String earlierText =
                textsByWorkspaceVersion.putIfAbsent(workspaceId + " " + revision.version(), revision.text());
        if (earlierText != null && !earlierText.equals(revision.text())) {
            reusedVersions.add(workspaceId + " has both " + revision + " and " + earlierText);
        }
    }

    private JsonNode sendUntilAnswered(String method, String path, Object body) {
        ClusterOperator operator = cluster.getOperator();
        return operator.waitForValue(
                method + " " + path,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> Optional.of(operator.sendRequest(method, path, body))
                        .filter(reply -> reply.status() == 200 || reply.status() == 404)
                        .map(ApiConnection.Reply::parseTree)
                        .filter(tree -> !tree.path("partial").asBoolean()));
    }

    private String createText() {
        return "note " + ++writeCount;
    }

    private static Revision parseRevision(JsonNode document) {
        return new Revision(
                document.path("version").longValue(), document.path("text").asText());
    }

    private static String formatPath(String workspaceId, String documentId) {
        return "/v1/workspaces/" + workspaceId + "/documents/" + documentId;
    }
}
