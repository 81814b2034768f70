package com.worthwise.testkit.bench;

import com.worthwise.runtime.Futures;
import com.worthwise.testkit.load.ArrivalSchedule;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.SizeClass;
import com.worthwise.testkit.workload.TrafficShape;
import com.worthwise.testkit.workload.TypingSession;
import com.worthwise.testkit.workload.Workload;
import com.worthwise.testkit.workload.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends edits and searches at Poisson arrival times, whatever the system's speed, and records each latency from the
 * scheduled time. Requests are created on scheduler threads, and responses are checked on the driver's threads.
 */
final class OpenLoopTraffic implements AutoCloseable {
    private static final double REQUESTS_PER_SECOND_PER_THREAD = 3000;
    private static final long WINDOW_NANOS = Series.WINDOW_MILLIS * 1_000_000L;
    private static final long DEGRADED_SEARCH_NANOS = 200_000_000;
    private static final long DEGRADED_WRITE_NANOS = 1_000_000_000;
    /** Saves wake-ups at a high rate. The delay counts as latency of the system. */
    private static final long MIN_SLEEP_NANOS = 1_000_000;

    private static final int COLD_AFTER_SECONDS = 30;
    private static final int EDITS_PER_PROBE = 500;
    private static final double MIN_PROBES_PER_SECOND = 4;
    private static final List<String> SEARCH_HISTOGRAMS = Arrays.stream(SizeClass.values())
            .map(sizeClass -> RunRecorder.SEARCH_PREFIX + RunRecorder.formatName(sizeClass))
            .toList();
    private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

    private final RunContext context;
    private final Workload workload;
    private final RunRecorder recorder;
    private final RunPlan plan;
    private final Corpus corpus;
    private final PendingWork pending = new PendingWork();
    private final AtomicIntegerArray warmUntilSeconds;
    private final double probeProbability;
    private final long startNanos;
    private final long measurementStartNanos;
    private final long endNanos;
    private volatile boolean closed;

    /** The warm-up begins at {@code startNanos}. */
    OpenLoopTraffic(RunContext context, long startNanos) {
        this.context = context;
        this.workload = context.workload();
        this.recorder = context.recorder();
        this.plan = context.plan();
        this.corpus = context.pages().getCorpus();
        this.warmUntilSeconds = new AtomicIntegerArray(corpus.getWorkspaceCount());
        this.probeProbability = Math.max(1.0 / EDITS_PER_PROBE, MIN_PROBES_PER_SECOND / plan.editsPerSecond());
        this.startNanos = startNanos;
        this.measurementStartNanos = startNanos + plan.warmupMillis() * 1_000_000;
        this.endNanos = measurementStartNanos + plan.durationMillis() * 1_000_000;
    }

    long getMeasurementStartNanos() {
        return measurementStartNanos;
    }

    long getEndNanos() {
        return endNanos;
    }

    PendingWork getPendingWork() {
        return pending;
    }

    /** A request that the generator cannot send within {@code maxSendDelay} of its scheduled time counts as failed. */
    void startSchedulers(SplittableRandom random, Duration maxSendDelay) {
        double rate = (plan.editsPerSecond() + plan.searchesPerSecond()) * workload.getTrafficShare();
        int threadCount = (int) Math.ceil(rate / REQUESTS_PER_SECOND_PER_THREAD);
        for (int i = 0; i < threadCount; i++) {
            RandomGenerator threadRandom = random.split();
            pending.trackFuture(CompletableFuture.runAsync(
                    () -> scheduleRequests(rate / threadCount, threadRandom, maxSendDelay.toNanos()),
                    Thread.ofPlatform().name("scheduler-" + i).daemon()::start));
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void scheduleRequests(double rate, RandomGenerator random, long maxSendDelayNanos) {
        ArrivalSchedule schedule = new ArrivalSchedule(rate, startNanos, random);
        while (schedule.getNextNanos() < endNanos && !closed) {
            long remainingNanos = schedule.getNextNanos() - System.nanoTime();
            if (remainingNanos > 0) {
                LockSupport.parkNanos(Math.max(remainingNanos, MIN_SLEEP_NANOS));
            }
            schedule.sendDueRequests(
                    Math.min(System.nanoTime(), endNanos - 1),
                    scheduledNanos -> sendRequest(scheduledNanos, random, maxSendDelayNanos));
        }
    }

    private void sendRequest(long scheduledNanos, RandomGenerator random, long maxSendDelayNanos) {
        long delayNanos = System.nanoTime() - scheduledNanos;
        int window = computeWindow(scheduledNanos);
        if (window >= 0) {
            recorder.recordLatency(RunRecorder.SEND_DELAY, delayNanos);
        } else if (random.nextDouble() * (measurementStartNanos - startNanos) > 2.0 * (scheduledNanos - startNanos)) {
            // The rate rises over the first half of the warm-up, while the JIT compilers do most of their work.
            return;
        }
        boolean isEdit = random.nextDouble(plan.editsPerSecond() + plan.searchesPerSecond()) < plan.editsPerSecond();
        if (delayNanos > maxSendDelayNanos) {
            if (isEdit) {
                recordWrite(window, delayNanos, "generator_overloaded", false);
            } else {
                recordFailedSearch(window, "generator_overloaded");
            }
        } else if (isEdit) {
            startEdits(scheduledNanos, random);
        } else {
            startSearches(scheduledNanos, window, random);
        }
    }

    /** A typing session, like a burst, replaces as many arrivals as it has requests, so the mean rate stays the same. */
    private void startEdits(long scheduledNanos, RandomGenerator random) {
        if (random.nextDouble() >= workload.getTrafficShape().typingShare()) {
            Edit edit = workload.createEdit(random);
            pending.trackFuture(sendEdit(edit, scheduledNanos, false, random)
                    .thenCompose(Function.identity())
                    .thenRun(() -> workload.releasePage(edit)));
        } else if (random.nextInt(TypingSession.SAVE_COUNT) == 0) {
            RandomGenerator sessionRandom = new SplittableRandom(random.nextLong());
            pending.trackFuture(CompletableFuture.runAsync(
                    () -> runTypingSession(scheduledNanos, sessionRandom), Thread::startVirtualThread));
        }
    }

    private void startSearches(long scheduledNanos, int window, RandomGenerator random) {
        List<Search> searches;
        if (random.nextDouble() >= workload.getTrafficShape().burstShare()) {
            searches = List.of(workload.createSearch(random));
        } else if (random.nextInt(TrafficShape.BURST_SIZE) == 0) {
            searches = workload.createBurst(random);
        } else {
            return;
        }
        boolean isCold = markWarm(searches.getFirst().getWorkspace(), scheduledNanos);
        searches.forEach(search -> pending.trackFuture(sendSearch(search, isCold, scheduledNanos, window)));
    }

    /** A save waits for the response to the previous one, and that wait counts as its latency. */
    private void runTypingSession(long firstSaveNanos, RandomGenerator random) {
        TypingSession session = workload.startTypingSession(random);
        if (session == null) {
            return;
        }
        List<CompletableFuture<Boolean>> probes = new ArrayList<>();
        long scheduledNanos = firstSaveNanos;
        Edit edit;
        do {
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            edit = session.createEdit();
            probes.add(sendEdit(edit, scheduledNanos, true, random).join());
            scheduledNanos += TypingSession.SAVE_INTERVAL.toNanos();
        } while (probes.size() < TypingSession.SAVE_COUNT
                && Math.max(scheduledNanos, System.nanoTime() - Benchmark.REQUEST_TIMEOUT.toNanos()) < endNanos
                && !closed);
        probes.forEach(CompletableFuture::join);
        workload.releasePage(edit);
    }

    private int computeWindow(long scheduledNanos) {
        return (int) Math.floorDiv(scheduledNanos - measurementStartNanos, WINDOW_NANOS);
    }

    /** The result completes with the response, and its value once the edit's freshness probe has ended, if it has one. */
    private CompletableFuture<CompletableFuture<Boolean>> sendEdit(
            Edit edit, long scheduledNanos, boolean isTyping, RandomGenerator random) {
        int window = computeWindow(scheduledNanos);
        markWarm(edit.page().getId().workspace(), scheduledNanos);
        String probeText = random.nextDouble() < probeProbability ? workload.findNewChunk(edit) : null;
        AtomicBoolean gatewayFaulted = new AtomicBoolean();
        return context.system()
                .sendTracedEdit(edit, url -> recordAttempt(url, gatewayFaulted))
                .thenApply(outcome -> {
                    long nowNanos = System.nanoTime();
                    workload.completeEdit(edit, outcome);
                    countEdit(edit, outcome);
                    recordWrite(window, nowNanos - scheduledNanos, describeError(outcome), gatewayFaulted.get());
                    recordRefusal(RunRecorder.REFUSALS, window, nowNanos - scheduledNanos, describeError(outcome));
                    if (edit.kind() == EditKind.DELETE
                            || (edit.kind() == EditKind.PATCH && edit.page().listReaders() != null)) {
                        recordRefusal(
                                RunRecorder.REFUSED_REVOCATIONS,
                                window,
                                nowNanos - scheduledNanos,
                                describeError(outcome));
                    }
                    if (probeText == null || !(outcome instanceof WriteOutcome.Acked(long version))) {
                        return DONE;
                    }
                    return new FreshnessProbe(context, edit, version, probeText, nowNanos, isTyping)
                            .measureDelay()
                            .thenApply(delayNanos -> {
                                recordProbe(window, delayNanos);
                                return true;
                            });
                });
    }

    private CompletableFuture<Boolean> sendSearch(Search search, boolean isCold, long scheduledNanos, int window) {
        AtomicBoolean gatewayFaulted = new AtomicBoolean();
        return context.system()
                .sendTracedSearch(search, url -> recordAttempt(url, gatewayFaulted))
                .handle((result, failure) -> {
                    long latencyNanos = System.nanoTime() - scheduledNanos;
                    recordSearchLatency(window, search, isCold, latencyNanos);
                    if (window >= 0 && gatewayFaulted.get()) {
                        boolean failed = failure != null || result.partial();
                        recorder.addToWindow(Series.OWN_GATEWAY_SEARCHES, window, 1);
                        recorder.addToWindow(Series.OWN_GATEWAY_FAILED_SEARCHES, window, failed ? 1 : 0);
                        recorder.addToWindow(
                                Series.OWN_GATEWAY_DEGRADED_SEARCHES,
                                window,
                                failed || latencyNanos > DEGRADED_SEARCH_NANOS ? 1 : 0);
                    }
                    if (failure == null) {
                        workload.checkSearch(search, result);
                        recordSearchResult(window, latencyNanos, result);
                    } else if (Futures.unwrapFailure(failure) instanceof SearchFailedException cause) {
                        recordFailedSearch(window, String.valueOf(cause.getMessage()));
                        recordRefusal(RunRecorder.REFUSALS, window, latencyNanos, cause.getMessage());
                    } else {
                        throw new IllegalStateException(failure);
                    }
                    return true;
                });
    }

    /** Returns whether the workspace was cold. */
    private boolean markWarm(int workspace, long nanos) {
        int seconds = (int) ((nanos - startNanos) / 1_000_000_000);
        return warmUntilSeconds.getAndSet(workspace, seconds + COLD_AFTER_SECONDS) <= seconds;
    }

    private void countEdit(Edit edit, WriteOutcome outcome) {
        recorder.addToCounter(RunRecorder.ALL_EDITS, 1);
        recorder.addToCounter(RunRecorder.ACKED_EDITS, outcome instanceof WriteOutcome.Acked ? 1 : 0);
        if (outcome instanceof WriteOutcome.Acked && edit.kind().changesOneParagraph()) {
            recorder.addToCounter(RunRecorder.PARAGRAPH_EDITS, 1);
        } else if (outcome instanceof WriteOutcome.Acked && edit.kind() == EditKind.CREATE) {
            recorder.addToCounter(RunRecorder.CREATED_CHUNKS, edit.getChunkCount());
        }
    }

    private void recordWrite(int window, long latencyNanos, @Nullable String error, boolean gatewayFaulted) {
        if (window < 0) {
            return;
        }
        recorder.recordLatency(RunRecorder.WRITE_ACK, latencyNanos);
        recorder.addToWindow(Series.WRITES, window, 1);
        if (error != null) {
            recorder.addToCounter(RunRecorder.ERROR_PREFIX + "write_" + error, 1);
            recorder.addToWindow(Series.FAILED_WRITES, window, 1);
        }
        boolean degraded = error != null || latencyNanos > DEGRADED_WRITE_NANOS;
        if (degraded) {
            recorder.addToWindow(Series.DEGRADED_WRITES, window, 1);
        }
        if (gatewayFaulted) {
            recorder.addToWindow(Series.OWN_GATEWAY_WRITES, window, 1);
            recorder.addToWindow(Series.OWN_GATEWAY_FAILED_WRITES, window, error != null ? 1 : 0);
            recorder.addToWindow(Series.OWN_GATEWAY_DEGRADED_WRITES, window, degraded ? 1 : 0);
        }
    }

    /** A request that moves on to another gateway has first waited for the connection to the faulted one. */
    private void recordAttempt(String gatewayUrl, AtomicBoolean gatewayFaulted) {
        if (plan.externalFaults().gatewayUrls().contains(gatewayUrl)) {
            gatewayFaulted.set(true);
        }
    }

    private void recordProbe(int window, long delayNanos) {
        if (window >= 0) {
            recorder.recordLatency(RunRecorder.ACK_TO_SEARCHABLE, delayNanos);
            recorder.addToWindow(Series.PROBES, window, 1);
            recorder.addToWindow(Series.PROBE_MILLIS, window, delayNanos / 1_000_000);
        }
    }

    private void recordSearchLatency(int window, Search search, boolean isCold, long latencyNanos) {
        if (window < 0) {
            return;
        }
        recorder.recordLatency(RunRecorder.ALL_SEARCHES, latencyNanos);
        recorder.recordLatency(
                SEARCH_HISTOGRAMS.get(corpus.getSizeClass(search.getWorkspace()).ordinal()), latencyNanos);
        if (isCold) {
            recorder.recordLatency(RunRecorder.COLD_SEARCHES, latencyNanos);
        }
    }

    private void recordSearchResult(int window, long latencyNanos, SearchResult result) {
        if (window < 0) {
            return;
        }
        recorder.addToWindow(Series.SEARCHES, window, 1);
        recorder.recordLatency(RunRecorder.SERVED_SEARCHES, latencyNanos);
        recorder.addToCounter(RunRecorder.HITS, result.hits().size());
        if (result.freshness() != null) {
            recorder.addToWindow(
                    Series.REPORTED_LAG_MILLIS, window, result.freshness().lagMillis());
        }
        if (result.partial()) {
            recorder.addToCounter(RunRecorder.ERROR_PREFIX + "search_partial", 1);
            recorder.addToWindow(Series.PARTIAL_SEARCHES, window, 1);
        }
        if (result.partial() || latencyNanos > DEGRADED_SEARCH_NANOS) {
            recorder.addToWindow(Series.DEGRADED_SEARCHES, window, 1);
        }
    }

    private void recordRefusal(String histogram, int window, long latencyNanos, @Nullable String error) {
        if (window >= 0 && error != null && error.startsWith("429")) {
            recorder.recordLatency(histogram, latencyNanos);
        }
    }

    private void recordFailedSearch(int window, String error) {
        if (window >= 0) {
            recorder.addToCounter(RunRecorder.ERROR_PREFIX + "search_" + error, 1);
            recorder.addToWindow(Series.SEARCHES, window, 1);
            recorder.addToWindow(Series.FAILED_SEARCHES, window, 1);
            recorder.addToWindow(Series.DEGRADED_SEARCHES, window, 1);
        }
    }

    private static @Nullable String describeError(WriteOutcome outcome) {
        return switch (outcome) {
            case WriteOutcome.Acked _ -> null;
            case WriteOutcome.NotFound _ -> "not_found";
            case WriteOutcome.Refused(String reason) -> reason;
            case WriteOutcome.Unknown(String reason) -> reason;
        };
    }
}
