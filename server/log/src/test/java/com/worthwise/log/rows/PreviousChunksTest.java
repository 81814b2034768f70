package com.worthwise.log.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.RowChange;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.text.ChunkList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PreviousChunksTest {
    @Test
    void decodesEveryPreviousList() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            ByteString previous =
                    createList(random.ints(random.nextInt(6), 1, 4).toArray());
            ByteString current = createList(random.ints(random.nextInt(6), 1, 4).toArray());

            assertThat(PreviousChunks.decodeChunkList(encodeChange(previous, current), current))
                    .isEqualTo(previous);
        }
    }

    @Test
    void keepsOnlyTheReplacedEntry() {
        RowChange change = encodeChange(createList(1, 2, 3, 4, 5), createList(1, 2, 9, 8, 4, 5));

        assertThat(ChunkList.countChunks(change.getPrevious().getChunkList())).isEqualTo(1);
    }

    private static RowChange encodeChange(ByteString previous, ByteString current) {
        RowChange.Builder change = RowChange.newBuilder();
        PreviousChunks.encodePrevious(change, PreviousDocument.newBuilder().setChunkList(previous), current);
        return change.build();
    }

    /** The text is all zeros, so chunks of equal length have equal hashes. */
    private static ByteString createList(int... lengths) {
        ChunkList.Builder chunks = new ChunkList.Builder(new byte[100]);
        int startByte = 0;
        for (int length : lengths) {
            chunks.addChunk(startByte, length);
            startByte += length;
        }
        return chunks.build().toBytes();
    }
}
