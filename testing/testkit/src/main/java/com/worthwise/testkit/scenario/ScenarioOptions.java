package com.worthwise.testkit.scenario;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape a scenario's load. */
final class ScenarioOptions {
    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "1 is the full size. The default fits one machine and a few minutes.")
    @Nullable
    Double scale;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description =
                    "Duration of the faults of random-faults, of the mixed traffic of large-search, of the traffic before the change in reembed, or of all measurements of many-workspaces, such as 30m. Default: 2m.")
    Duration duration = Duration.ofMinutes(2);

    @Option(
            names = "--write-rate",
            paramLabel = "N",
            description = "Checked writes per second, instead of the scenario's rate.")
    @Nullable
    Double writesPerSecond;

    @Option(
            names = "--paragraph-bytes",
            paramLabel = "N",
            description = "Size of a paragraph, which is about one chunk. Default: 800.")
    int paragraphBytes = 800;

    @Option(
            names = "--bulk-chunks",
            paramLabel = "N",
            description =
                    "For pause-and-replay: first import a workspace of N chunks, which then takes edits and searches too. Default: 0.")
    int bulkChunkCount;

    @Option(
            names = "--workspace",
            paramLabel = "ID",
            description =
                    "For large-search: the workspace that hot-split loaded with the same scale and paragraph size, instead of a new one.")
    @Nullable
    String workspaceId;

    @Option(names = "--seed", description = "Seed of the traffic and the faults. Default: 1.")
    long seed = 1;

    @Option(
            names = "--no-latency-limits",
            description = "Report latencies without failing on them, for a slow or busy machine.")
    boolean latencyLimitsIgnored;

    @Option(
            names = "--external-faults",
            description =
                    "Something else fails machines during the run, so writes may fail and lost vectors may be embedded again.")
    boolean externalFaults;

    @Option(
            names = "--kill-during-split",
            description =
                    "For hot-split: kill a vector node of the workspace during the second round of splits, and restart it after 5 s.")
    boolean killDuringSplit;

    @Option(
            names = "--save-logs",
            paramLabel = "DIR",
            description = "Copy the logs of the nodes to DIR/logs at the end.")
    @Nullable
    Path logDirectory;
}
