package com.worthwise.vector;

import static com.worthwise.vector.VectorCluster.createSearch;
import static com.worthwise.vector.VectorCluster.hashText;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.EmbeddingException;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.VectorTables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index of a workspace must hold exactly the stored vectors of its current chunks. */
class IndexConsistencyTest {
    /** The chunk hashes of these texts share their first 4 bytes. */
    private static final String FIRST_TEXT = "ticket56306 status56306";

    private static final String SECOND_TEXT = "ticket96639 status96639";

    /** These IDs have the same 64-bit hash. */
    private static final String FIRST_ID = "ppaoaghpefcloljc";

    private static final String SECOND_ID = "blcnpolnlbjooogi";

    private final VectorCluster cluster =
            new VectorCluster(1, Settings.DEFAULTS.with(VectorSettings.CACHE_THRESHOLD, "100"));
    private final TestReplica replica = cluster.getReplica(1);

    @BeforeEach
    void importWorkspace() {
        cluster.importDocuments("w", 300, 4);
        cluster.assertConverged();
        assertThat(hashText(FIRST_TEXT).substring(0, 4))
                .isEqualTo(hashText(SECOND_TEXT).substring(0, 4));
        assertThat(ChunkReader.getDocumentHash(FakeLog.createKey("w", FIRST_ID)))
                .isEqualTo(ChunkReader.getDocumentHash(FakeLog.createKey("w", SECOND_ID)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildSucceedsAfterAMergeDropsTheEarlierVectorOfAnUndoneEdit(boolean rejected) {
        for (String text : List.of("original words", "edited sentence")) {
            putDocument("page", text);
            // The second flush finds the buffer idle, and writes it as a segment.
            replica.database.flush();
            replica.database.flush();
        }
        // This discards the recent vectors, so that the undo needs the embedder.
        replica.store.eraseRemovedContent();
        if (rejected) {
            cluster.embedder.faults = inputs -> inputs.contains("original words")
                    ? new EmbeddingException(EmbeddingException.Kind.INPUT, "status=400")
                    : null;
        } else {
            cluster.embedder.stallCalls();
        }
        cluster.log.putDocument("w", "page", "original words");
        cluster.runFor(10_000);
        assertThat(replica.countRows(VectorTables.REJECTED)).isEqualTo(rejected ? 1 : 0);
        loadIndex();

        // This merge selects its inputs while the newest header is still in the buffer.
        ((ExtentDatabase) replica.database).mergeSegments();
        rebuildIndex();

        cluster.embedder.faults = _ -> null;
        cluster.embedder.releaseCalls();
        cluster.runFor(30_000);
        cluster.assertConverged();
        assertBestChunk("original words");
    }

    @Test
    void findsAChunkThatReplacedOneWithTheSameTag() {
        putDocument("page", FIRST_TEXT);
        loadIndex();

        putDocument("page", SECOND_TEXT);

        assertBestChunk(SECOND_TEXT);
    }

    @Test
    void rebuildSucceedsWhileAChunkWithTheTagOfARemovedOneIsPending() {
        putDocument("page", FIRST_TEXT);
        loadIndex();
        cluster.embedder.stallCalls();
        cluster.log.putDocument("w", "page", SECOND_TEXT);

        rebuildIndex();

        cluster.embedder.releaseCalls();
        cluster.assertConverged();
        assertBestChunk(SECOND_TEXT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsEachChunkOfADocumentWithEqualTagsOnce(boolean loadedFirst) {
        runAroundLoad(loadedFirst, () -> {
            putDocument("page", FIRST_TEXT);
            putDocument("page", SECOND_TEXT, FIRST_TEXT);
        });
        assertBestChunk(FIRST_TEXT);
        assertBestChunk(SECOND_TEXT);
        assertThat(cluster.listHashes(1, "w")).hasSize(1202).doesNotHaveDuplicates();

        for (String text : List.of(SECOND_TEXT, FIRST_TEXT)) {
            putDocument("page", text);
            rebuildIndex();
            assertBestChunk(text);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesDocumentsWithEqualHashes(boolean loadedFirst) {
        runAroundLoad(loadedFirst, () -> {
            for (String documentId : List.of(FIRST_ID, SECOND_ID)) {
                putDocument(documentId, "common words");
                cluster.log.patchReaders("w", documentId, "ann");
            }
        });
        assertReadableDocuments("ann", FIRST_ID, SECOND_ID);

        cluster.log.patchReaders("w", SECOND_ID, "bob");
        assertReadableDocuments("ann", FIRST_ID);
        assertReadableDocuments("bob", SECOND_ID);

        cluster.log.putDocument("w", SECOND_ID, "edited sentence");
        cluster.log.deleteDocument("w", FIRST_ID);
        assertReadableDocuments("ann");
        rebuildIndex();
        assertBestChunk("edited sentence");
    }

    @Test
    void inconsistentIndexIsReportedAndReloadedWhileSearchesScan() {
        putDocument("page", "original words");
        putDocument("other", "another sentence");
        loadIndex();
        replica.node.tolerateDefects();
        // The index does not learn of this deletion.
        WriteBatch batch = new WriteBatch();
        batch.delete(VectorTables.DOCUMENTS, FakeLog.createKey("w", "page").toByteArray());
        replica.database.write(batch);

        rebuildIndex();

        assertThat(replica.node.listDefects()).singleElement().asString().contains("the rebuild left entryCount=1");
        assertBestChunk("another sentence");
        cluster.runFor(15_000);
        loadIndex();
        assertBestChunk("another sentence");
    }

    private void runAroundLoad(boolean loadedFirst, Runnable changes) {
        if (loadedFirst) {
            loadIndex();
        }
        changes.run();
        cluster.assertConverged();
        if (!loadedFirst) {
            loadIndex();
        }
    }

    private void putDocument(String documentId, String... chunks) {
        cluster.log.putDocument("w", documentId, chunks);
        cluster.assertConverged();
    }

    private void loadIndex() {
        double loadCount = replica.getMeter("index.loads");
        cluster.searchReplica(1, createSearch("w", "any", 1));
        cluster.runFor(1000);
        assertThat(replica.getMeter("index.loads")).isEqualTo(loadCount + 1);
    }

    private void rebuildIndex() {
        double trainingCount = replica.getMeter("index.trainings");
        cluster.log.patchReaders("w", "document0", "*");
        cluster.runFor(100);
        CompletableFuture<?> erasure = replica.startErasure();
        cluster.runFor(1000);
        assertThat(erasure).isCompleted();
        assertThat(replica.getMeter("index.trainings")).isEqualTo(trainingCount + 1);
    }

    private void assertBestChunk(String text) {
        assertThat(cluster.searchReplica(1, createSearch("w", text, 1)).getCandidatesList())
                .extracting(Candidate::getChunkHash)
                .containsExactly(hashText(text));
    }

    private void assertReadableDocuments(String reader, String... expectedIds) {
        cluster.assertConverged();
        for (boolean exact : List.of(false, true)) {
            SearchVectorsRequest.Builder request = createSearch("w", "common words", 10)
                    .setExact(exact)
                    .setFilter(DocumentFilter.newBuilder().addPrincipals(reader));
            assertThat(cluster.searchReplica(1, request).getCandidatesList())
                    .extracting(candidate -> Keys.getDocumentId(candidate.getDocumentKey()))
                    .containsExactlyInAnyOrder(expectedIds);
        }
    }
}
