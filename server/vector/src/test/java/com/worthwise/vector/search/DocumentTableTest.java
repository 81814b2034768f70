package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentTableTest {
    @ParameterizedTest
    @ValueSource(ints = {20, 300, 5000})
    void behavesLikeAMapUnderRandomAdditionsAndRemovals(int keyLimit) {
        SplittableRandom random = new SplittableRandom(keyLimit);
        Map<Long, Integer> expectedIds = new HashMap<>();
        try (DocumentTable table = new DocumentTable(2)) {
            for (int documentId = 1; documentId <= 20_000; documentId++) {
                long key = random.nextLong(keyLimit);
                table.setFields(documentId, key, -documentId);
                assertThat(table.addKey(documentId)).isEqualTo(expectedIds.putIfAbsent(key, documentId) == null);
                int removedId = random.nextBoolean()
                        ? expectedIds.getOrDefault(random.nextLong(keyLimit), documentId)
                        : random.nextInt(1, documentId + 1);
                assertThat(table.getField(removedId, 1)).isEqualTo(-removedId);
                assertThat(table.removeKey(removedId))
                        .isEqualTo(expectedIds.remove(table.getField(removedId, 0), removedId));
            }
            for (long key = 0; key < keyLimit; key++) {
                assertThat(table.findIds(new long[] {key})).containsExactly(expectedIds.getOrDefault(key, 0));
            }
        }
    }
}
