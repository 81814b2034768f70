package com.worthwise.benchmarks;

import static com.worthwise.testkit.workload.CorpusShape.requireRange;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.client.model.SearchMode;
import com.worthwise.launcher.LaunchException;
import com.worthwise.launcher.PortRange;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.testkit.bench.Benchmark;
import com.worthwise.testkit.bench.BenchmarkException;
import com.worthwise.testkit.bench.BenchmarkReport;
import com.worthwise.testkit.bench.BenchmarkResults;
import com.worthwise.testkit.bench.BenchmarkSetup;
import com.worthwise.testkit.bench.LoadedCorpus;
import com.worthwise.testkit.bench.RunMeasurements;
import com.worthwise.testkit.bench.RunPlan;
import com.worthwise.testkit.workload.Corpus;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.TrafficShape;
import com.worthwise.testkit.workload.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of {@code benchmarks/compare}. Progress goes to standard error, and results to standard output. */
@Command(
        name = "benchmarks/compare",
        sortOptions = false,
        showDefaultValues = true,
        abbreviateSynopsis = true,
        description = {
            "Run Worthwise and a peer alternately on the reference workload, each time on a newly loaded cluster.",
            "Exit code: 0 if every run passes, 3 if the only failed rule is a duration below 5 minutes, otherwise 1."
        },
        footer = """

                It needs Linux, micromamba, and about 30 GB in /tmp. It installs the peer from conda-forge and
                the k-NN plugin from Maven Central into a temporary directory, which it removes. Under root, the
                peer runs as nobody.

                Worthwise:
                - 3 nodes with every role. The log with the whole pages has 3 copies, and each store 2.
                - An edit is one HTTP request with the whole page and an API key. The server chunks, hashes,
                  diffs, versions and calls the embedder, whose latency counts, and checks the version of hits.
                - A new chunk is searchable after embedding. Compaction and write-ahead logs are counted.
                - Unused here: failover, splits, backpressure for each workspace, and reported freshness.

                Both peers:
                - Everything has 3 copies, but only the chunks of a page are stored.
                - The client chunks, hashes, diffs, versions and embeds, which is not counted and has no
                  embedder latency. It sends the changes of 50 ms together. Write-ahead logs are not counted.

                PostgreSQL:
                - A primary and 2 standbys with ANY 1. Each connection authenticates once.
                - halfvec: exact up to 3,000 chunks, then one-bit codes with reranking.
                - A new chunk is searchable at commit, and the query's snapshot is the version check.
                - Autovacuum, checkpoints and replay are counted. Unused here: transactions and SQL.

                OpenSearch:
                - 3 nodes with segment replication, and no authentication.
                - int8: exact up to 200,000 chunks, then HNSW.
                - A new chunk is searchable after the next 2 s refresh. The version check is a second request.
                - Refreshes, merges and segment copies are counted. Unused here: failover, full-text search
                  and aggregations.

                The default rates suit 32 cores, so lower --rate and --peer-rate on a smaller machine or under
                taskset. With --memory-limit, PostgreSQL loads without the limit, and then gets a quarter of it
                as shared_buffers. With --json, the last line has every run and the medians.

                In the mode hybrid the peer has its own BM25 statistics and fusion. Its recall then only shows
                the overlap with the ranking of Worthwise, and is no passing rule.""")
public final class CompareCommand implements Callable<Integer> {
    private static final int DIMENSIONS = 768;
    private static final double SEARCHES_PER_EDIT = 6.0 / 25;
    private static final int RECALL_SAMPLE_COUNT = 300;
    private static final long MIN_MEMORY_LIMIT_MIB = 1024;

    /** The peers, with the defaults that were tuned for each. See journal/peer-comparison.md. */
    enum PeerKind {
        POSTGRESQL(5000, 3000),
        OPENSEARCH(2000, 200_000);

        private final double editRate;
        private final long indexMinChunkCount;

        PeerKind(double editRate, long indexMinChunkCount) {
            this.editRate = editRate;
            this.indexMinChunkCount = indexMinChunkCount;
        }
    }

    @Option(
            names = "--peer",
            required = true,
            showDefaultValue = Visibility.NEVER,
            paramLabel = "NAME",
            description = "postgresql or opensearch.")
    private PeerKind peerKind = PeerKind.POSTGRESQL;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean printsJson;

    @Option(names = "--search-mode", paramLabel = "MODE", description = "vector, or hybrid for opensearch.")
    private SearchMode searchMode = SearchMode.VECTOR;

    @Option(names = "--size", paramLabel = "N", description = "Chunks in the corpus.")
    private long chunkCount = 1_000_000;

    @Option(
            names = "--large-chunk-share",
            paramLabel = "X",
            description = "Share of the chunks in the large workspace.")
    private double largeChunkShare = CorpusShape.REFERENCE_LARGE_WORKSPACE_SHARE;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the first round. Each round adds 1.")
    private long firstSeed = 1;

    @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system.")
    private int roundCount = 3;

    @Option(names = "--rate", paramLabel = "N", description = "Edits per second for Worthwise.")
    private double editRate = 20_000;

    @Option(
            names = "--peer-rate",
            paramLabel = "N",
            description = "Edits per second for the peer; by default, a rate that it sustains on 32 cores.")
    private @Nullable Double peerEditRate;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            defaultValue = "45s",
            description = "Traffic before each measurement.")
    private Duration warmup = Duration.ZERO;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "60s",
            description = "Measured time of each run.")
    private Duration duration = Duration.ZERO;

    @Option(names = "--nodes", paramLabel = "ROLE=N,...", description = "Nodes of the Worthwise cluster.")
    private String nodes = "all=3";

    @Option(
            names = "--memory-limit",
            paramLabel = "MIB",
            description = "Memory of each of the three servers of both systems, page cache included. For postgresql.")
    private @Nullable Long memoryLimitMib;

    @Option(names = "--peer-only", description = "Skip Worthwise, to tune the peer.")
    private boolean runsPeerOnly;

    @Option(
            names = "--index-min-chunks",
            paramLabel = "N",
            description = "Smallest workspace that gets a vector index in the peer; by default, the best value found.")
    private @Nullable Long indexMinChunkCount;

    @Mixin
    private IndexOptions index = new IndexOptions();

    @Option(
            names = "--peer-set",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "KEY=VALUE",
            description = "A setting of postgresql.conf, or of every OpenSearch index.")
    private Map<String, String> peerSettings = new LinkedHashMap<>();

    @Option(names = "--report-directory", paramLabel = "DIR", description = "Save the full report of each run there.")
    private @Nullable Path reportDirectory;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        // Numbers are formatted into SQL and JSON.
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new CompareCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .registerConverter(Duration.class, Setting::parseDuration)
                .setExecutionExceptionHandler((error, _, _) -> reportFailure(error))
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        requireRange("--rounds", roundCount, 1, 100);
        index.checkRanges();
        if (memoryLimitMib != null
                && (memoryLimitMib < MIN_MEMORY_LIMIT_MIB
                        || peerKind != PeerKind.POSTGRESQL
                        || !nodes.equals("all=3"))) {
            throw new IllegalArgumentException("--memory-limit=" + memoryLimitMib + " must be at least "
                    + MIN_MEMORY_LIMIT_MIB + ", and needs --peer postgresql and --nodes all=3");
        }
        if (searchMode != SearchMode.VECTOR && (searchMode != SearchMode.HYBRID || peerKind != PeerKind.OPENSEARCH)) {
            throw new IllegalArgumentException(
                    "--search-mode=" + searchMode + " must be vector, or hybrid with --peer opensearch");
        }
        RunPlan plan = createPlan(editRate);
        RunPlan peerPlan = createPlan(Objects.requireNonNullElse(peerEditRate, peerKind.editRate));
        PeerHost.requireMicromamba();
        if (reportDirectory != null) {
            Files.createDirectories(reportDirectory);
        }
        String peerName = peerKind.name().toLowerCase(Locale.ROOT);
        List<RunSummary> runs = new ArrayList<>();
        for (long seed = firstSeed; seed < firstSeed + roundCount; seed++) {
            CorpusShape shape = CorpusShape.createReference(seed, "bench", chunkCount, largeChunkShare);
            runs.add(recordReport(peerName, seed, measurePeer(shape, peerPlan)));
            if (!runsPeerOnly) {
                runs.add(recordReport(Comparison.WORTHWISE, seed, measureWorthwise(shape, plan)));
            }
        }
        Comparison comparison = Comparison.fromRuns(peerName, chunkCount, runs);
        if (printsJson) {
            System.out.println(Json.MAPPER.writeValueAsString(comparison));
        } else {
            runs.forEach(run -> System.out.println(run.formatLine()));
            System.out.printf(
                    "Medians of Worthwise and %s: %,.0f and %,.0f edits/s per core; %,.0f and %,.0f bytes per chunk%n",
                    peerName,
                    Objects.requireNonNullElse(comparison.editsPerCore(), Double.NaN),
                    comparison.peerEditsPerCore(),
                    Objects.requireNonNullElse(comparison.bytesPerChunk(), Double.NaN),
                    comparison.peerBytesPerChunk());
        }
        return comparison.computeExitCode();
    }

    private JsonNode measurePeer(CorpusShape shape, RunPlan plan)
            throws IOException, SQLException, InterruptedException {
        List<Integer> indexedWorkspaces = PeerSetup.findLargeWorkspaces(
                new Corpus(shape), Objects.requireNonNullElse(indexMinChunkCount, peerKind.indexMinChunkCount));
        PeerSetup peerSetup = new PeerSetup(
                chunkCount, DIMENSIONS, searchMode, indexedWorkspaces, index, peerSettings, memoryLimitMib);
        PeerCgroups cgroups = memoryLimitMib == null
                ? null
                : new PeerCgroups(resolveProjectPath("benchmarks/cgroups.sh"), memoryLimitMib);
        BenchmarkSetup setup =
                new BenchmarkSetup(shape, TrafficShape.REFERENCE.withRequests(searchMode, 0, 0), DIMENSIONS, 0);
        printProgress(
                "Installing and starting the peer; " + indexedWorkspaces.size() + " workspaces get a vector index");
        try (PortRange ports = PortRange.reserveFreeRange();
                PeerHost host = new PeerHost(cgroups)) {
            Peer peer = switch (peerKind) {
                case POSTGRESQL -> new PostgresqlPeer(host, peerSetup, ports.getBasePort());
                case OPENSEARCH -> new OpenSearchPeer(host, peerSetup, ports.getBasePort());
            };
            try (PeerDriver driver = new PeerDriver(peer, DIMENSIONS, CompareCommand::printProgress)) {
                Benchmark benchmark = new Benchmark(driver, setup, CompareCommand::printProgress);
                LoadedCorpus loaded = benchmark.loadCorpus(Worker.SINGLE, PeerDriver.WRITER_COUNT);
                printProgress("Building the peer's indexes and replicas");
                peer.finishLoad();
                if (cgroups != null) {
                    cgroups.applyLimit();
                }
                printProgress("The peer uses %,d bytes per chunk before the edits"
                        .formatted(
                                driver.readUsage().diskBytes() / loaded.load().chunkCount()));
                RunMeasurements run = benchmark.measureRun(loaded, plan, null);
                printProgress(peer.describeMaintenance());
                return Json.MAPPER.valueToTree(BenchmarkReport.fromResults(
                        new BenchmarkResults(setup, Worker.SINGLE, loaded.load(), List.of(run))));
            }
        }
    }

    private JsonNode measureWorthwise(CorpusShape shape, RunPlan plan) throws IOException, InterruptedException {
        if (memoryLimitMib == null) {
            return runBench(
                    new ProcessBuilder(resolveProjectPath("bin/worthwise").toString(), "bench", "--nodes=" + nodes),
                    shape,
                    plan);
        }
        try (PortRange ports = PortRange.reserveFreeRange();
                PeerHost host = new PeerHost(null)) {
            ProcessBuilder builder = new ProcessBuilder(
                    resolveProjectPath("benchmarks/limit-memory").toString(),
                    host.getDirectory().toString(),
                    memoryLimitMib.toString());
            builder.environment().put("BASE_PORT", Integer.toString(ports.getBasePort()));
            return runBench(builder, shape, plan);
        }
    }

    private static Path resolveProjectPath(String relativePath) {
        return Path.of(System.getProperty("worthwise.root"), relativePath);
    }

    /** Appends the options of {@code bench} to the command of {@code builder}, runs it and returns its report. */
    private JsonNode runBench(ProcessBuilder builder, CorpusShape shape, RunPlan plan)
            throws IOException, InterruptedException {
        Collections.addAll(
                builder.command(),
                "--json",
                "--size=" + shape.chunkCount(),
                "--seed=" + shape.seed(),
                "--large-chunk-share=" + shape.largeWorkspaceShare(),
                "--dimensions=" + DIMENSIONS,
                "--search-mode=" + searchMode,
                "--rate=" + plan.editsPerSecond(),
                "--searches-per-edit=" + SEARCHES_PER_EDIT,
                "--recall-samples=" + plan.recallSampleCount(),
                "--warmup=" + plan.warmupMillis() + "ms",
                "--duration=" + plan.durationMillis() + "ms");
        Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy, "bench-cleanup"));
        JsonNode report = Json.MAPPER.readTree(process.getInputStream().readAllBytes());
        int exitCode = process.waitFor();
        if (!report.has("runs")) {
            throw new BenchmarkException("worthwise bench exited with code " + exitCode + " and printed no report");
        }
        return report;
    }

    private RunSummary recordReport(String system, long seed, JsonNode report) throws IOException {
        if (reportDirectory != null) {
            Files.write(reportDirectory.resolve(system + "-" + seed + ".json"), Json.encodeValue(report));
        }
        RunSummary summary = RunSummary.fromReport(system, report);
        if (searchMode == SearchMode.HYBRID && !system.equals(Comparison.WORTHWISE)) {
            summary = summary.withoutRecallRules();
        }
        printProgress(summary.formatLine());
        return summary;
    }

    private RunPlan createPlan(double rate) {
        return new RunPlan(rate, rate * SEARCHES_PER_EDIT, warmup.toMillis(), duration.toMillis(), RECALL_SAMPLE_COUNT);
    }

    private static int reportFailure(Exception error) throws Exception {
        Throwable cause = Futures.unwrapFailure(error);
        return switch (cause) {
            case BenchmarkException _, LaunchException _, IllegalArgumentException _, IOException _, SQLException _ -> {
                printProgress("error: " + cause.getMessage());
                yield 1;
            }
            default -> throw error;
        };
    }

    private static void printProgress(String message) {
        System.err.println(message);
    }
}
