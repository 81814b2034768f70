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
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes unique revisions, and checks the promises that survive a lossy recovery, which the history checker does not allow. */
public final class VersionedTraffic {
    private static final int DOCUMENT_COUNT = 30;
    private static final int PARAGRAPH_COUNT = 3;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(40);
    private static final List<String> MIXED_METHODS = List.of("PUT", "PUT", "PUT", "PATCH", "DELETE");

    /** {@code text} is the title if the write has one, which a patch replaces too. */
    private record Revision(long version, String text) {}

    private final List<String> workspaceIds;
    private final RandomGenerator random;
    private final Map<String, String> textsByWorkspaceVersion = new HashMap<>();
    private final Map<String, Long> acknowledgedVersionsByPath = new HashMap<>();
    private final List<String> reusedVersions = new ArrayList<>();

    /** The highest version that a delete of the path can have, which is unbounded after an unknown outcome. */
    private final Map<String, Long> deleteVersionsByPath = new HashMap<>();

    private final Map<String, String> textsByTitle = new HashMap<>();
    private SimulatedCluster cluster;
    private ApiConnection gateways;
    private boolean mixed;
    private boolean writing;
    private int writeCount;

    public VersionedTraffic(SimulatedCluster cluster, List<String> workspaceIds, RandomGenerator random) {
        connectTo(cluster);
        this.workspaceIds = workspaceIds;
        this.random = random;
    }

    /** Continues with the successor of the cluster, which must not issue the former one's versions. Stop the writes first. */
    public void connectTo(SimulatedCluster successor) {
        cluster = successor;
        gateways = successor.createConnection();
    }

    /** From now on, the writes are patches, deletes and small edits of longer pages. */
    public void mixWrites() {
        mixed = true;
    }

    /** Returns a copy, by the path of the document. */
    public Map<String, Long> getAcknowledgedVersions() {
        return new HashMap<>(acknowledgedVersionsByPath);
    }

    /** Allows the loss of the writes that were acknowledged after {@link #getAcknowledgedVersions} returned {@code versions}. */
    public void allowLossSince(Map<String, Long> versions) {
        acknowledgedVersionsByPath.clear();
        acknowledgedVersionsByPath.putAll(versions);
    }

    public void startWrites() {
        writing = true;
        gateways.getLoop().execute(this::sendNextWrite);
    }

    /** Returns once every write has ended. */
    public void stopWrites() {
        writing = false;
        cluster.waitFor(Duration.ofSeconds(16));
    }

    /** Requires that search agrees with the documents, and that only {@code lossyWorkspaceIds} lack acknowledged writes. */
    public void checkWorkspaces(Set<String> lossyWorkspaceIds) {
        for (String workspaceId : workspaceIds) {
            String text = createText();
            long latestVersion = sendUntilAnswered(
                            "PUT",
                            formatPath(workspaceId, "d0"),
                            mixed ? new TreeMap<>(Map.of("text", text, "title", text)) : Map.of("text", text))
                    .path("version")
                    .longValue();
            recordVersion(workspaceId, new Revision(latestVersion, text));
            Map<String, Revision> stored = new TreeMap<>();
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                String path = formatPath(workspaceId, "d" + index);
                JsonNode document = sendUntilAnswered("GET", path, null);
                Revision revision = parseRevision(document);
                long acknowledgedVersion =
                        lossyWorkspaceIds.contains(workspaceId) ? 0 : acknowledgedVersionsByPath.getOrDefault(path, 0L);
                assertThat(revision.version() != 0 ? revision.version() : deleteVersionsByPath.getOrDefault(path, 0L))
                        .as(path)
                        .isGreaterThanOrEqualTo(acknowledgedVersion);
                if (textsByTitle.containsKey(revision.text())) {
                    assertThat(document.path("text").asText()).as(path).isEqualTo(textsByTitle.get(revision.text()));
                }
                long currentVersion = revision.version() != 0 ? revision.version() : acknowledgedVersion;
                acknowledgedVersionsByPath.put(path, currentVersion);
                deleteVersionsByPath.put(path, revision.version() != 0 ? 0 : currentVersion);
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
        String method = mixed ? MIXED_METHODS.get(random.nextInt(MIXED_METHODS.size())) : "PUT";
        boolean deletes = method.equals("DELETE");
        gateways.sendRequest(method, path, deletes ? null : createBody(method, path, text))
                .thenAccept(reply -> {
                    long version = reply.status() == 200
                            ? reply.parseTree().path("version").longValue()
                            : Long.MAX_VALUE;
                    if (deletes) {
                        deleteVersionsByPath.merge(path, version, Math::max);
                    }
                    if (reply.status() == 200) {
                        recordVersion(workspaceId, new Revision(version, deletes ? "deleted " + path : text));
                        acknowledgedVersionsByPath.merge(path, version, Math::max);
                    }
                });
        gateways.getLoop().schedule(WRITE_INTERVAL, this::sendNextWrite);
    }

    private Map<String, String> createBody(String method, String path, String text) {
        if (!mixed) {
            return Map.of("text", text);
        }
        if (method.equals("PATCH")) {
            return Map.of("title", text);
        }
        // A put keeps most chunks of its page, so the log stores a delta. It can also bring a replaced one back.
        int editedIndex = random.nextInt(PARAGRAPH_COUNT);
        String page = IntStream.range(0, PARAGRAPH_COUNT)
                .mapToObj(index -> new SplittableRandom(31L * path.hashCode() + index)
                                .ints(150, 0, 100_000)
                                .mapToObj(word -> "w" + word)
                                .collect(Collectors.joining(" "))
                        + (index == editedIndex ? " " + text : ""))
                .collect(Collectors.joining("\n\n"));
        textsByTitle.put(text, page);
        return new TreeMap<>(Map.of("title", text, "text", page));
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
        String title = document.path("title").asText("");
        return new Revision(
                document.path("version").longValue(),
                title.isEmpty() ? document.path("text").asText() : title);
    }

    private static String formatPath(String workspaceId, String documentId) {
        return "/v1/workspaces/" + workspaceId + "/documents/" + documentId;
    }
}
