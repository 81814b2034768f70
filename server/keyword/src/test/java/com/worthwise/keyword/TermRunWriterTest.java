package com.worthwise.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import com.worthwise.keyword.analysis.ChunkTerms;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermRunWriterTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** With 12 bits, all postings are in one bucket, which exceeds a pass. */
    @ParameterizedTest
    @ValueSource(ints = {12, 20, 32})
    void keepsEveryPostingThroughSeveralPasses(int hashBits) {
        List<ByteBuffer> chunks = createChunks(2500, hashBits);

        TermRun run = TermRunWriter.createWholeRun(chunks);

        assertThat(run.computeDigests(run::readRange))
                .isEqualTo(chunks.stream().mapToLong(ChunkTerms::computeDigest).toArray());
    }

    @Test
    void allocatesLessThanTheTermsOfALongCjkPageTake() {
        List<ByteBuffer> chunks = createChunks(4000, Integer.SIZE);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        TermRunWriter.writeRun(chunks, (_, _, _) -> {});

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(chunks.stream().mapToLong(ByteBuffer::remaining).sum());
    }

    private List<ByteBuffer> createChunks(int chunkCount, int hashBits) {
        return Stream.generate(() -> {
                    ByteBuffer terms = ByteBuffer.allocate(2 + 600 * 5)
                            .order(ByteOrder.LITTLE_ENDIAN)
                            .putChar((char) 600);
                    random.longs(0, 1L << hashBits)
                            .distinct()
                            .limit(600)
                            .forEach(hash -> terms.put((byte) 1).putInt((int) hash));
                    return ByteBuffer.wrap(terms.array());
                })
                .limit(chunkCount)
                .toList();
    }
}
