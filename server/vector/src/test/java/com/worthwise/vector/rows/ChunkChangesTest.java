package com.worthwise.vector.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ChunkChangesTest {
    @Test
    void equalsTheDifferencesOfTheSetsOfHashes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 2000; step++) {
            List<ChunkHash> previous = List.copyOf(createChunks(random).collectHashes());
            ChunkList chunks = createChunks(random);

            ChunkChanges changes = ChunkChanges.compareChunks(previous, chunks);

            assertThat(changes.hashes()).containsExactlyElementsOf(chunks.collectHashes());
            assertThat(changes.addedHashes())
                    .isEqualTo(changes.hashes().stream()
                            .filter(hash -> !previous.contains(hash))
                            .toList());
            assertThat(List.copyOf(changes.removedHashes()))
                    .isEqualTo(previous.stream()
                            .filter(hash -> !changes.hashes().contains(hash))
                            .toList());
        }
    }

    /** Few distinct paragraphs make repeated, moved and common chunks frequent. */
    private static ChunkList createChunks(SplittableRandom random) {
        return Chunker.splitText(random.ints(random.nextInt(7), 0, 4)
                .mapToObj(paragraph -> ("word" + paragraph + " ").repeat(200))
                .collect(Collectors.joining("\n\n"))
                .getBytes(StandardCharsets.UTF_8));
    }
}
