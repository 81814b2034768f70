package com.worthwise.vector.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.vector.rows.VectorTables;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DocumentRangesTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("w");
    private static final int CHUNKS_PER_DOCUMENT = 8;

    private final List<byte[]> keys = IntStream.range(0, 20_000)
            .mapToObj(index ->
                    Keys.createDocumentKey(WORKSPACE_KEY, "page" + index).toByteArray())
            .sorted(Arrays::compareUnsigned)
            .toList();

    @Test
    void eachRangeHasAboutTheIntendedChunkCount() {
        List<byte[]> bounds =
                DocumentRanges.listBounds(WORKSPACE_KEY, keys.getFirst(), keys.get(1000), 1000 * CHUNKS_PER_DOCUMENT);

        assertThat(bounds).hasSizeGreaterThan(2);
        for (int range = 1; range < bounds.size(); range++) {
            assertThat(CHUNKS_PER_DOCUMENT
                            * (countKeysBelow(bounds.get(range)) - countKeysBelow(bounds.get(range - 1))))
                    .isBetween(DocumentRanges.CHUNKS_PER_RANGE * 3L / 4, DocumentRanges.CHUNKS_PER_RANGE * 5L / 4);
        }
    }

    @Test
    void emptyRangesSoonReachTheEndOfTheWorkspace() {
        byte[] endKey = VectorTables.getPrefixEnd(WORKSPACE_KEY);
        // Equal hashes give the narrowest ranges.
        List<byte[]> bounds = DocumentRanges.listBounds(WORKSPACE_KEY, keys.get(5), keys.get(5), 1000);

        for (int step = 0; !Arrays.equals(bounds.getLast(), endKey); step++) {
            assertThat(step).isLessThan(12);
            bounds = DocumentRanges.listBounds(WORKSPACE_KEY, bounds.getFirst(), bounds.getLast(), 0);
            assertThat(bounds).isSortedAccordingTo(Arrays::compareUnsigned);
        }
    }

    private long countKeysBelow(byte[] bound) {
        return keys.stream()
                .filter(key -> Arrays.compareUnsigned(key, bound) < 0)
                .count();
    }
}
