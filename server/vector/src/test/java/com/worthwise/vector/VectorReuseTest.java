package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.settings.Settings;
import org.junit.jupiter.api.Test;

/** Text that a workspace has had recently is not embedded again. */
class VectorReuseTest {
    private final VectorCluster cluster = new VectorCluster(1, Settings.DEFAULTS);

    @Test
    void undoAndCopyReuseVectors() {
        putDocument("w", "page", "first", "second");
        putDocument("w", "page", "first", "edited");
        putDocument("w", "page", "first", "second");
        putDocument("w", "copy", "first", "second");

        assertThat(cluster.embedder.embeddedTexts).containsExactlyInAnyOrder("first", "second", "edited");
        assertThat(cluster.getReplica(1).getMeter("chunks.reused")).isEqualTo(3);
    }

    @Test
    void anotherWorkspaceReusesNothing() {
        putDocument("w", "page", "text");
        putDocument("other", "page", "text");

        assertThat(cluster.embedder.embeddedTexts).containsExactly("text", "text");
    }

    @Test
    void erasureDiscardsTheVectorsOfRemovedChunks() {
        putDocument("w", "page", "secret");
        putDocument("w", "page", "edited");
        cluster.getReplica(1).store.eraseRemovedContent();
        putDocument("w", "page", "secret");

        assertThat(cluster.embedder.embeddedTexts).containsExactly("secret", "edited", "secret");
    }

    private void putDocument(String workspaceId, String documentId, String... chunks) {
        cluster.log.putDocument(workspaceId, documentId, chunks);
        cluster.runFor(2000);
        cluster.assertConverged();
    }
}
