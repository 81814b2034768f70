package com.worthwise.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.Json;
import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.bench.InMemorySystem.Defect;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.IdStyle;
import com.worthwise.testkit.workload.TextStyle;
import com.worthwise.testkit.workload.TrafficShape;
import com.worthwise.testkit.workload.Worker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkTest {
    private static final BenchmarkSetup SETUP = new BenchmarkSetup(
            CorpusShape.createReference(1, "test", 5000), TrafficShape.REFERENCE, InMemorySystem.DIMENSIONS, 0);
    private static final RunPlan PLAN = new RunPlan(300, 100, 100, 1000, 10);

    @Test
    void continuesFromStateFileUnlessARunWasInterrupted(@TempDir Path directory) throws Exception {
        InMemorySystem system = new InMemorySystem(Defect.NONE);
        Benchmark benchmark = new Benchmark(system, SETUP, _ -> {});
        Path file = directory.resolve("state");
        LoadedCorpus loaded = benchmark.loadCorpus(Worker.SINGLE, 2);
        benchmark.measureRun(loaded, PLAN, null);
        loaded.countRun().writeTo(file);

        RunReport run = RunReport.fromMeasurements(benchmark.measureRun(LoadedCorpus.readFrom(file), PLAN, null), true);

        assertThat(run.violationExamples()).isEmpty();
        assertThat(run.figures()).containsEntry("live_chunk_count", system.countChunks());
        assertThat(findRule(run, "recall_up_to_2000").value()).isEqualTo(1);
        assertThat(findRule(run, "chunks_embedded_per_edit").value()).isBetween(1.0, 2.0);
        assertThat(run.listFailedRules()).contains(RunReport.DURATION_RULE);
        assertThatThrownBy(() -> benchmark.loadCorpus(Worker.SINGLE, 2)).hasMessageContaining("already holds");
        LoadedCorpus.invalidateFile(file);
        assertThatThrownBy(() -> LoadedCorpus.readFrom(file)).hasMessageContaining("did not finish");
    }

    @Test
    void agesOnceAndChecksUuidsBurstsAndTypingSessions(@TempDir Path directory) throws Exception {
        InMemorySystem system = new InMemorySystem(Defect.NONE);
        BenchmarkSetup setup = new BenchmarkSetup(
                SETUP.corpus().withStyles(TextStyle.PROSE, IdStyle.UUID),
                SETUP.traffic().withRequests(SearchMode.VECTOR, 1, 0.5),
                SETUP.dimensions(),
                3);
        Benchmark benchmark = new Benchmark(system, setup, _ -> {});
        Path file = directory.resolve("state");
        benchmark.ageCorpus(benchmark.loadCorpus(Worker.SINGLE, 2), () -> {}).writeTo(file);
        LoadedCorpus aged = LoadedCorpus.readFrom(file);
        assertThat(system.getWriteCount())
                .isBetween(4 * aged.load().pageCount(), 4 * aged.load().pageCount() + 1);
        assertThat(benchmark.ageCorpus(aged, () -> {})).isSameAs(aged);

        RunReport run =
                RunReport.fromMeasurements(benchmark.measureRun(aged, new RunPlan(300, 100, 0, 2500, 10), null), true);

        assertThat(run.violationExamples()).isEmpty();
        assertThat(run.figures()).containsEntry("live_chunk_count", system.countChunks());
        assertThat(run.latencies().get(RunRecorder.ALL_SEARCHES).count() % TrafficShape.BURST_SIZE)
                .isZero();
        assertThat(findRule(run, "recall_up_to_2000").value()).isEqualTo(1);
    }

    @Test
    void clusterWithoutTheConditionsOfTheProfileFails() {
        ResourceUsage usage = new InMemorySystem(Defect.NONE).readUsage();

        assertThat(new Deployment(3, true, 20, true).evaluateRules(new RunMeasurements.ServerUsage(usage, 1, usage)))
                .hasSize(4)
                .noneMatch(Rule::passed);
    }

    @Test
    void mergesTheResultsOfAllWorkers() throws InterruptedException, IOException {
        InMemorySystem system = new InMemorySystem(Defect.NONE);
        Benchmark benchmark = new Benchmark(system, SETUP, _ -> {});
        List<LoadedCorpus> workers =
                List.of(benchmark.loadCorpus(new Worker(0, 2), 2), benchmark.loadCorpus(new Worker(1, 2), 2));
        Instant startTime = Instant.now();
        List<BenchmarkResults> results = new ArrayList<>();
        for (LoadedCorpus loaded : workers) {
            List<RunMeasurements> runs = List.of(benchmark.measureRun(loaded, PLAN, startTime));
            byte[] file = Json.encodeValue(new BenchmarkResults(SETUP, loaded.worker(), loaded.load(), runs));
            results.add(Json.MAPPER.readValue(file, BenchmarkResults.class));
        }

        RunReport run = BenchmarkReport.fromResults(BenchmarkResults.mergeResults(results.reversed()))
                .runs()
                .getFirst();

        assertThat(run.violationExamples()).isEmpty();
        assertThat(run.figures()).containsEntry("live_chunk_count", system.countChunks());
        assertThat(run.latencies().get(RunRecorder.WRITE_ACK).count()).isBetween(220L, 380L);
        assertThatThrownBy(() -> BenchmarkResults.mergeResults(results.subList(0, 1)))
                .hasMessageContaining("one file from each worker");
    }

    @Test
    void violationFailsTheRun() throws InterruptedException {
        Benchmark benchmark = new Benchmark(new InMemorySystem(Defect.KEEPS_OLD_VERSION), SETUP, _ -> {});
        LoadedCorpus loaded = benchmark.loadCorpus(Worker.SINGLE, 2);
        BenchmarkReport report = BenchmarkReport.fromResults(new BenchmarkResults(
                SETUP, Worker.SINGLE, loaded.load(), List.of(benchmark.measureRun(loaded, PLAN, null))));
        StringWriter table = new StringWriter();

        new ReportTable(new PrintWriter(table)).printReport(report);

        assertThat(report.computeExitCode()).isEqualTo(1);
        assertThat(table.toString()).containsPattern("NOT PASSING: .*violation_count");
    }

    @Test
    void windowIsDegradedAboveOnePercent() {
        assertThat(DegradedInterval.findIntervals(new long[] {100, 100, 100, 0, 10}, new long[] {1, 2, 50, 0, 1}))
                .containsExactly(new DegradedInterval(100, 200, 200, 52), new DegradedInterval(400, 100, 10, 1));
    }

    private static Rule findRule(RunReport run, String name) {
        return run.rules().stream()
                .filter(rule -> rule.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
