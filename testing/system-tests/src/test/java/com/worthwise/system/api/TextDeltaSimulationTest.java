package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of a few paragraphs, which the log and the text store hold as deltas. */
class TextDeltaSimulationTest {
    private static final int PARAGRAPH_COUNT = 16;
    private static final String COLLIDING_FORMAT = "%dxxxAaad" + "x".repeat(120) + "%dxxx:-tZ" + "x".repeat(540);

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "3,0", "4,1", "5,1"})
    void concurrentEditsAndRebuiltReplicasKeepTheExactText(long seed, double cpuUtilization) {
        SimulatedApi api = new SimulatedApi(seed, Map.of());
        api.simulation.setCpuUtilization(cpuUtilization);
        TestWorkspace workspace = api.workspace;
        SplittableRandom random = new SplittableRandom(seed);
        List<String> paragraphs =
                List.of(TestWorkspace.createPage("base", PARAGRAPH_COUNT).split("\n\n"));
        List<String> rebuiltNodes = List.of("text-1", "log-2", "text-2", "vector-1");
        for (int step = 0; step < 10 * rebuiltNodes.size(); step++) {
            List<List<String>> variants = new ArrayList<>();
            List<CompletableFuture<Reply>> puts = new ArrayList<>();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                List<String> variant = new ArrayList<>(paragraphs);
                int index = random.nextInt(PARAGRAPH_COUNT);
                variant.set(index, TestWorkspace.createPage("p" + index + "edit" + random.nextInt(3) + "x", 1));
                variants.add(variant);
                puts.add(startPut(api, String.join("\n\n", variant)));
                api.simulation.runFor(Duration.ofMillis(random.nextInt(20)));
            }
            NavigableMap<Long, List<String>> variantsByVersion = new TreeMap<>();
            for (int index = 0; index < puts.size(); index++) {
                variantsByVersion.put(api.client.waitForReply(puts.get(index)).getVersion(), variants.get(index));
            }
            paragraphs = variantsByVersion.lastEntry().getValue();
            if (random.nextBoolean()) {
                workspace.patchDocument("page", Map.of("title", "step " + step)).requireSuccess();
            }
            if (step % 10 == 5) {
                String name = rebuiltNodes.get(step / 10);
                api.cluster.killNode(name);
                api.cluster.emptyDisk(name);
                api.cluster.startNode(name);
                api.simulation.runFor(Duration.ofSeconds(30));
            }

            assertThat(workspace
                            .getDocument("page")
                            .requireSuccess()
                            .path("text")
                            .asText())
                    .isEqualTo(String.join("\n\n", paragraphs));
            assertThat(workspace.searchAllChunks().listHitValues("text"))
                    .containsExactlyInAnyOrderElementsOf(paragraphs);
        }
        workspace.verifyStores();
    }

    @Test
    void busyGatewaySendsOnlyTheNewChunksUnlessTheirBaseIsReplaced() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        api.simulation.setCpuUtilization(1);
        String text = TestWorkspace.createPage("base", PARAGRAPH_COUNT);
        api.workspace.putText("page", text);
        api.waitUntilSettled();
        List<PutDocument.TextCase> sentTexts = new ArrayList<>();
        List<Runnable> heldDeltas = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof WriteRequest request
                    && request.getOperations(0).hasPut()) {
                sentTexts.add(request.getOperations(0).getPut().getTextCase());
                if (sentTexts.size() == 2) {
                    heldDeltas.add(() -> deliver.accept(request));
                    return;
                }
            }
            deliver.accept(message.payload());
        });

        api.workspace.putText("page", text + " first");
        CompletableFuture<Reply> put = startPut(api, text + " second");
        api.simulation.runFor(Duration.ofMillis(20));
        api.client
                .waitForReply(api.client.startRequest("DELETE", api.workspace.getDocumentPath("page"), ""))
                .requireSuccess();
        heldDeltas.forEach(Runnable::run);
        api.client.waitForReply(put).requireSuccess();

        assertThat(sentTexts)
                .containsExactly(
                        PutDocument.TextCase.DELTA, PutDocument.TextCase.DELTA, PutDocument.TextCase.PAGE_TEXT);
        assertThat(api.workspace
                        .getDocument("page")
                        .requireSuccess()
                        .path("text")
                        .asText())
                .isEqualTo(text + " second");
    }

    @Test
    void editThatFollowsAnUnappliedDeletionIsResentAsAPage() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        String text = TestWorkspace.createPage("base", PARAGRAPH_COUNT);
        api.workspace.putText("page", text);
        api.waitUntilSettled();

        // The two writes wait together at the gateway while a stalled request has it look for a leader.
        api.cluster.pauseNode(api.findLogLeader());
        api.client.startRequest("DELETE", api.workspace.getDocumentPath("other"), "");
        api.simulation.runFor(Duration.ofMillis(170));
        CompletableFuture<Reply> deletion =
                api.client.startRequest("DELETE", api.workspace.getDocumentPath("page"), "");
        api.simulation.runFor(Duration.ofMillis(10));
        CompletableFuture<Reply> put = startPut(api, text + " edit");

        assertThat(api.client.waitForReply(put).getVersion())
                .isGreaterThan(api.client.waitForReply(deletion).getVersion());
        assertThat(api.workspace
                        .getDocument("page")
                        .requireSuccess()
                        .path("text")
                        .asText())
                .isEqualTo(text + " edit");
        api.simulation.runFor(Duration.ofSeconds(10));
        assertThat(api.cluster
                        .findProcess(api.findLogLeader())
                        .getMeterRegistry()
                        .get("worthwise.log.operations")
                        .tag("outcome", "base_replaced")
                        .counter()
                        .count())
                .isEqualTo(1);
    }

    /** The two paragraphs differ in the order of two digits, and have the same XXH3-128 hash. */
    @Test
    void storesAnEditThatANonCryptographicHashDoesNotDetect() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        String format = "x".repeat(24) + COLLIDING_FORMAT;
        String suffix = "\n\n" + TestWorkspace.createPage("base", PARAGRAPH_COUNT);

        for (String paragraph : List.of(format.formatted(0, 1), format.formatted(1, 0))) {
            putAndCheckText(api, paragraph + suffix);
            assertThat(api.workspace.searchAllChunks().listHitValues("text")).contains(paragraph);
        }
        assertThat(api.cluster.sumCounter("worthwise.log.deltas")).isEqualTo(1);
    }

    /** One of the prefixes aligns the two texts for an XXH3-128 collision, whatever the digest hashes before them. */
    @Test
    void similarTextWithTheSameSourceVersionIsAConflict() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        for (int prefixBytes = 0; prefixBytes <= 24; prefixBytes++) {
            String format = "x".repeat(prefixBytes) + COLLIDING_FORMAT;
            api.workspace
                    .putDocument("page", Map.of("text", format.formatted(0, 1), "source_version", prefixBytes))
                    .requireSuccess();
            api.workspace
                    .putDocument("page", Map.of("text", format.formatted(1, 0), "source_version", prefixBytes))
                    .requireProblem(409, "source_version_conflict");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editsAPageOfTheMaximumSize(boolean identicalChunks) {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        String paragraphs = identicalChunks
                ? (TestWorkspace.createPage("base", 1) + "\n\n").repeat(6000)
                : TestWorkspace.createPage("base", 6000);
        StringBuilder text = new StringBuilder(paragraphs.substring(0, 4 << 20));
        putAndCheckText(api, text.toString());

        for (int offset : List.of(0, text.length() / 2, text.length() - 1)) {
            text.setCharAt(offset, '!');
            putAndCheckText(api, text.toString());
        }
        putAndCheckText(api, text.substring(30_000));

        assertThat(api.cluster.sumCounter("worthwise.log.deltas")).isEqualTo(4);
        assertThat(api.workspace.searchAllChunks().listHitValues("text"))
                .isNotEmpty()
                .isSubsetOf(api.workspace
                        .getDocument("page")
                        .requireSuccess()
                        .path("chunks")
                        .findValuesAsText("text"));
        api.waitUntilSettled();
        assertThat(api.workspace.verifyStores()).isPositive();
    }

    private static void putAndCheckText(SimulatedApi api, String text) {
        api.workspace.putText("page", text);
        String storedText =
                api.workspace.getDocument("page").requireSuccess().path("text").asText();
        assertThat(Arrays.mismatch(storedText.toCharArray(), text.toCharArray()))
                .as("index of the first difference")
                .isEqualTo(-1);
    }

    private static CompletableFuture<Reply> startPut(SimulatedApi api, String text) {
        return api.client.startRequest("PUT", api.workspace.getDocumentPath("page"), Map.of("text", text));
    }
}
