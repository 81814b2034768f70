package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.Workload;
import com.worthwise.testkit.workload.WriteOutcome;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Sends the workload's edits as fast as the system accepts them, so that a run meets deltas, tombstones and dead index entries. */
final class CorpusAger {
    /** A page with an edit in flight gets no other, so more edits in flight would flatten the skew of a small corpus. */
    private static final int MIN_PAGES_PER_SENDER = 32;

    private static final int MAX_SENDER_COUNT = 512;
    private static final Duration FAILURE_DELAY = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

    private final SystemUnderTest system;
    private final LoadedCorpus loaded;
    private final Workload workload;
    private final long missingEditCount;
    private final AtomicLong startedCount = new AtomicLong();
    private volatile long lastAckNanos = System.nanoTime();

    CorpusAger(SystemUnderTest system, BenchmarkSetup setup, LoadedCorpus loaded) {
        this.system = system;
        this.loaded = loaded;
        workload = new Workload(
                loaded.pages(), setup.traffic(), loaded.worker(), setup.dimensions(), Duration.ZERO, violation -> {
                    throw new BenchmarkException(
                            "violation " + violation.promise().getShortName() + " while ageing: " + violation.detail());
                });
        missingEditCount = (long) Math.ceil(
                        setup.age() * loaded.pages().getCorpus().getTotalPageCount() * workload.getTrafficShare())
                - loaded.editCount();
    }

    boolean isComplete() {
        return missingEditCount <= 0;
    }

    LoadedCorpus sendEdits(Consumer<String> progress) {
        Corpus corpus = loaded.pages().getCorpus();
        SplittableRandom random = new SplittableRandom(~corpus.getShape().seed()
                + (loaded.editCount() << 10)
                + loaded.worker().index());
        int senderCount = Math.clamp(
                corpus.getTotalPageCount()
                        / MIN_PAGES_PER_SENDER
                        / loaded.worker().count(),
                1,
                MAX_SENDER_COUNT);
        PendingWork senders = new PendingWork();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            random.splits(senderCount)
                    .forEach(senderRandom ->
                            senders.trackFuture(CompletableFuture.runAsync(() -> runSender(senderRandom), executor)));
            do {
                progress.accept("Ageing: %,d of %,d edits"
                        .formatted(Math.min(startedCount.get(), missingEditCount), missingEditCount));
            } while (!senders.pollUntilDone(PROGRESS_INTERVAL));
        } finally {
            executor.shutdownNow();
        }
        return loaded.countEdits(missingEditCount);
    }

    private void runSender(RandomGenerator random) {
        while (!Thread.currentThread().isInterrupted() && startedCount.getAndIncrement() < missingEditCount) {
            while (!sendEdit(random) && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(FAILURE_DELAY.toNanos());
            }
        }
    }

    /** Returns whether the edit was acked. */
    private boolean sendEdit(RandomGenerator random) {
        Edit edit = workload.createEdit(random);
        WriteOutcome outcome = system.sendEdit(edit).join();
        workload.completeEdit(edit, outcome);
        workload.releasePage(edit);
        if (outcome instanceof WriteOutcome.Acked) {
            lastAckNanos = System.nanoTime();
            return true;
        }
        if (System.nanoTime() - lastAckNanos > STALL_TIMEOUT.toNanos()) {
            throw new BenchmarkException("ageing got no ack for " + STALL_TIMEOUT.toSeconds() + " s: " + outcome);
        }
        return false;
    }
}
