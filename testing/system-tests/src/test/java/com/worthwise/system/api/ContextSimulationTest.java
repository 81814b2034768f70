package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.message.GetContextsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A context is a substring of the text at the hit's version, whatever happens during the search. */
class ContextSimulationTest {
    private static final List<String> SEPARATORS = List.of("\n\n", "\r\n\r\n", "\n \t\n\n", "\n".repeat(3000));
    private static final String PAGE = TestWorkspace.createPage("topic", 5);
    private static final String SEARCH = "{'query': 'topic2', 'top_k': 1, 'context_chunks': 1, 'timeout_ms': 20000}";

    private final SimulatedApi api = new SimulatedApi(1, Map.of());
    private final TestWorkspace workspace = api.workspace;

    @Test
    void contextsAreSubstringsOfEditedTexts() {
        SplittableRandom random = new SplittableRandom(1);
        // The longest text is stored in blocks, and an edit of one paragraph as a delta.
        List<List<String>> pages = IntStream.of(1, 3, 12, 120)
                .<List<String>>mapToObj(count -> new ArrayList<>(IntStream.range(0, count)
                        .mapToObj(_ -> createParagraph(random))
                        .toList()))
                .toList();
        workspace.putDocument("empty", "{'title': 'plan', 'text': ''}");
        for (int round = 0; round < 12; round++) {
            for (int index = 0; index < pages.size(); index++) {
                List<String> paragraphs = pages.get(index);
                paragraphs.set(random.nextInt(paragraphs.size()), createParagraph(random));
                workspace.putText("page" + index, " " + String.join("", paragraphs));
            }
            if (round == 8) {
                api.splitShard("text");
            }
            String mode = List.of("vector", "keyword", "hybrid", "keyword").get(round % 4);
            Reply reply = workspace.searchLatest(
                    Map.of("query", "plan", "mode", mode, "top_k", 1000, "context_chunks", round % 6));

            assertThat(reply.listHitValues("text")).hasSizeGreaterThan(100);
            assertThat(reply.listHitValues("document_id").contains("empty")).isEqualTo(!mode.equals("vector"));
            checkContexts(reply, round % 6);
        }
        assertThat(workspace.searchLatest("{'query': 'plan'}").body().findValue("context"))
                .isNull();
    }

    @Test
    void hitMovesToTheVersionOfAnEditDuringTheSearch() {
        Reply reply = searchAround(() -> workspace.putText("page", "Added.\n\n" + PAGE.replace("topic1", "edited1")));

        assertThat(reply.listHitValues("document_id")).containsExactly("page");
        assertThat(reply.body().at("/hits/0/context/text").asText()).startsWith("edited1");
        assertThat(reply.getFreshness("committed_version"))
                .isEqualTo(workspace.getDocument("page").getVersion());
        checkContexts(reply, 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'top_k': 1, 'mode': 'vector'",
                "'top_k': 1, 'mode': 'keyword'",
                "'top_k': 1, 'mode': 'hybrid'",
                "'top_k': 5, 'mode': 'hybrid', 'max_hits_per_document': 1",
                "'top_k': 1, 'mode': 'keyword', 'phrases': ['topic2']"
            })
    void unchangedChunkSurvivesANewTitleDuringTheSearch(String options) {
        workspace.putText("page", PAGE);
        Reply reply = searchAround(
                SEARCH.replace("'top_k': 1", options),
                () -> workspace.putDocument("page", Map.of("title", "Renamed", "text", "Added.\n\n" + PAGE)));

        assertThat(reply.listHitValues("title")).containsExactly("Renamed");
        assertThat(reply.body().at("/hits/0/text").asText()).contains("topic2");
        checkContexts(reply, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'query': 'falcon'", "'query': 'topic2', 'phrases': ['falcon']"})
    void hitOnATitleThatIsReplacedDuringTheSearchIsRemoved(String options) {
        workspace.putDocument("page", Map.of("title", "Falcon", "text", PAGE));
        Reply reply = searchAround(
                SEARCH.replace("'query': 'topic2'", "'mode': 'keyword', " + options),
                () -> workspace.putDocument("page", Map.of("title", "Renamed", "text", "Added.\n\n" + PAGE)));

        assertThat(reply.listHitValues("document_id")).isEmpty();
    }

    @Test
    void editThatAlsoRestrictsTheReadersIsNotRevealed() {
        Reply reply = searchAround(() -> workspace.putDocument(
                "page", Map.of("text", PAGE.replace("topic1", "secret1"), "readers", List.of("ann"))));

        assertThat(reply.body().toString()).doesNotContain("secret");
        assertThat(reply.listHitValues("document_id")).containsExactly("other");
    }

    @Test
    void hitWhoseChunkIsRemovedDuringTheSearchIsReplaced() {
        Reply reply = searchAround(() -> workspace.deleteDocument("page"));

        assertThat(reply.listHitValues("document_id")).containsExactly("other");
        checkContexts(reply, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"vector", "keyword", "hybrid"})
    void nextChunkOfAFullDocumentReplacesOneThatIsEditedDuringTheSearch(String mode) {
        workspace.putText("page", PAGE);
        String request = "{'query': 'topic2 topic3', 'max_hits_per_document': 1, 'context_chunks': 1, 'mode': '%s'}"
                .formatted(mode);
        api.waitUntilSettled();
        String bestText =
                workspace.searchDocuments(request).listHitValues("text").getFirst();
        Reply reply = searchAround(
                request, () -> workspace.putText("page", PAGE.replace(bestText, bestText.replace("topic", "other"))));

        assertThat(reply.listHitValues("document_id")).containsExactly("page");
        assertThat(reply.body().at("/hits/0/text").asText()).containsPattern("topic[23]");
        checkContexts(reply, 1);
    }

    @Test
    void hitWhoseContextOutgrowsTheResponseIsKept() {
        Reply reply = searchAround(() -> workspace.putText("page", PAGE.replace("\n\n", "\n".repeat(40_000))));

        assertThat(reply.listHitValues("document_id")).containsExactly("page");
        checkContexts(reply, 1);
    }

    @Test
    void searchIsPartialIfItsContextOutgrowsEveryResponse() {
        workspace.putText("page", PAGE);
        api.waitUntilSettled();
        List<Runnable> heldReads = holdContextReads();
        CompletableFuture<Reply> search =
                workspace.startSearch(SEARCH.replace("'top_k'", "'mode': 'keyword', 'top_k'"));
        api.simulation.runFor(Duration.ofMillis(200));
        for (int round = 1; !search.isDone(); round++) {
            List<Runnable> reads = List.copyOf(heldReads);
            heldReads.clear();
            workspace.putText("page", PAGE.replace("\n\n", "\n".repeat(40_000 * round)));
            api.simulation.runFor(Duration.ofMillis(200));
            reads.forEach(Runnable::run);
            api.simulation.runFor(Duration.ofMillis(200));
        }
        Reply reply = api.client.waitForReply(search);

        assertThat(reply.listHitValues("document_id")).isEmpty();
        assertThat(reply.isPartial()).isTrue();
    }

    @Test
    void laggingTextStoreGivesNoContextOfAnOlderVersion() {
        workspace.putText("page", PAGE);
        api.waitUntilSettled();
        api.stallFeed("text");
        long version = workspace.putText("page", PAGE.replace("topic1", "edited1"));

        Reply reply = workspace.searchDocuments(SEARCH);

        assertThat(reply.listHitValues("document_id")).isEmpty();
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.getFreshness("searchable_version")).isLessThan(version);
    }

    @Test
    void oversizedContextsAreRefused() {
        String gap = "\n".repeat(3 << 20);
        for (int index = 0; index < 6; index++) {
            workspace.putText("page" + index, "plan one" + gap + "plan two");
        }
        workspace.searchAllChunks();

        assertThat(workspace
                        .searchLatest("{'query': 'plan', 'top_k': 3, 'context_chunks': 1}")
                        .body()
                        .at("/hits/2/context/text")
                        .asText())
                .isEqualTo("plan one" + gap + "plan two");
        workspace
                .searchDocuments("{'query': 'plan', 'top_k': 12, 'context_chunks': 1}")
                .requireProblem(413, "too_large", "context_chunks");
    }

    private Reply searchAround(Runnable change) {
        workspace.putText("page", PAGE);
        workspace.putText("other", "topic2 and other words");
        return searchAround(SEARCH, change);
    }

    /** Runs {@code change} after the search has joined its hit, and before the text store reads the context. */
    private Reply searchAround(String request, Runnable change) {
        api.waitUntilSettled();
        List<Runnable> heldReads = holdContextReads();
        CompletableFuture<Reply> search = workspace.startSearch(request);
        api.simulation.runFor(Duration.ofMillis(200));
        assertThat(heldReads).isNotEmpty();
        change.run();
        api.simulation.runFor(Duration.ofSeconds(1));
        api.dropMessages(_ -> false);
        heldReads.forEach(Runnable::run);
        Reply reply = api.client.waitForReply(search);
        assertThat(reply.isPartial()).isFalse();
        return reply;
    }

    private List<Runnable> holdContextReads() {
        List<Runnable> heldReads = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof GetContextsRequest) {
                heldReads.add(() -> deliver.accept(message.payload()));
            } else {
                deliver.accept(message.payload());
            }
        });
        return heldReads;
    }

    private void checkContexts(Reply reply, int contextChunks) {
        for (String id : reply.listHitValues("document_id").stream().distinct().toList()) {
            JsonNode document = workspace.getDocument(id).requireSuccess();
            reply.body()
                    .required("hits")
                    .valueStream()
                    .filter(hit -> hit.required("document_id").asText().equals(id))
                    .forEach(hit -> checkContext(hit, document, contextChunks));
        }
    }

    private static void checkContext(JsonNode hit, JsonNode document, int contextChunks) {
        JsonNode chunks = document.required("chunks");
        int index = hit.required("chunk_index").asInt();
        JsonNode last = chunks.path(Math.min(chunks.size() - 1, index + contextChunks));
        int start = chunks.path(Math.max(0, index - contextChunks))
                .path("start_byte")
                .asInt();
        int end = last.path("start_byte").asInt() + last.path("text").asText().getBytes(UTF_8).length;
        String expectedText = new String(document.required("text").asText().getBytes(UTF_8), start, end - start, UTF_8);

        assertThat(hit.required("version")).isEqualTo(document.required("version"));
        assertThat(hit.required("start_byte").asInt())
                .isEqualTo(chunks.path(index).path("start_byte").asInt());
        assertThat(hit.required("context"))
                .isEqualTo(ApiClient.parseJson(Map.of("start_byte", start, "text", expectedText)));
    }

    private static String createParagraph(SplittableRandom random) {
        return ("plan é" + random.nextInt(1_000_000) + " ").repeat(55).strip()
                + SEPARATORS.get(random.nextInt(SEPARATORS.size()));
    }
}
