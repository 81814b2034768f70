package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.Worker;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that determine what one invocation loads and runs. */
final class RunOptions {
    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "N",
            description = "Edits per second, of all workers together. Several rates give one run each.")
    private List<Double> editRates = new ArrayList<>(List.of(2500.0));

    @Option(
            names = "--searches-per-edit",
            paramLabel = "X",
            description = "Search rate as a multiple of the edit rate.")
    private double searchesPerEdit = 6.0 / 25;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            defaultValue = "1m",
            description = "Traffic before each run's measurement.")
    private Duration warmup = Duration.ZERO;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "5m",
            description = "Measured time of each run.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--recall-samples",
            paramLabel = "N",
            description = "Searches in each size class that are compared with brute force.")
    private int recallSampleCount = 300;

    @Option(
            names = "--external-faults",
            split = ",",
            paramLabel = "NAME=DURATION",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description =
                    "Report the degraded time of faults that you inject into one machine or zone, at these times after the warm-up.")
    private Map<String, Duration> faultStartsByName = new TreeMap<>();

    @Option(
            names = "--faulted-url",
            split = ",",
            paramLabel = "URL",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The gateways of that machine or zone, whose requests are reported separately.")
    List<String> faultedUrls = new ArrayList<>();

    @Option(
            names = "--age",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            paramLabel = "X",
            description = "Before the first run, send edits until there have been X for each page. Production: 3.")
    @Nullable
    Double age;

    @Option(
            names = "--load-only",
            description = "Load the pages and stop. One of several workers ages them only in a later call.")
    boolean loadOnly;

    @Option(names = "--load-concurrency", paramLabel = "N", description = "Bulk requests in flight.")
    int loadConcurrency = 16;

    @Option(
            names = "--state-file",
            paramLabel = "FILE",
            description =
                    "Save what is known about the cluster's pages. If FILE exists, continue from it instead of loading.")
    @Nullable
    Path stateFile;

    @Option(names = "--worker-index", paramLabel = "I", description = "This load generator's index, from 0.")
    private int workerIndex;

    @Option(names = "--worker-count", paramLabel = "N", description = "Number of load generators.")
    private int workerCount = 1;

    @Option(
            names = "--start-time",
            paramLabel = "SECONDS",
            description = "Unix time at which the first warm-up begins. Several workers need it.")
    private @Nullable Long startEpochSeconds;

    @Option(
            names = "--read-start-time",
            description =
                    "When the pages are loaded, print \"ready\" and read the value of --start-time from standard input.")
    private boolean readsStartTime;

    @Option(
            names = "--run-gap",
            paramLabel = "DURATION",
            defaultValue = "2m",
            description = "With --start-time: time from the end of a run to the next warm-up.")
    private Duration runGap = Duration.ZERO;

    Worker createWorker() {
        return new Worker(workerIndex, workerCount);
    }

    List<RunPlan> createPlans(Deployment deployment) {
        if (loadOnly) {
            return List.of();
        }
        if (workerCount > 1 && startEpochSeconds == null && !readsStartTime) {
            throw new IllegalArgumentException("--worker-count=" + workerCount + " needs --start-time or --load-only");
        }
        Map<String, Long> startMillisByName = new TreeMap<>();
        faultStartsByName.forEach((name, start) -> startMillisByName.put(name, start.toMillis()));
        ExternalFaults faults = new ExternalFaults(faultedUrls, startMillisByName);
        faults.requireWithin(duration.toMillis());
        return editRates.stream()
                .map(rate -> new RunPlan(
                        rate,
                        rate * searchesPerEdit,
                        warmup.toMillis(),
                        duration.toMillis(),
                        recallSampleCount,
                        faults,
                        deployment))
                .toList();
    }

    /** Blocks if the start time comes from standard input. */
    void receiveStartTime(PrintWriter output) {
        if (readsStartTime) {
            output.println("ready");
            output.flush();
            String line = String.valueOf(IO.readln()).strip();
            if (!line.matches("\\d{1,12}")) {
                throw new IllegalArgumentException("--read-start-time expects a Unix time in seconds, but got " + line);
            }
            startEpochSeconds = Long.parseLong(line);
        }
    }

    /** Returns null without {@code --start-time}, and fails if the run's start has passed. */
    @Nullable
    Instant computeStartTime(int runIndex) {
        if (startEpochSeconds == null) {
            return null;
        }
        Instant startTime = Instant.ofEpochSecond(startEpochSeconds)
                .plus(warmup.plus(duration).plus(runGap).multipliedBy(runIndex));
        if (startTime.isBefore(Instant.now())) {
            throw new BenchmarkException("run " + (runIndex + 1) + " was due at " + startTime
                    + ", which has passed; give a later --start-time or a longer --run-gap");
        }
        return startTime;
    }
}
