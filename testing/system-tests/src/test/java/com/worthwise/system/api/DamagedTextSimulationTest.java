package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damages the base text of an edited document on every running log replica. */
class DamagedTextSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of("log.initial_partition_count", "1"));
    private final SimulatedCluster cluster = api.cluster;
    private final List<String> logNodes = cluster.listNodes("log");
    private String text = "";

    @BeforeEach
    void putDocument() {
        text = new Random(1)
                .ints(10_000, 0, 1_000_000)
                .mapToObj(word -> "w" + word)
                .collect(Collectors.joining(" "));
        api.workspace.putText("page", text);
        text += " edited";
        api.workspace.putText("page", text);
        api.waitUntilSettled();
        // A restart writes the text to a file, and empties the caches.
        cluster.stopNodes(logNodes);
        logNodes.forEach(cluster::startNode);
        cluster.getOperator().waitUntilHealthy();
    }

    @Test
    void restoresTheTextFromATextStore() {
        logNodes.forEach(this::damageText);
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(readPageText()).isEqualTo(text);
        assertThat(cluster.sumCounter("worthwise.log.damaged.texts")).isPositive();
    }

    @Test
    void waitsForASilentMemberThatHasTheOnlyCopy() {
        cluster.killNode(logNodes.getLast());
        logNodes.subList(0, 2).forEach(this::damageText);
        emptyTextStores();
        cluster.waitFor(Duration.ofMinutes(6));
        api.workspace.getDocument("page").requireProblem(503, "unavailable", "documentId=page is damaged");

        cluster.startNode(logNodes.getLast());
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(readPageText()).isEqualTo(text);
        assertThat(api.workspace.searchAllChunks().listHitValues("document_id")).contains("page");
    }

    @Test
    void textStoreKeepsTheOnlyCopyWhileTheLogIsUnreachableAfterAForcedRecovery() {
        String survivor = logNodes.getFirst();
        cluster.stopNodes(List.of(survivor));
        api.workspace.putText("lost", "lost text");
        cluster.waitFor(Duration.ofSeconds(3));
        logNodes.subList(1, 3).forEach(cluster::destroyNode);
        damageText(survivor);
        cluster.startNode(survivor);
        // Each store node is cut off from its first scan on.
        Set<String> cutAddresses = new HashSet<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ScanDocumentsRequest) {
                cutAddresses.add(message.sender());
            }
            if (!cutAddresses.contains(message.sender()) && !cutAddresses.contains(message.receiver())) {
                deliver.accept(message.payload());
            }
        });

        for (String node : logNodes.subList(1, 3)) {
            cluster.callNode(
                    survivor,
                    ControlMethods.RECOVER_LOST_NODE,
                    RecoverLostNodeRequest.newBuilder()
                            .setNode(node)
                            .setAcceptDataLoss(true)
                            .build());
        }
        cluster.waitFor(Duration.ofSeconds(60));
        assertThat(cutAddresses).anyMatch(address -> address.startsWith("text-"));
        api.simulation.getNetwork().removeInterceptor();
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(readPageText()).isEqualTo(text);
    }

    private String readPageText() {
        return api.workspace.getDocument("page").requireSuccess().path("text").asText();
    }

    @Test
    void stopsWaitingForATextNodeThatIsDeclaredLost() {
        List<String> textNodes = cluster.listNodes("text");
        cluster.destroyNode(textNodes.getFirst());
        cluster.killNode(textNodes.getLast());
        cluster.emptyDisk(textNodes.getLast());
        logNodes.forEach(this::damageText);
        cluster.startNode(textNodes.getLast());
        cluster.waitFor(Duration.ofSeconds(30));
        api.workspace.getDocument("page").requireProblem(503, "unavailable", "documentId=page is damaged");

        cluster.callNode(
                logNodes.getFirst(),
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(textNodes.getFirst())
                        .build());
        cluster.waitFor(Duration.ofSeconds(30));

        assertPageIsDamaged();
        api.workspace.putText("other", "other text");
        assertThat(api.workspace.searchAllChunks().listHitValues("document_id")).containsExactly("other");
    }

    @Test
    @ExpectedToFail(
            value = "the feed sends the patch without a text, and the text store treats its absence as disk corruption",
            withExceptions = KnownFailure.class)
    void patchOfADamagedPageClosesNoReplica() {
        String failureCounter = "worthwise.store.disk.failures";
        logNodes.forEach(this::damageText);
        emptyTextStores();
        api.workspace.putText("other", "other text");
        cluster.waitFor(Duration.ofSeconds(30));
        assertPageIsDamaged();
        patchReaders("other");
        assertThat(cluster.sumCounter(failureCounter)).isZero();

        patchReaders("page");

        long failureCount = cluster.sumCounter(failureCounter);
        KnownFailure.runAssertion(() -> assertThat(failureCount).isZero());
    }

    private void patchReaders(String documentId) {
        api.workspace
                .patchDocument(documentId, Map.of("readers", List.of("ann")))
                .requireSuccess();
        cluster.waitFor(Duration.ofSeconds(10));
    }

    private void assertPageIsDamaged() {
        assertThat(cluster.getOperator()
                        .sendRequest("GET", "/v1/workspaces/workspace-1/documents/page", null)
                        .parseTree()
                        .path("code")
                        .asText())
                .isEqualTo("document_damaged");
    }

    private void emptyTextStores() {
        for (String node : cluster.listNodes("text")) {
            cluster.killNode(node);
            cluster.emptyDisk(node);
            cluster.startNode(node);
        }
    }

    private void damageText(String node) {
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress(node));
        disk.listPaths().stream()
                .filter(path -> path.endsWith(".blob") && disk.readPath(path).length > 10_000)
                .forEach(path -> disk.corruptPath(path, api.simulation.getRandom()));
    }
}
