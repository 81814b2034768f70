package com.worthwise.testkit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.worthwise.runtime.SystemClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The generated data has the documented distributions. */
class ReferenceWorkloadTest {
    private static final Corpus CORPUS = new Corpus(CorpusShape.createReference(1, "test", 8_000_000));

    @Test
    void corpusHasTheReferenceShape() {
        List<Page> pages = IntStream.range(0, 20_000)
                .mapToObj(i -> CORPUS.createPage(i * 40))
                .toList();
        int[] sizes = pages.stream()
                .mapToInt(page -> page.createText().length)
                .sorted()
                .toArray();
        double chunkCount = pages.stream().mapToInt(Page::getChunkCount).sum();

        assertThat(sizes[sizes.length / 2]).isCloseTo(4000, withinPercentage(5));
        assertThat(Arrays.stream(sizes).sum() / chunkCount).isCloseTo(800, withinPercentage(5));
        assertThat(chunkCount / pages.size() * CORPUS.getTotalPageCount()).isCloseTo(8e6, withinPercentage(4));
        assertThat(CORPUS.getPageCount(0) * CORPUS.getChunksPerPage()).isCloseTo(1.2e6, withinPercentage(1));
        assertThat(6.8e6 / CORPUS.getWorkspaceCount()).isCloseTo(83, withinPercentage(10));
        assertThat(pages.stream().filter(page -> page.getReaders() != null).count())
                .isCloseTo(6000, withinPercentage(5));
    }

    @Test
    void aboutAThirdOfTheWordsAreStopWords() {
        String[] words = new String(TextGenerator.createParagraph(1, 0, 100_000), UTF_8).split("[. ]+", -1);

        assertThat(Arrays.stream(words).filter(word -> word.length() <= 3).count() / (double) words.length)
                .isCloseTo(0.35, within(0.02));
    }

    @Test
    void editsHaveTheReferenceMix() {
        Workload workload = new Workload(
                new PageStates(CORPUS, new SystemClock()),
                TrafficShape.REFERENCE,
                Worker.SINGLE,
                8,
                Duration.ZERO,
                _ -> {});
        SplittableRandom random = new SplittableRandom(1);
        double[] percentages = new double[EditKind.values().length];
        double largeWorkspacePercentage = 0;
        for (int version = 1; version <= 20_000; version++) {
            Edit edit = workload.createEdit(random);
            workload.completeEdit(edit, new WriteOutcome.Acked(version));
            workload.releasePage(edit);
            percentages[edit.kind().ordinal()] += 0.005;
            largeWorkspacePercentage += edit.page().getId().workspace() == 0 ? 0.005 : 0;
            if (edit.kind().changesOneParagraph() && version % 10 == 0) {
                List<String> oldParagraphs = findParagraphs(edit.previous());
                assertThat(findParagraphs(edit.page()))
                        .filteredOn(text -> !oldParagraphs.contains(text))
                        .hasSize(1);
            }
        }

        assertThat(percentages).containsExactly(new double[] {60, 10, 12, 3, 8, 7}, within(1.0));
        assertThat(largeWorkspacePercentage).isCloseTo(8, within(1.0));
    }

    private static List<String> findParagraphs(Page page) {
        return List.of(new String(page.createText(), UTF_8).split("\n\n", -1));
    }
}
