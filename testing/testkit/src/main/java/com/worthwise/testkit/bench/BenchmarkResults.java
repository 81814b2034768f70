package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.Worker;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The raw results of one worker, or of all workers merged. This is the content of an output file. */
public record BenchmarkResults(BenchmarkSetup setup, Worker worker, LoadResult load, List<RunMeasurements> runs) {
    /** Merges the results of every worker of one benchmark. Server usage is that read by worker 0. */
    static BenchmarkResults mergeResults(List<BenchmarkResults> results) {
        List<BenchmarkResults> sorted = results.stream()
                .sorted(Comparator.comparingInt(result -> result.worker.index()))
                .toList();
        List<Worker> workers = sorted.stream().map(BenchmarkResults::worker).toList();
        if (!IntStream.range(0, workers.size()).allMatch(i -> workers.get(i).equals(new Worker(i, workers.size())))) {
            throw new BenchmarkException("expected one file from each worker, but got " + workers);
        }
        return sorted.stream().reduce(BenchmarkResults::mergeWith).orElseThrow();
    }

    private BenchmarkResults mergeWith(BenchmarkResults other) {
        if (!setup.equals(other.setup) || runs.size() != other.runs.size()) {
            throw new BenchmarkException("the results of worker " + other.worker.index()
                    + " have other parameters or another number of runs than those of worker 0");
        }
        return new BenchmarkResults(
                setup,
                Worker.SINGLE,
                load.mergeWith(other.load),
                IntStream.range(0, runs.size())
                        .mapToObj(i -> runs.get(i).mergeWith(other.runs.get(i)))
                        .toList());
    }
}
