package com.worthwise.benchmarks;

import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.testkit.bench.Benchmark;
import com.worthwise.testkit.bench.BenchmarkException;
import com.worthwise.testkit.bench.ResourceUsage;
import com.worthwise.testkit.bench.SearchFailedException;
import com.worthwise.testkit.bench.SystemUnderTest;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SearchResult.Hit;
import com.worthwise.testkit.workload.WriteOutcome;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The application in front of a peer. It assigns versions, embeds, and writes the edits of each 50 ms together. */
final class PeerDriver implements SystemUnderTest {
    static final int WRITER_COUNT = 16;
    static final int SEARCHER_COUNT = 64;

    private static final long BATCH_INTERVAL_MILLIS = 50;
    private static final long TIMEOUT_MILLIS = Benchmark.REQUEST_TIMEOUT.toMillis();
    private static final int MAX_PRINTED_FAILURES = 3;
    private static final ThreadFactory THREADS =
            Thread.ofPlatform().name("peer-client-", 0).daemon().factory();

    private final Peer peer;
    private final int dimensions;
    private final Consumer<String> progress;
    private final BlockingQueue<PendingEdit> pendingEdits = new LinkedBlockingQueue<>();
    private final ScheduledExecutorService batcher = Executors.newSingleThreadScheduledExecutor(THREADS);
    private final ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT, THREADS);
    private final ExecutorService searchers = Executors.newFixedThreadPool(SEARCHER_COUNT, THREADS);
    private final AtomicLong lastVersion = new AtomicLong();
    private final LongAdder embeddedChunkCount = new LongAdder();
    private final AtomicInteger failureCount = new AtomicInteger();
    private long refreshedVersion;

    private record PendingEdit(Edit edit, CompletableFuture<WriteOutcome> outcome) {}

    PeerDriver(Peer peer, int dimensions, Consumer<String> progress) {
        this.peer = peer;
        this.dimensions = dimensions;
        this.progress = progress;
        batcher.scheduleAtFixedRate(this::submitBatches, 0, BATCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public List<WriteOutcome> loadPages(List<Edit> pages) {
        return callPeer(() -> writeEdits(pages));
    }

    @Override
    public boolean containsPage(Page page) {
        return callPeer(() -> peer.containsPage(page.getId()));
    }

    @Override
    public synchronized boolean isSearchable(String workspaceId) {
        return callPeer(() -> {
            long version = lastVersion.get();
            if (refreshedVersion < version) {
                peer.refreshIndexes();
                refreshedVersion = version;
            }
            return true;
        });
    }

    @Override
    public CompletableFuture<WriteOutcome> sendEdit(Edit edit) {
        CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
        pendingEdits.add(new PendingEdit(edit, outcome));
        return outcome.completeOnTimeout(new WriteOutcome.Unknown("timeout"), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public CompletableFuture<SearchResult> sendSearch(Search search) {
        CompletableFuture<SearchResult> result = new CompletableFuture<>();
        // completeAsync skips a search that timed out in the queue.
        return result.completeAsync(() -> runSearch(search), searchers)
                .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    throw new SearchFailedException(reportFailure(failure));
                });
    }

    @Override
    public ResourceUsage readUsage() {
        return callPeer(() -> peer.readUsage(embeddedChunkCount.sum()));
    }

    @Override
    public void close() {
        List.of(batcher, writers, searchers).forEach(ExecutorService::shutdownNow);
    }

    private void submitBatches() {
        while (!pendingEdits.isEmpty()) {
            List<PendingEdit> batch = new ArrayList<>();
            pendingEdits.drainTo(batch, peer.getMaxBatchSize());
            writers.execute(() -> writeBatch(batch));
        }
    }

    /** Drops the edits that timed out in the queue, which bounds it at the edits of one request timeout. */
    private void writeBatch(List<PendingEdit> batch) {
        batch.removeIf(pending -> pending.outcome.isDone());
        if (batch.isEmpty()) {
            return;
        }
        try {
            List<WriteOutcome> outcomes =
                    writeEdits(batch.stream().map(PendingEdit::edit).toList());
            for (int i = 0; i < batch.size(); i++) {
                batch.get(i).outcome.complete(outcomes.get(i));
            }
        } catch (IOException | SQLException | RuntimeException e) {
            WriteOutcome unknown = new WriteOutcome.Unknown(reportFailure(e));
            batch.forEach(pending -> pending.outcome.complete(unknown));
        }
    }

    private List<WriteOutcome> writeEdits(List<Edit> edits) throws IOException, SQLException {
        List<PageChange> changes = edits.stream()
                .map(edit -> PageChange.fromEdit(edit, lastVersion.incrementAndGet()))
                .toList();
        changes.forEach(change -> embeddedChunkCount.add(change.addedChunks().size()));
        peer.writeChanges(changes);
        return changes.stream()
                .<WriteOutcome>map(change -> new WriteOutcome.Acked(change.version()))
                .toList();
    }

    private SearchResult runSearch(Search search) {
        float[] query = FakeEmbedding.embedText(search.getQuery(), dimensions);
        List<Hit> hits = callPeer(() -> peer.searchChunks(search, query)).stream()
                .sorted(Comparator.comparingDouble(Hit::score).reversed())
                .toList();
        // Claiming to be current subjects the response to the completeness check too.
        long version = lastVersion.get();
        return new SearchResult(
                hits, false, peer.isAlwaysCurrent() ? new SearchResult.Freshness(version, version, 0) : null);
    }

    /** Prints the first few failures, and returns the label by which {@code failure} is counted. */
    private String reportFailure(Throwable failure) {
        if (failureCount.incrementAndGet() <= MAX_PRINTED_FAILURES) {
            progress.accept("A request to the peer failed: " + failure);
        }
        return failure.getClass().getSimpleName();
    }

    private static <T> T callPeer(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception e) {
            throw new BenchmarkException("the peer failed: " + e, e);
        }
    }
}
