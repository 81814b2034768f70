package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.system.ClusterExtension;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Page contents and edit sequences that have broken other ingestion pipelines. */
@ExtendWith(ClusterExtension.class)
class PageContentTest {
    private final TestWorkspace workspace;

    PageContentTest(ClusterFile cluster) {
        workspace = ApiClient.connectToGateway(cluster, 0).createWorkspace();
    }

    @Test
    void shortenedPageLeavesNoChunks() {
        for (int chunkCount : new int[] {10, 3, 0, 5}) {
            workspace.putText("page", TestWorkspace.createPage("size" + chunkCount + "part", chunkCount));
            assertThat(workspace.searchAllChunks().listHitValues("text"))
                    .hasSize(chunkCount)
                    .allMatch(text -> text.startsWith("size" + chunkCount));
            workspace.verifyStores();
        }
    }

    @Test
    void copiesOfOneTextAreIndependent() {
        TestWorkspace other = workspace.client().createWorkspace();
        String paragraph = TestWorkspace.createPage("same", 1);
        workspace.putText("twice", paragraph + "\n\n" + paragraph);
        workspace.putText("once", paragraph);
        other.putText("once", paragraph);
        assertThat(workspace.searchAllChunks().listHitValues("chunk_hash"))
                .hasSize(2)
                .containsOnly(
                        other.searchAllChunks().listHitValues("chunk_hash").getFirst());

        workspace.putText("twice", paragraph);
        workspace.deleteDocument("once").requireSuccess();
        assertThat(workspace.searchAllChunks().listHitValues("document_id")).containsExactly("twice");
        workspace.putText("twice", "something else");
        workspace.putText("twice", paragraph);
        assertThat(workspace.searchAllChunks().listHitValues("text")).containsExactly(paragraph);
        workspace.deleteDocument("twice").requireSuccess();
        assertThat(workspace.searchAllChunks().listHitValues("text")).isEmpty();
        assertThat(other.searchAllChunks().listHitValues("text")).containsExactly(paragraph);
        workspace.verifyStores();
    }

    @Test
    void acceptsEveryControlCharacterInTextAndTitle() {
        List<String> texts = IntStream.concat(IntStream.range(0, 0x20), IntStream.range(0x7f, 0xa0))
                .mapToObj(code -> "before" + (char) code + "after")
                .toList();
        workspace.writeOperations(
                texts.size(),
                index -> workspace.createOperation(
                        "put", "d" + index, "text", texts.get(index), "title", texts.get(index)));
        workspace.putText("blank", " \r\n\t\u3000");
        workspace.putText("empty", "");
        workspace.putText("nul", "\0");

        Reply reply = workspace.searchAllChunks();
        assertThat(reply.listHitValues("text"))
                .hasSize(texts.size() + 1)
                .containsAll(texts)
                .contains("\0");
        assertThat(reply.listHitValues("title")).containsAll(texts);
        assertThat(workspace.verifyStores()).isEqualTo(texts.size() + 3);
    }

    @Test
    void chunksMultiByteTextAtCharacterBoundaries() {
        for (String unit : List.of("😀", "漢字かな", "ภาษาไทย", "e\u0301")) {
            for (int offset = 0; offset < 4; offset++) {
                putAndCheckChunks(unit + offset, "x".repeat(offset) + unit.repeat(1500));
            }
        }
        assertThat(workspace.searchAllChunks().listHitValues("text"))
                .isNotEmpty()
                .noneMatch(text -> text.contains("\ufffd"));
    }

    @Test
    void chunksLargestPagesWithoutSeparators() {
        byte[] bytes = new byte[3 << 20];
        new Random(1).nextBytes(bytes);
        List<String> chunks = putAndCheckChunks("base64", Base64.getEncoder().encodeToString(bytes));
        putAndCheckChunks("repeated", "x".repeat(4 << 20));
        putAndCheckChunks("json", "{\"a\":[1,2,3,4]},".repeat(1 << 18));

        assertThat(workspace
                        .searchLatest(Map.of("query", chunks.get(2000), "top_k", 1, "exact", true))
                        .listHitValues("text"))
                .containsExactly(chunks.get(2000));
        workspace.verifyStores();
    }

    @Test
    void dividesAllLineEndingsAlike() {
        String text = IntStream.range(0, 200)
                .mapToObj(index -> "paragraph " + index + "\nsecond line")
                .collect(Collectors.joining("\n\n"));
        List<String> expected = putAndCheckChunks("lf", text);
        assertThat(expected)
                .hasSizeGreaterThan(3)
                .allMatch(chunk -> chunk.startsWith("paragraph") && chunk.endsWith("line"));
        for (String lineEnding : List.of("\r\n", "\r")) {
            assertThat(putAndCheckChunks("other", text.replace("\n", lineEnding)))
                    .map(chunk -> chunk.replace(lineEnding, "\n"))
                    .isEqualTo(expected);
        }
    }

    private List<String> putAndCheckChunks(String documentId, String text) {
        workspace.putText(documentId, text);
        JsonNode document = workspace.getDocument(documentId).requireSuccess();
        assertThat(document.path("text").asText()).isEqualTo(text);
        byte[] bytes = text.getBytes(UTF_8);
        List<String> chunks = new ArrayList<>();
        int end = 0;
        for (JsonNode chunk : document.path("chunks")) {
            int start = chunk.path("start_byte").asInt();
            int length = chunk.path("text").asText().getBytes(UTF_8).length;
            assertThat(chunk.path("chunk_index").asInt()).isEqualTo(chunks.size());
            assertThat(length).isBetween(1, 2000);
            assertThat(new String(bytes, end, start - end, UTF_8)).isBlank();
            chunks.add(new String(bytes, start, length, UTF_8));
            assertThat(chunk.path("text").asText()).isEqualTo(chunks.getLast());
            end = start + length;
        }
        assertThat(end).isEqualTo(bytes.length);
        return chunks;
    }
}
