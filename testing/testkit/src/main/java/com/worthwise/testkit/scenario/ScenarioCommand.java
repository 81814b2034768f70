package com.worthwise.testkit.scenario;

import com.worthwise.client.Json;
import com.worthwise.launcher.LaunchException;
import com.worthwise.launcher.ToolCommand;
import com.worthwise.testkit.bench.ClusterOptions;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterAccess;
import com.worthwise.testkit.fault.ClusterOperator.WaitTimeoutException;
import com.worthwise.testkit.fault.ProcessCluster;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code worthwise scenario}. */
@Command(
        name = "scenario",
        description = "Run a failure scenario under checked load. Exits with 1 on any violation.",
        footer = """

                delete-during-backlog (5 million chunks and 30 minutes; 0.04)
                  The embedder stalls, patches overtake re-embeds, and a workspace is deleted. Its vectors
                  must vanish, its backlog must not be embedded, and its disk space must return.
                pause-and-replay (a pause of 40 s; 1)
                  A node of each store pauses during compaction, and then receives old batches and
                  embedding results.
                random-faults (25,000 writes/s; 0.02)
                  Nodes are killed, paused and cut off, and get empty and old disks, beside message
                  faults, clock jumps, embedder faults and splits.
                hot-split (60 million chunks, at 2,000 writes/s; 0.01)
                  A workspace grows and is split repeatedly. Exact searches must not change, and no write
                  may be refused, which needs spare CPU for the copies.
                large-search (60 million chunks, at 2,000 edits/s and 480 searches/s; 0.01)
                  That workspace takes edits and searches. The report has their cost, latency and recall,
                  also after half of the pages have new topics.
                fair-import (1 million chunks; 0.2)
                  An import saturates the embedder. Other workspaces' edits must be searchable within 5 s
                  at p99.
                reembed (2 million chunks; 0.05)
                  The model changes during splits, kills and a pause. No write may get 429, edits must be
                  searchable within 5 s at p99, and no old vector may stay on disk.
                resize (300,000 pages and 25,000 writes/s; 0.02)
                  The nodes double, the data balances to within a fifth of the mean, and the new nodes are
                  drained. No write may fail. Bytes must balance only from scale 0.5.
                many-workspaces (30 million workspaces; 0.01)
                  The workspaces grow 100 times. The report has each role's CPU and memory before and
                  after, idle and under load.

                The parentheses give the size at --scale 1, and the default scale.

                With --data-dir there are no network faults or clock jumps, and with --url no faults of
                processes either. The object of --json has operation_count and violation_count.""")
public final class ScenarioCommand implements ToolCommand {
    private static final Map<String, Scenario> SCENARIOS = new TreeMap<>(Map.of(
            "delete-during-backlog",
            new DeleteDuringBacklog(),
            "pause-and-replay",
            new PauseAndReplay(),
            "random-faults",
            new RandomFaultsScenario(),
            "hot-split",
            new HotSplit(),
            "large-search",
            new LargeSearch(),
            "fair-import",
            new FairImport(),
            "resize",
            new Resize(),
            "reembed",
            new Reembed(),
            "many-workspaces",
            new ManyWorkspaces()));

    @Parameters(
            paramLabel = "NAME",
            description =
                    "delete-during-backlog, pause-and-replay, random-faults, hot-split, large-search, fair-import, resize, reembed or many-workspaces.")
    private String name = "";

    @Option(names = "--json", description = "Print the result as one JSON object, on the last line.")
    private boolean json;

    @Mixin
    private ScenarioOptions options = new ScenarioOptions();

    @Mixin
    private ClusterOptions clusterOptions = new ClusterOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() {
        Scenario scenario = SCENARIOS.get(name);
        if (scenario == null) {
            throw new IllegalArgumentException(
                    "unknown scenario \"" + name + "\": expected one of " + SCENARIOS.keySet());
        }
        double scale = Objects.requireNonNullElse(options.scale, scenario.getDefaultScale());
        if (!(scale > 0 && scale <= 10)) {
            throw new IllegalArgumentException("--scale is " + scale + ": expected a number above 0 and at most 10");
        }
        Violations violations =
                new Violations(description -> command.commandLine().getErr().println("violation: " + description));
        try (ProcessCluster cluster = new ProcessCluster(violations, clusterOptions.getDimensions())) {
            ClusterAccess access = clusterOptions.findRunningCluster();
            if (access == null) {
                cluster.startCluster(
                        clusterOptions.createSpec(scenario.getDefaultNodes(), scenario.getSettings(scale)),
                        scenario.needsNetworkFaults());
            } else {
                cluster.attachCluster(access, clusterOptions.findLocalCluster());
            }
            ScenarioRun run = new ScenarioRun(
                    cluster, violations, options, scale, command.commandLine().getErr());
            try {
                scenario.runScenario(run);
                run.auditCluster();
            } catch (WaitTimeoutException | LaunchException e) {
                violations.addViolation(Promise.STORES_CONVERGE, String.valueOf(e.getMessage()));
            }
            cluster.checkProcesses();
            if (options.logDirectory != null) {
                cluster.saveLogs(options.logDirectory);
            }
            printReport(run.createReport(name));
        }
        return violations.getTotalCount() == 0 ? 0 : 1;
    }

    private void printReport(Map<String, Object> report) {
        PrintWriter output = command.commandLine().getOut();
        if (json) {
            output.println(new String(Json.encodeValue(report), StandardCharsets.UTF_8));
        } else {
            report.forEach((key, value) -> output.printf("%-32s %s%n", key, value));
        }
    }
}
