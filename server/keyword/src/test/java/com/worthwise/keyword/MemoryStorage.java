package com.worthwise.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Serves copies of the pages of runs in memory, and overwrites them at the next call, as a store with reused buffers does. */
final class MemoryStorage implements SearchStorage {
    private final Function<Integer, StoredRun> runs;
    private final BiPredicate<Integer, Integer> filter;
    private final List<byte[]> previousPages = new ArrayList<>();
    long readBytes;
    long checkedCount;
    int fullCheckCount;
    boolean stopsScan;
    int maxBatchBytes = Integer.MAX_VALUE;

    record StoredRun(ByteBuffer bytes, TermRun run) {
        static StoredRun writeRun(Function<RunOutput, RunSize> writer) {
            FastByteArrayOutputStream output = new FastByteArrayOutputStream();
            RunSize size = writer.apply(output::write);
            assertThat(size.sizeBytes()).isEqualTo(output.length);
            ByteBuffer root = ByteBuffer.wrap(output.array, output.length - size.rootBytes(), size.rootBytes());
            assertThat(TermRun.isIntact(root)).isTrue();
            return new StoredRun(ByteBuffer.wrap(output.array, 0, output.length), TermRun.openRun(root));
        }

        ByteBuffer readRange(long offset, int sizeBytes) {
            ByteBuffer page = bytes.duplicate().position((int) offset).limit((int) offset + sizeBytes);
            assertThat(TermRun.isIntact(page)).isTrue();
            return page;
        }
    }

    /** Both functions take a source index, and {@code filter} also an ordinal. */
    MemoryStorage(Function<Integer, StoredRun> runs, BiPredicate<Integer, Integer> filter) {
        this.runs = runs;
        this.filter = filter;
    }

    @Override
    public List<ByteBuffer> readPages(List<PageRange> ranges) {
        assertThat(ranges).isNotEmpty().doesNotHaveDuplicates();
        previousPages.forEach(page -> Arrays.fill(page, (byte) -1));
        previousPages.clear();
        for (PageRange range : ranges) {
            byte[] page = new byte[range.sizeBytes()];
            runs.apply(range.sourceIndex())
                    .readRange(range.offset(), page.length)
                    .get(page);
            previousPages.add(page);
            readBytes += page.length;
        }
        return previousPages.stream().map(ByteBuffer::wrap).toList();
    }

    @Override
    public int getMaxBatchBytes() {
        return maxBatchBytes;
    }

    @Override
    public BitSet selectChunks(long[] chunks) {
        assertThat(chunks).isSorted();
        checkedCount += chunks.length;
        return toBitSet(IntStream.range(0, chunks.length)
                .filter(index -> filter.test((int) (chunks[index] >>> Integer.SIZE), (int) chunks[index])));
    }

    @Override
    public BitSet selectAllChunks(int sourceIndex) {
        fullCheckCount++;
        return toBitSet(IntStream.range(0, runs.apply(sourceIndex).run().getChunkCount())
                .filter(ordinal -> filter.test(sourceIndex, ordinal)));
    }

    @Override
    public boolean mustStopScan() {
        return stopsScan;
    }

    static BitSet toBitSet(IntStream indexes) {
        return indexes.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
