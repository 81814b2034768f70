package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.index.Shortlist;
import com.worthwise.protocol.message.KeywordChunks;
import com.worthwise.vector.pending.PendingAge;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FusionBoundaryTest {
    private static final float MARGIN = 0.02f;

    /** The baseline is 0, so the fused scores are 0.9, 0.6, 0.51, 0.49, 0.3 and 0.2, and a chunk without a vector has 0.7. */
    @Test
    void selectsOnlyKeywordCandidatesWhoseErrorCanCrossTheLastHit() {
        float[] estimates = {0.6f, 0.4f, 0.3f, 0.2f, 0.1f, 0};
        KeywordChunks.Builder keywords = KeywordChunks.newBuilder()
                .addAllDocumentHashes(List.of(1L, 2L, 3L, 4L, 5L, 99L))
                .addAllChunkTags(List.of(0, 0, 0, 0, 0, 0))
                .addAllScores(List.of(0.5f, 0.21f, 0.29f, 0.2f, 0.2f, 0.7f));

        assertThat(listRanks(keywords.setHitCount(4), estimates)).containsExactly(2, 3);
        assertThat(listRanks(keywords.setHitCount(1), estimates)).isEmpty();
        assertThat(listRanks(keywords.setHitCount(7), estimates)).isEmpty();
    }

    /** The document hash of a chunk is its rank. */
    private static int[] listRanks(KeywordChunks.Builder keywords, float[] estimates) {
        int count = estimates.length;
        float[] upperBounds = new float[count];
        for (int rank = 0; rank < count; rank++) {
            upperBounds[rank] = estimates[rank] + MARGIN;
        }
        Shortlist shortlist = new Shortlist(new int[count], new int[count], upperBounds, estimates, 0, false, 0, 0);
        return FusionBoundary.listUncertainRanks(
                        keywords.build(),
                        new WorkspaceIndex.Matches(
                                shortlist, LongStream.range(0, count).toArray(), PendingAge.NONE),
                        count)
                .toIntArray();
    }
}
