package com.worthwise.keyword;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.index.TermRange;
import com.worthwise.protocol.Chunker;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostingsIndexTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("acme");

    private final PostingsIndex postings = PostingsIndex.openIndex(
            new PostingsResources(new Simulation(1).startNode("text:1", Settings.DEFAULTS)), "keyword", 0, _ -> {});

    @ParameterizedTest
    @ValueSource(ints = {32_762, 32_763, 40_000})
    void indexesADocumentWithALongReader(int readerBytes) {
        String reader = "r".repeat(readerBytes);
        ByteString key = addDocument("page", "apple", reader);
        postings.refreshReader();

        assertThat(findDocuments(reader, (_, _) -> true)).containsExactly(key);
        assertThat(findDocuments("other", (_, filtered) -> filtered)).isEmpty();
    }

    @Test
    void readsOneChunkOfEachRejectedDocument() {
        List<ByteString> rejectedKeys = addLongDocuments();
        ByteString noteKey = addDocument("note", "apple and other fruit", "*");
        postings.refreshReader();

        List<ByteString> checkedKeys = new ArrayList<>();
        assertThat(findDocuments("*", (key, _) -> checkedKeys.add(key) && !rejectedKeys.contains(key)))
                .containsExactly(noteKey);
        assertThat(checkedKeys.size()).isEqualTo(rejectedKeys.size() + 1);
    }

    @Test
    void stoppedSearchReturnsTheCandidatesBeforeTheRejectedOne() {
        ByteString bestKey = addDocument("best", "apple apple apple", "*");
        ByteString rejectedKey = addDocument("rejected", "apple apple pear", "*");
        addDocument("worst", "apple pear pear", "*");
        postings.refreshReader();

        DocumentCheck check = new DocumentCheck() {
            @Override
            public boolean acceptsDocument(ByteString documentKey, boolean filtered) {
                return !documentKey.equals(rejectedKey);
            }

            @Override
            public boolean stopsSearch() {
                return true;
            }
        };
        assertThat(findDocuments("*", check)).containsExactly(bestKey);
    }

    @Test
    void closedIndexRefusesASearchOfItsCachedBlocks() {
        addDocument("page", "apple", "*");
        postings.refreshReader();
        assertThat(findDocuments("*", (_, _) -> true)).hasSize(1);

        postings.close();
        assertThatThrownBy(() -> findDocuments("*", (_, _) -> true)).isInstanceOf(DiskException.class);
    }

    @Test
    void replacesATitleByOneWithTheSameXxh3Hash() {
        for (String title : List.of("ppaoaghpefcloljc", "blcnpolnlbjooogi")) {
            addDocument("page", "apple", "*", title);
            postings.refreshReader();

            long matchCount = postings.searchWorkspace(
                    1,
                    QueryTerms.analyzeQuery(ByteString.copyFromUtf8(title)),
                    () -> false,
                    search -> search.getStatistics().getMatchCounts(0));
            assertThat(matchCount).as(title).isOne();
        }
    }

    private List<ByteString> addLongDocuments() {
        String text = IntStream.range(0, 50)
                .mapToObj(index -> "apple ".repeat(120) + index)
                .collect(Collectors.joining("\n\n"));
        return IntStream.range(0, 20)
                .mapToObj(index -> addDocument("long" + index, text, "*"))
                .toList();
    }

    private ByteString addDocument(String documentId, String text, String reader) {
        return addDocument(documentId, text, reader, "");
    }

    private ByteString addDocument(String documentId, String text, String reader, String title) {
        MetadataRow.Builder metadata = MetadataRow.newBuilder();
        metadata.getHeaderBuilder().setTitle(title);
        ByteString key = Keys.createDocumentKey(WORKSPACE_KEY, documentId);
        byte[] bytes = text.getBytes(UTF_8);
        DocumentText content =
                new DocumentText(Chunker.splitText(bytes), new PageText(PageText.compressText(bytes)), null);
        postings.updateDocument(new IndexedDocument(
                1, new KeywordDocument(key, 1, metadata.build(), content), List.of(reader.getBytes(UTF_8))));
        return key;
    }

    private List<ByteString> findDocuments(String principal, DocumentCheck check) {
        List<List<TermRange>> clauses = List.of(List.of(TermRange.ofTerm(principal.getBytes(UTF_8))));
        return postings
                .searchWorkspace(
                        1,
                        QueryTerms.analyzeQuery(ByteString.copyFromUtf8("apple")),
                        () -> false,
                        search -> search.findCandidates(search.getStatistics(), clauses, WORKSPACE_KEY, check, 10))
                .stream()
                .map(Candidate::getDocumentKey)
                .toList();
    }
}
