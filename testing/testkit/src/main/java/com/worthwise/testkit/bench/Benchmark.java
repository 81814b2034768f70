package com.worthwise.testkit.bench;

import com.worthwise.launcher.Polling;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.SystemClock;
import com.worthwise.testkit.bench.RunMeasurements.ServerUsage;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.PageStates;
import com.worthwise.testkit.workload.SizeClass;
import com.worthwise.testkit.workload.Worker;
import com.worthwise.testkit.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Loads a system and measures runs on it, as one worker. Its methods block. */
public final class Benchmark {
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration SEARCHABLE_TIMEOUT = Duration.ofHours(1);
    private static final Duration DRAIN_TIMEOUT = FreshnessProbe.TIMEOUT.plus(REQUEST_TIMEOUT.multipliedBy(6));
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int POLLED_SMALL_WORKSPACES = 300;

    private final SystemUnderTest system;
    private final BenchmarkSetup setup;
    private final Consumer<String> progress;

    /** The faults of a run. */
    interface FaultSchedule {
        FaultSchedule NONE = (_, _) -> List.of();

        /** Injects them during {@code duration} from {@code start}, and returns when the last has ended. */
        List<InjectedFault> injectFaults(Instant start, Duration duration) throws InterruptedException;

        /** Returns the gateways whose requests do not count for the faults of a zone. */
        default List<String> listFaultedGateways() {
            return List.of();
        }
    }

    public Benchmark(SystemUnderTest system, BenchmarkSetup setup, Consumer<String> progress) {
        this.system = system;
        this.setup = setup;
        this.progress = progress;
    }

    /** Loads the worker's share of the corpus with {@code concurrency} bulk requests in flight. */
    public LoadedCorpus loadCorpus(Worker worker, int concurrency) throws InterruptedException {
        Corpus corpus = new Corpus(setup.corpus());
        progress.accept("Loading %,d pages in %,d workspaces"
                .formatted(corpus.getTotalPageCount(), corpus.getWorkspaceCount()));
        LoadResult load = new BulkLoader(system, corpus, worker)
                .loadCorpus(concurrency, () -> waitUntilSearchable(corpus, worker), progress);
        return new LoadedCorpus(new PageStates(corpus, new SystemClock()), worker, load, 0, 0);
    }

    /** Sends the edits that the setup's age still lacks, after running {@code beforeEdits}. Every worker must have loaded its pages. */
    LoadedCorpus ageCorpus(LoadedCorpus loaded, Runnable beforeEdits) {
        CorpusAger ager = new CorpusAger(system, setup, loaded);
        if (ager.isComplete()) {
            return loaded;
        }
        beforeEdits.run();
        LoadedCorpus aged = ager.sendEdits(progress);
        waitUntilSearchable(loaded.pages().getCorpus(), loaded.worker());
        return aged;
    }

    /** Runs {@code plan}, whose warm-up begins at {@code startTime}, or at once if that is null. */
    public RunMeasurements measureRun(LoadedCorpus loaded, RunPlan plan, @Nullable Instant startTime)
            throws InterruptedException {
        return measureRun(loaded, plan, startTime, FaultSchedule.NONE);
    }

    RunMeasurements measureRun(LoadedCorpus loaded, RunPlan plan, @Nullable Instant startTime, FaultSchedule schedule)
            throws InterruptedException {
        PageStates pages = loaded.pages();
        RunRecorder recorder = new RunRecorder(plan);
        Workload workload = new Workload(
                pages,
                setup.traffic(),
                loaded.worker(),
                setup.dimensions(),
                REQUEST_TIMEOUT,
                recorder::recordViolation);
        RunContext context = new RunContext(system, pages, workload, plan, recorder);
        SplittableRandom random = new SplittableRandom(setup.corpus().seed()
                ^ ((loaded.runCount() + 1L) << 48 | (long) loaded.worker().index() << 32));
        if (startTime != null) {
            // Other workers may be loading until shortly before the start.
            Thread.sleep(Math.max(0, Duration.between(Instant.now(), startTime).toMillis() - 5000));
        }
        ResourceUsage initialUsage = system.readBaselineUsage();
        Instant start = startTime == null ? Instant.now() : startTime;
        long startNanos =
                System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
        progress.accept("Running %,.0f edits/s and %,.0f searches/s; the warm-up ends at %s"
                .formatted(plan.editsPerSecond(), plan.searchesPerSecond(), start.plusMillis(plan.warmupMillis())));

        ResourceUsage measuredUsage;
        double measuredSeconds;
        FutureTask<List<InjectedFault>> injection = new FutureTask<>(() ->
                schedule.injectFaults(start.plusMillis(plan.warmupMillis()), Duration.ofMillis(plan.durationMillis())));
        Thread injector = Thread.ofPlatform().name("fault-injector").start(injection);
        List<InjectedFault> faults;
        try (OpenLoopTraffic traffic = new OpenLoopTraffic(context, startNanos)) {
            traffic.startSchedulers(random, REQUEST_TIMEOUT);
            UsageSample first =
                    sampleUsageUntil(traffic.getMeasurementStartNanos(), traffic, recorder, system::readBaselineUsage);
            UsageSample last = sampleUsageUntil(traffic.getEndNanos(), traffic, recorder, system::readUsage);
            measuredUsage = last.server.subtractUsage(first.server);
            measuredSeconds = (last.nanos - first.nanos) / 1e9;
            recorder.addToCounter(
                    RunRecorder.GENERATOR_CPU_MILLIS,
                    last.generatorCpu.minus(first.generatorCpu).toMillis());
            traffic.getPendingWork().waitUntilDone(DRAIN_TIMEOUT);
            faults = injection.get();
        } catch (ExecutionException e) {
            throw new BenchmarkException("the fault injection failed: " + e.getCause(), e);
        } finally {
            injection.cancel(true);
            injector.join();
        }

        progress.accept("Waiting until every edit is searchable, then measuring recall");
        waitUntilSearchable(pages.getCorpus(), loaded.worker());
        RecallMeasurement.recordRecall(context, setup.dimensions(), random);
        ResourceUsage settledUsage = system.readUsage().subtractUsage(initialUsage);
        recorder.addToCounter(RunRecorder.REDRAWN_EDITS, workload.getRedrawnEditCount());
        recorder.addToCounter(RunRecorder.LIVE_CHUNKS, loaded.load().chunkCount() + pages.getChunkCountChange());
        recorder.addToCounter(RunRecorder.EARLIER_EDITS, loaded.editCount());
        recorder.addToCounter(RunRecorder.LOADED_PAGES, loaded.load().pageCount());
        return recorder.createMeasurements(
                start.toEpochMilli() + plan.warmupMillis(),
                faults,
                new ServerUsage(measuredUsage, measuredSeconds, settledUsage));
    }

    private record UsageSample(long nanos, Duration generatorCpu, ResourceUsage server) {}

    /** Returns the sample at {@code endNanos}. The earlier ones let the driver notice restarts and new nodes. */
    private UsageSample sampleUsageUntil(
            long endNanos, OpenLoopTraffic traffic, RunRecorder recorder, Supplier<ResourceUsage> readLastUsage)
            throws InterruptedException {
        while (true) {
            long remainingNanos = endNanos - System.nanoTime();
            boolean isLast = remainingNanos < SAMPLE_INTERVAL_NANOS * 3 / 2;
            Thread.sleep(Duration.ofNanos(isLast ? remainingNanos : SAMPLE_INTERVAL_NANOS));
            traffic.getPendingWork().throwIfFailed();
            UsageSample sample = new UsageSample(
                    System.nanoTime(),
                    ProcessResources.getCpuTime(),
                    isLast ? readLastUsage.get() : system.readUsage());
            if (isLast) {
                return sample;
            }
            long elapsedSeconds = (sample.nanos - traffic.getMeasurementStartNanos()) / 1_000_000_000;
            if (elapsedSeconds > 0) {
                progress.accept("%d s: %,d edits (%,d failed or slow), %,d searches (%,d failed, partial or slow)"
                        .formatted(
                                elapsedSeconds,
                                recorder.sumWindows(Series.WRITES),
                                recorder.sumWindows(Series.DEGRADED_WRITES),
                                recorder.sumWindows(Series.SEARCHES),
                                recorder.sumWindows(Series.DEGRADED_SEARCHES)));
            }
        }
    }

    /** Polls every workspace above 2,000 chunks, whose backlogs drain last, and a sample of the others. */
    private void waitUntilSearchable(Corpus corpus, Worker worker) {
        int stride = Math.ceilDiv(corpus.getWorkspaceCount(), POLLED_SMALL_WORKSPACES * worker.count());
        for (int workspace = 0; workspace < corpus.getWorkspaceCount(); workspace++) {
            boolean isPolled = workspace / worker.count() % stride == 0
                    || corpus.getSizeClass(workspace).compareTo(SizeClass.UP_TO_2000) > 0;
            if (isPolled && worker.ownsWorkspace(workspace)) {
                String workspaceId = corpus.getWorkspaceId(workspace);
                if (!Polling.waitUntil(SEARCHABLE_TIMEOUT, () -> system.isSearchable(workspaceId))) {
                    throw new BenchmarkException("workspace " + workspaceId + " is not searchable after "
                            + SEARCHABLE_TIMEOUT.toMinutes() + " minutes");
                }
            }
        }
    }
}
