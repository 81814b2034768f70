package com.worthwise.keyword;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Chunker;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.message.MetadataRow;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.lucene.index.CompositeReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lucene creates the context of a reader at its first use, without a lock, so concurrent searches can each create one. */
class ConcurrentSearchTest {
    private static final int SEGMENT_COUNT = 30;
    private static final int THREAD_COUNT = 4;
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("acme");
    private static final QueryTerms QUERY = QueryTerms.analyzeQuery(ByteString.copyFromUtf8("apple"));

    private final Directory directory = new ByteBuffersDirectory();

    @BeforeEach
    void writeSegments() throws IOException {
        byte[] text = "apple".getBytes(UTF_8);
        try (IndexWriter writer =
                new IndexWriter(directory, new IndexWriterConfig(null).setMergePolicy(NoMergePolicy.INSTANCE))) {
            for (int index = 0; index < SEGMENT_COUNT; index++) {
                ByteString key = Keys.createDocumentKey(WORKSPACE_KEY, "d" + index);
                KeywordDocument document = new KeywordDocument(
                        key,
                        1,
                        MetadataRow.getDefaultInstance(),
                        new DocumentText(Chunker.splitText(text), new PageText(PageText.compressText(text)), null));
                writer.addDocument(new ChunkFields()
                        .fillFields(
                                ChunkFields.createDocumentTerm(1, key),
                                new IndexedDocument(1, document, List.of()),
                                document.listChunks().getFirst()));
                writer.flush();
            }
        }
    }

    @Test
    void findsMatchesAfterAnotherSearchReplacedTheContext() throws Exception {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            PostingsSearch search = startSearch(reader);
            // This is the state that a second thread has read before the first one stored its context.
            Field contextField = CompositeReader.class.getDeclaredField("readerContext");
            contextField.setAccessible(true);
            contextField.set(reader, null);

            assertThat(countMatches(startSearch(reader))).isEqualTo(SEGMENT_COUNT);
            assertThat(countMatches(search)).isEqualTo(SEGMENT_COUNT);
        }
    }

    @Test
    void firstSearchesOfAReaderFindAllMatches() throws Exception {
        CyclicBarrier barrier = new CyclicBarrier(THREAD_COUNT);
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (int round = 0; round < 1000; round++) {
                try (DirectoryReader reader = DirectoryReader.open(directory)) {
                    Callable<Integer> search = () -> {
                        barrier.await();
                        return countMatches(startSearch(reader));
                    };
                    for (Future<Integer> matchCount : threads.invokeAll(Collections.nCopies(THREAD_COUNT, search))) {
                        assertThat(matchCount.get()).isEqualTo(SEGMENT_COUNT);
                    }
                }
            }
        }
    }

    private static PostingsSearch startSearch(DirectoryReader reader) throws IOException {
        return new PostingsSearch(reader, Runnable::run, 1, QUERY, () -> false);
    }

    private static int countMatches(PostingsSearch search) {
        return search.findCandidates(search.getStatistics(), List.of(), WORKSPACE_KEY, (_, _) -> true, 100)
                .size();
    }
}
