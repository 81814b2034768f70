package com.worthwise.testkit.bench;

import com.worthwise.testkit.load.BulkWrites;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.Worker;
import com.worthwise.testkit.workload.Workload;
import com.worthwise.testkit.workload.WriteOutcome;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Loads one worker's share of a corpus. Blocks of consecutive pages are dealt to the workers in turn and sent in random
 * order, so that the large workspace is loaded by all workers and alongside the others.
 */
final class BulkLoader {
    private static final int BLOCK_CHUNKS = 1000;
    private static final int MAX_BATCH_BYTES = 4 << 20;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

    private final SystemUnderTest system;
    private final Corpus corpus;
    private final int blockPageCount;
    private final int[] blocks;
    private final AtomicInteger nextBlockIndex = new AtomicInteger();
    private final LongAdder pageCount = new LongAdder();
    private final LongAdder chunkCount = new LongAdder();
    private final LongAdder textBytes = new LongAdder();
    private final LongAdder resentPageCount = new LongAdder();
    private volatile long lastAckNanos = System.nanoTime();

    BulkLoader(SystemUnderTest system, Corpus corpus, Worker worker) {
        this.system = system;
        this.corpus = corpus;
        this.blockPageCount = (int) Math.ceil(BLOCK_CHUNKS / corpus.getChunksPerPage());
        this.blocks = IntStream.range(0, Math.ceilDiv(corpus.getTotalPageCount(), blockPageCount))
                .filter(block -> block % worker.count() == worker.index())
                .toArray();
        IntArrays.shuffle(blocks, new Random(corpus.getShape().seed()));
    }

    LoadResult loadCorpus(int concurrency, Runnable waitUntilSearchable, Consumer<String> progress)
            throws InterruptedException {
        if (blocks.length > 0) {
            requireAbsent(corpus.createPage(blocks[0] * blockPageCount));
        }
        ResourceUsage initialUsage = system.readBaselineUsage();
        long startNanos = System.nanoTime();
        runLoaders(concurrency, startNanos, progress);
        double ackedSeconds = (System.nanoTime() - startNanos) / 1e9;
        progress.accept("Loaded %,d chunks in %.0f s; waiting until they are searchable"
                .formatted(chunkCount.sum(), ackedSeconds));
        waitUntilSearchable.run();
        double searchableSeconds = (System.nanoTime() - startNanos) / 1e9;
        ResourceUsage usage = system.readUsage().subtractUsage(initialUsage);
        return new LoadResult(
                pageCount.sum(),
                chunkCount.sum(),
                textBytes.sum(),
                resentPageCount.sum(),
                ackedSeconds,
                searchableSeconds,
                usage.sumCpuSeconds(),
                usage.diskBytes());
    }

    private void requireAbsent(Page page) {
        if (system.containsPage(page)) {
            throw new BenchmarkException("workspace " + page.getWorkspaceId() + " already holds "
                    + page.getDocumentId() + "; continue with the --state-file of that load, or give another"
                    + " --workspace-prefix");
        }
    }

    private void runLoaders(int concurrency, long startNanos, Consumer<String> progress) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                concurrency, Thread.ofPlatform().name("loader-", 0).daemon().factory());
        try {
            CompletionService<Integer> loaders = new ExecutorCompletionService<>(executor);
            Callable<Integer> loader = this::loadBlocks;
            IntStream.range(0, concurrency).forEach(_ -> loaders.submit(loader));
            for (int runningCount = concurrency; runningCount > 0; ) {
                Future<Integer> finished = loaders.poll(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                if (finished == null) {
                    progress.accept("Loading: %d%%, %,.0f chunks/s, %,d pages resent"
                            .formatted(
                                    Math.min(100, 100 * pageCount.sum() / ((long) blocks.length * blockPageCount)),
                                    chunkCount.sum() * 1e9 / (System.nanoTime() - startNanos),
                                    resentPageCount.sum()));
                } else {
                    finished.get();
                    runningCount--;
                }
            }
        } catch (ExecutionException e) {
            throw new CompletionException(
                    e.getCause() instanceof CompletionException cause ? cause.getCause() : e.getCause());
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the number of blocks that this thread loaded. */
    private int loadBlocks() {
        int loadedCount = 0;
        for (int index; (index = nextBlockIndex.getAndIncrement()) < blocks.length; loadedCount++) {
            int first = blocks[index] * blockPageCount;
            int end = Math.min(corpus.getTotalPageCount(), first + blockPageCount);
            List<Edit> batch = new ArrayList<>();
            int batchBytes = 0;
            for (int pageIndex = first; pageIndex < end; pageIndex++) {
                batch.add(Workload.createLoad(corpus.createPage(pageIndex)));
                batchBytes += Objects.requireNonNull(batch.getLast().text()).length;
                if (batchBytes >= MAX_BATCH_BYTES || pageIndex == end - 1) {
                    BulkWrites.sendUntilAcknowledged(batch, this::sendBatch);
                    textBytes.add(batchBytes);
                    batch = new ArrayList<>();
                    batchBytes = 0;
                }
            }
        }
        return loadedCount;
    }

    /** Returns the edits that were not acknowledged. */
    private List<Edit> sendBatch(List<Edit> edits) {
        List<WriteOutcome> outcomes = system.loadPages(edits);
        List<Edit> failed = new ArrayList<>();
        for (int i = 0; i < edits.size(); i++) {
            if (outcomes.get(i) instanceof WriteOutcome.Acked) {
                pageCount.increment();
                chunkCount.add(edits.get(i).getChunkCount());
                lastAckNanos = System.nanoTime();
            } else if (System.nanoTime() - lastAckNanos > STALL_TIMEOUT.toNanos()) {
                throw new BenchmarkException(
                        "the bulk load got no ack for " + STALL_TIMEOUT.toSeconds() + " s: " + outcomes.get(i));
            } else {
                failed.add(edits.get(i));
            }
        }
        return failed;
    }
}
