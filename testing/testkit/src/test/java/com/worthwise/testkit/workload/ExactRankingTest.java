package com.worthwise.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.BruteForceSearch.Recall;
import com.worthwise.testkit.workload.ExactRanking.Scores;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExactRankingTest {
    @Test
    void fusionPrefersAChunkThatBothRankingsHave() {
        Scores both = new Scores(0.6, 0.6);
        Scores bestVector = new Scores(0.9, 0);
        Scores bestKeyword = new Scores(0, 0.7);
        ExactRanking ranking = new ExactRanking(SearchMode.HYBRID, "a query of exactly six words", 1);
        List.of(both, bestVector, bestKeyword).forEach(ranking::offerChunk);

        assertThat(ranking.computeRecall(List.of(both), 1)).isEqualTo(new Recall(1, 1));
        assertThat(ranking.computeRecall(List.of(bestKeyword), 1)).isEqualTo(new Recall(0, 1));
        assertThat(ranking.computeRecall(List.of(both, bestKeyword), 2)).isEqualTo(new Recall(2, 2));
        assertThat(ranking.computeRecall(List.of(both, bestVector), 2)).isEqualTo(new Recall(1, 2));
    }

    @Test
    void keywordRankingAcceptsAnyOfEqualMatchesButNoOtherChunk() {
        ExactRanking ranking = new ExactRanking(SearchMode.KEYWORD, "word", 2);
        IntStream.range(0, 100).forEach(index -> ranking.offerChunk(new Scores(index / 100.0, 0.5)));

        assertThat(ranking.computeRecall(List.of(new Scores(0.99, 0.5), new Scores(1, 0)), 2))
                .isEqualTo(new Recall(1, 2));
    }
}
