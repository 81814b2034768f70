package com.worthwise.testkit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProductionWorkloadTest {
    private static final Corpus CORPUS =
            new Corpus(CorpusShape.createReference(1, "test", 100_000).withStyles(TextStyle.PROSE, IdStyle.UUID));

    /** The bounds are those of the four manuals in journal/production-profile.md. */
    @Test
    void proseHasTheWordFormsOfRealText() {
        List<String> words = IntStream.range(0, 1000)
                .mapToObj(index -> new String(CORPUS.createPage(index).createText(), UTF_8))
                .flatMap(Pattern.compile("\\.*\\s+")::splitAsStream)
                .toList();

        assertThat(computePercentage(words, ".{9,}")).isBetween(10.0, 14.0);
        assertThat(computePercentage(words, ".{17,}")).isBetween(0.3, 0.8);
        assertThat(computePercentage(words, ".*([-_.].|[a-z][A-Z]).*")).isBetween(2.4, 4.3);
        assertThat(computePercentage(words, ".*\\P{ASCII}.*")).isBetween(0.5, 1.0);
    }

    @Test
    void everyRevisionIsValidUtf8AndHasANewWord() {
        for (int index = 0; index < 3000; index++) {
            Page page = CORPUS.createPage(index);
            String text = new String(page.createText(), UTF_8);
            String edited = new String(page.changeWords(0).createText(), UTF_8);

            assertThat(edited).doesNotContain("\uFFFD");
            assertThat(text).doesNotStartWith(edited.split("\\.\\n|\\.$", -1)[0]);
        }
    }

    @Test
    void idsAreUuidsAndADocumentIdIsValidInItsWorkspaceOnly() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 1000; count++) {
            PageId id = new PageId(count, random.nextInt(Integer.MAX_VALUE), random.nextInt(Integer.MAX_VALUE));
            Page page = Page.createInitial(CORPUS.getShape(), id);
            List<String> ids = new ArrayList<>(List.of(page.getWorkspaceId(), page.getDocumentId()));
            ids.addAll(Objects.requireNonNullElse(page.listReaders(), List.of()));

            assertThat(ids).allMatch(text -> UUID.fromString(text).variant() == 2);
            assertThat(IdStyle.UUID.parseDocumentId(count, page.getDocumentId()))
                    .isEqualTo(id);
            assertThat(IdStyle.UUID.parseDocumentId(count + 1, page.getDocumentId()))
                    .isNull();
        }
    }

    private static double computePercentage(List<String> words, String regex) {
        return 100.0
                * words.stream()
                        .filter(Pattern.compile(regex).asMatchPredicate())
                        .count()
                / words.size();
    }
}
