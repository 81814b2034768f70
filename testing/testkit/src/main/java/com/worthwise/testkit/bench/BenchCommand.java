package com.worthwise.testkit.bench;

import static com.worthwise.testkit.workload.CorpusShape.requireRange;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.worthwise.client.Json;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.ToolCommand;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.TimeSlices;
import com.worthwise.testkit.bench.Benchmark.FaultSchedule;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterAccess;
import com.worthwise.testkit.fault.ProcessCluster;
import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. Progress goes to standard error, and the report to standard output. */
@Command(
        name = "bench",
        sortOptions = false,
        showDefaultValues = true,
        abbreviateSynopsis = true,
        description = {
            "Run the reference workload and check every response.",
            "Without --data-dir or --url, it starts a temporary cluster. Exit code: 0 if every run passes, 3 if the"
                    + " only failed rule is a duration below 5 minutes, otherwise 1."
        },
        footer = """

                With several generators, each owns whole workspaces and sends their share of --rate. All need
                the same options, synchronized clocks, WORTHWISE_API_KEY, and access to every node's /metrics.
                1. Run each with --url, --worker-index, --worker-count, --state-file and --load-only.
                2. When all have loaded, run them with --start-time and --output instead of --load-only.
                3. Combine the outputs with --merge.
                Nothing else may write to a state file's workspaces. An interrupted run invalidates the file,
                so load a new cluster or another --workspace-prefix.

                The figures of a report:
                - edits_per_core: acknowledged edits a second for each core that the nodes used, searches
                  included.
                - server_cores, server_cores.ROLE: from process_cpu_seconds_total on every node. The embedder
                  and the generator are reported separately.
                - disk_bytes_per_chunk: all copies and logs after the run, for each live chunk. On a small
                  corpus, logs and unflushed memtables distort it.
                - disk_reads_per_edit, disk_kb_read_per_edit, disk_kb_written_per_edit: what reached the disk,
                  searches and background work included. Linux counts read requests for a cgroup or a device, so
                  other programs can add to them.
                - reads_per_edit.SOURCE.ACTIVITY, and likewise kb_read, kb_written and fsyncs: the storage
                  engine's own counts, from 0.1 for an edit.
                - rpc_frames_per_edit, rpc_kb_per_edit, socket_writes_per_edit: messages between nodes. A
                  request and its response are two frames. /metrics has them by method ID.
                - kb_between_nodes_per_edit, kb_between_zones_per_edit: from worthwise_rpc_peer_bytes_total, TLS
                  included.
                - erasure_kb_per_edit: an estimate, worthwise_erasure_passes_total times the node's data.
                - resident_bytes_per_chunk: the nodes' resident memory at the end of the run, without the page
                  cache.
                - degraded_search_seconds, degraded_write_seconds: the 100 ms windows in which over 1%% of the
                  scheduled requests failed, were partial, or took over 200 ms (searches) or 1 s (writes).
                - generator_send_delay: how late the generator sent requests, for lack of CPU or in garbage
                  collections. With --pre-touch it runs with ZGC and 8 to 16 GiB of heap, so that its own pauses
                  do not count.
                - redrawn_edit_percent: edits that drew a page with a write in flight, and drew again.
                - chunks_per_second, chunks_per_second_per_core: the bulk load through /v1/batch, until it is
                  searchable.

                The violations:
                - deleted, stale: a hit from a deleted page, or below a version that was acknowledged or seen
                  before the search began.
                - content: the hit's title, or its text at start_byte, does not belong to the page at the hit's
                  version.
                - permission: the principals cannot read the page at that version.
                - duplicate, order: a chunk appears twice, a page has two versions, or scores ascend.
                - score: a score is over 0.01 from the cosine similarity. One hit of each response is checked.
                - hit_count: there are over top_k hits, or fewer with no lag reported although a matching chunk
                  is missing.
                - freshness: the reported freshness contradicts itself, an acknowledgement, a hit or an exact
                  search.
                - version, lost_write: an acknowledged version contradicts an earlier one, a refused write is
                  visible, or a PATCH finds an acknowledged page absent.

                After a write with an unknown outcome, a page's hits may match any content that could have been
                written, and recall leaves the page out.""")
public final class BenchCommand implements ToolCommand {
    /** The fewest processes with which the log, the stores and the gateway fail separately. */
    private static final String FAULT_NODES = "log=3,text+metadata=2,vector=2,gateway=2";

    /** The fewest with which traffic inside a zone differs from traffic between zones. */
    private static final int NODES_PER_ZONE = 2;

    @Spec
    private @Nullable CommandSpec command;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "reference or production. It sets the defaults of the options that say \"Production\".")
    private Profile profile = Profile.REFERENCE;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private DeploymentOptions deploymentOptions = new DeploymentOptions();

    @Mixin
    private RunOptions runs = new RunOptions();

    @Mixin
    private CorpusOptions corpus = new CorpusOptions();

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Option(
            names = "--faults",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            split = ",",
            paramLabel = "FAULT",
            description =
                    "Measure degraded time: all, or a list of pause:ROLE, kill:ROLE, pause:zone, kill:zone and cut:zone. Without zones, --nodes then defaults to "
                            + FAULT_NODES + ".")
    private List<String> faultNames = new ArrayList<>();

    @Option(
            names = "--outage",
            paramLabel = "DURATION",
            defaultValue = "8s",
            description = "Length of each of those faults.")
    private Duration outage = Duration.ZERO;

    @Option(
            names = "--print-deployment",
            description =
                    "Print the zones, TLS, backup and settings that these options need on --nodes, as shell variables, and stop.")
    private boolean printsDeployment;

    @Option(names = "--json", description = "Print the report as one line of JSON.")
    private boolean printsJson;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "Write the raw results, for --merge, after each run.")
    private @Nullable Path outputFile;

    @Option(
            names = "--merge",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            arity = "1..*",
            paramLabel = "FILE",
            description = "Print the combined report of each worker's --output file.")
    private List<Path> mergedFiles = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        BenchmarkReport report;
        try {
            if (printsDeployment) {
                printDeployment();
                return 0;
            }
            report = BenchmarkReport.fromResults(mergedFiles.isEmpty() ? runBenchmark() : mergeFiles());
        } catch (BenchmarkException | CompletionException e) {
            if (!(Futures.unwrapFailure(e) instanceof BenchmarkException cause)) {
                throw e;
            }
            getCommandLine().getErr().println("error: " + cause.getMessage());
            return 1;
        }
        if (printsJson) {
            getCommandLine().getOut().println(Json.MAPPER.writeValueAsString(report));
        } else {
            new ReportTable(getCommandLine().getOut()).printReport(report);
        }
        return report.computeExitCode();
    }

    private BenchmarkResults mergeFiles() throws IOException {
        List<BenchmarkResults> results = new ArrayList<>();
        for (Path file : mergedFiles) {
            try {
                BenchmarkResults result = Json.MAPPER.readValue(Files.readAllBytes(file), BenchmarkResults.class);
                if (result == null || result.runs() == null || result.worker() == null) {
                    throw new BenchmarkException(file + " was not written by bench --output");
                }
                results.add(result);
            } catch (JsonProcessingException e) {
                throw new BenchmarkException(file + " was not written by bench --output: " + e.getOriginalMessage(), e);
            }
        }
        return BenchmarkResults.mergeResults(results);
    }

    private BenchmarkResults runBenchmark() throws IOException, InterruptedException {
        requireRange("--dimensions", cluster.dimensions, 1, EmbedderSettings.MAX_DIMENSIONS);
        requireRange("--network-threads", cluster.networkThreadCount, 1, 256);
        requireRange("--load-concurrency", runs.loadConcurrency, 1, 1024);
        requireParentDirectory("--output", outputFile);
        requireParentDirectory("--state-file", runs.stateFile);
        Deployment deployment = deploymentOptions.createDeployment(profile);
        List<RunPlan> plans = runs.createPlans(deployment);
        Worker worker = runs.createWorker();
        TimeSlices.startAdjusting();
        LoadedCorpus saved = readSavedState(worker);
        BenchmarkSetup setup = createSetup(saved);
        ClusterAccess access = cluster.findRunningCluster();
        boolean cutsZone = faultNames.contains("cut:zone");
        if (cutsZone && (access != null || deployment.tls())) {
            throw new IllegalArgumentException(
                    "--faults=cut:zone reads the frames between nodes, so it needs a temporary cluster and --no-tls");
        }
        Violations exits = new Violations();
        try (ProcessCluster processes = new ProcessCluster(exits, setup.dimensions())) {
            if (access == null) {
                processes.startCluster(createSpec(setup, deployment, plans), cutsZone, deployment::configureCluster);
                access = ClusterAccess.fromClusterFile(
                        processes.getLocalCluster().readClusterFile());
            } else if (!faultNames.isEmpty() && cluster.findLocalCluster() == null) {
                throw new IllegalArgumentException("--faults needs a local cluster, so it excludes --url");
            } else {
                processes.attachCluster(access, cluster.findLocalCluster());
            }
            return runOnCluster(access, setup, saved, plans, createSchedule(processes, exits, plans));
        }
    }

    private BenchmarkSetup createSetup(@Nullable LoadedCorpus saved) {
        CorpusShape shape = saved == null
                ? corpus.createShape(profile)
                : saved.pages().getCorpus().getShape();
        BenchmarkSetup setup = new BenchmarkSetup(
                shape,
                traffic.createShape(profile),
                cluster.dimensions,
                Objects.requireNonNullElse(runs.age, profile.age));
        requireRange("--principals", setup.traffic().principalCount(), 1, shape.userCount());
        return setup;
    }

    private ClusterSpec createSpec(BenchmarkSetup setup, Deployment deployment, List<RunPlan> plans) {
        if (runs.stateFile != null || runs.createWorker().count() > 1) {
            throw new IllegalArgumentException("--state-file and --worker-count need --data-dir or --url");
        }
        ClusterSpec spec = cluster.createSpec(
                        getDefaultNodes(deployment), deployment.computeSettings(setup, countNodes(deployment)))
                .withZoneCount(deployment.zoneCount());
        // Reports a usage error before the cluster starts.
        parseFaults(spec.nodeRoles(), plans);
        printProgress("Starting a temporary cluster of " + spec.nodeRoles().size() + " nodes");
        return spec;
    }

    private String getDefaultNodes(Deployment deployment) {
        if (deployment.zoneCount() > 0) {
            return "all=" + NODES_PER_ZONE * deployment.zoneCount();
        }
        return faultNames.isEmpty() ? ClusterSpec.DEFAULT_NODES : FAULT_NODES;
    }

    private int countNodes(Deployment deployment) {
        return cluster.createSpec(getDefaultNodes(deployment), Map.of())
                .nodeRoles()
                .size();
    }

    /** The scripts that start nodes themselves read this, so that a profile is defined once. */
    private void printDeployment() throws IOException {
        Deployment deployment = deploymentOptions.createDeployment(profile);
        BenchmarkSetup setup = createSetup(readSavedState(runs.createWorker()));
        int nodeCount = countNodes(deployment);
        getCommandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "dimensions=%d%nzone_count=%d%ntls=%b%nbackup=%b%nerasure_interval_seconds=%d%nprofile_settings='%s'%n",
                        setup.dimensions(),
                        deployment.zoneCount(),
                        deployment.tls(),
                        deployment.backup(),
                        deployment.computeErasureIntervalSeconds(setup, nodeCount),
                        deployment.computeSettings(setup, nodeCount).entrySet().stream()
                                .map(setting -> setting.getKey() + "=" + setting.getValue())
                                .collect(Collectors.joining(" ")));
    }

    private FaultSchedule createSchedule(ProcessCluster processes, Violations exits, List<RunPlan> plans) {
        if (faultNames.isEmpty()) {
            return FaultSchedule.NONE;
        }
        List<List<String>> nodeRoles = processes.getLocalCluster().readClusterFile().nodes().stream()
                .map(ClusterFile.Node::roles)
                .toList();
        return new PeriodicFaults(processes, exits, parseFaults(nodeRoles, plans), outage, this::printProgress);
    }

    private List<NodeFault> parseFaults(List<List<String>> nodeRoles, List<RunPlan> plans) {
        List<NodeFault> faults = NodeFault.parseFaults(faultNames, nodeRoles);
        plans.forEach(plan -> PeriodicFaults.requireDuration(plan, faults.size(), outage));
        return faults;
    }

    private @Nullable LoadedCorpus readSavedState(Worker worker) throws IOException {
        Path file = runs.stateFile;
        if (file == null || !Files.exists(file)) {
            return null;
        }
        LoadedCorpus saved = LoadedCorpus.readFrom(file);
        CorpusShape savedShape = saved.pages().getCorpus().getShape();
        boolean hasCorpusOptions =
                Objects.requireNonNull(
                                getCommandLine().getCommandSpec().mixins().get("corpus"))
                        .options()
                        .stream()
                        .anyMatch(getCommandLine().getParseResult()::hasMatchedOption);
        CorpusShape expectedShape = savedShape;
        if (hasCorpusOptions) {
            expectedShape = corpus.createShape(profile);
        } else if (getCommandLine().getParseResult().hasMatchedOption("--profile")) {
            expectedShape = savedShape.withStyles(profile.textStyle, profile.idStyle);
        }
        if (!saved.worker().equals(worker) || !savedShape.equals(expectedShape)) {
            throw new BenchmarkException(
                    file + " was saved with other options: " + saved.worker() + " and " + savedShape);
        }
        return saved;
    }

    private BenchmarkResults runOnCluster(
            ClusterAccess access,
            BenchmarkSetup setup,
            @Nullable LoadedCorpus saved,
            List<RunPlan> plans,
            FaultSchedule schedule)
            throws IOException, InterruptedException {
        if (!access.gatewayUrls().containsAll(runs.faultedUrls)) {
            throw new IllegalArgumentException(
                    "--faulted-url=" + runs.faultedUrls + " must be among " + access.gatewayUrls());
        }
        // A worker's workspaces are complete only once every worker has loaded its blocks.
        boolean canAge = saved != null || runs.createWorker().count() == 1;
        if (!canAge && setup.age() > 0 && !plans.isEmpty()) {
            throw new IllegalArgumentException(
                    "with --worker-count, --age needs the --state-file of an earlier --load-only");
        }
        try (ClusterDriver driver = new ClusterDriver(access, cluster.networkThreadCount, Benchmark.REQUEST_TIMEOUT)) {
            driver.checkDimensions(setup.dimensions());
            Benchmark benchmark = new Benchmark(driver, setup, this::printProgress);
            LoadedCorpus loaded =
                    saved != null ? saved : benchmark.loadCorpus(runs.createWorker(), runs.loadConcurrency);
            List<RunMeasurements> measurements = new ArrayList<>();
            BenchmarkResults results = saveProgress(setup, loaded, measurements);
            if (canAge && setup.age() > 0) {
                loaded = benchmark.ageCorpus(loaded, this::invalidateStateFile);
                results = saveProgress(setup, loaded, measurements);
            }
            runs.receiveStartTime(getCommandLine().getOut());
            for (RunPlan plan : plans) {
                Instant startTime = runs.computeStartTime(measurements.size());
                invalidateStateFile();
                measurements.add(benchmark.measureRun(
                        loaded, plan.addFaultedGateways(schedule.listFaultedGateways()), startTime, schedule));
                loaded = loaded.countRun().countEdits(measurements.getLast().getCounter(RunRecorder.ACKED_EDITS));
                results = saveProgress(setup, loaded, measurements);
            }
            return results;
        }
    }

    private void invalidateStateFile() {
        try {
            if (runs.stateFile != null) {
                LoadedCorpus.invalidateFile(runs.stateFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write --state-file=" + runs.stateFile, e);
        }
    }

    private BenchmarkResults saveProgress(BenchmarkSetup setup, LoadedCorpus loaded, List<RunMeasurements> measurements)
            throws IOException {
        BenchmarkResults results =
                new BenchmarkResults(setup, loaded.worker(), loaded.load(), List.copyOf(measurements));
        if (runs.stateFile != null) {
            loaded.writeTo(runs.stateFile);
        }
        if (outputFile != null) {
            Files.write(outputFile, Json.encodeValue(results));
        }
        return results;
    }

    /** The files are first written after the load, which can take an hour. */
    private static void requireParentDirectory(String option, @Nullable Path file) {
        Path parent = file == null ? null : file.toAbsolutePath().getParent();
        if (parent != null && !(Files.isDirectory(parent) && Files.isWritable(parent))) {
            throw new IllegalArgumentException(option + "=" + file + " is not in a writable directory");
        }
    }

    private void printProgress(String message) {
        getCommandLine().getErr().println(message);
    }

    private CommandLine getCommandLine() {
        return Objects.requireNonNull(command).commandLine();
    }
}
