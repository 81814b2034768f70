package com.worthwise.testkit.bench;

import static com.worthwise.testkit.workload.CorpusShape.requireRange;

import java.util.List;
import java.util.stream.Stream;

/**
 * The parameters of one measured run. The rates are for all workers together.
 *
 * @param recallSampleCount the number of searches in each size class whose recall a worker measures
 */
public record RunPlan(
        double editsPerSecond,
        double searchesPerSecond,
        long warmupMillis,
        long durationMillis,
        int recallSampleCount,
        ExternalFaults externalFaults,
        Deployment deployment) {
    public RunPlan {
        requireRange("editsPerSecond", editsPerSecond, 0, 1e7);
        requireRange("searchesPerSecond", searchesPerSecond, 0, 1e7);
        requireRange("warmupMillis", (double) warmupMillis, 0, 864e5);
        requireRange("durationMillis", (double) durationMillis, 1000, 864e5);
        requireRange("recallSampleCount", recallSampleCount, 1, 100_000);
    }

    public RunPlan(
            double editsPerSecond,
            double searchesPerSecond,
            long warmupMillis,
            long durationMillis,
            int recallSampleCount) {
        this(
                editsPerSecond,
                searchesPerSecond,
                warmupMillis,
                durationMillis,
                recallSampleCount,
                ExternalFaults.NONE,
                Deployment.PLAIN);
    }

    RunPlan addFaultedGateways(List<String> gatewayUrls) {
        List<String> allUrls = Stream.concat(externalFaults.gatewayUrls().stream(), gatewayUrls.stream())
                .toList();
        return new RunPlan(
                editsPerSecond,
                searchesPerSecond,
                warmupMillis,
                durationMillis,
                recallSampleCount,
                new ExternalFaults(allUrls, externalFaults.startMillisByName()),
                deployment);
    }
}
