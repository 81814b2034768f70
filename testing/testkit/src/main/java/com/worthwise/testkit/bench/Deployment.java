package com.worthwise.testkit.bench;

import com.worthwise.launcher.LocalCluster;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.testkit.workload.CorpusShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The conditions under which a cluster is measured. A temporary cluster gets them, and every run checks them.
 *
 * @param zoneCount 0 if each node is a failure domain of its own
 * @param erasureMbPerSecond the mean rate at which erasure passes rewrite the data of each node; 0 for the default deadline
 */
public record Deployment(int zoneCount, boolean tls, double erasureMbPerSecond, boolean backup) {
    static final Deployment PLAIN = new Deployment(0, false, 0, false);

    /** A run contains a whole number of passes, so one that lasts almost two intervals can have half of the mean rate. */
    private static final double MIN_ERASURE_SHARE = 0.5;

    private static final long MIN_ERASURE_INTERVAL_SECONDS = 5;

    public Deployment {
        CorpusShape.requireRange("--zones", zoneCount, 0, 1000);
        CorpusShape.requireRange("--erasure-rate", erasureMbPerSecond, 0, 10_000);
    }

    /** Returns the time in which a pass must rewrite the estimated data of one of {@code nodeCount} nodes, or 0 without a rate. */
    long computeErasureIntervalSeconds(BenchmarkSetup setup, int nodeCount) {
        return erasureMbPerSecond == 0
                ? 0
                : Math.max(
                        MIN_ERASURE_INTERVAL_SECONDS,
                        Math.round(setup.estimateDiskBytes() / nodeCount / 1e6 / erasureMbPerSecond));
    }

    /** Returns the settings that need no file. Erasure runs by the nodes' own timers, as it does at the full size. */
    Map<String, String> computeSettings(BenchmarkSetup setup, int nodeCount) {
        long intervalSeconds = computeErasureIntervalSeconds(setup, nodeCount);
        // This inverts the timer of NodeEraser.
        long reserveSeconds = Math.max(
                intervalSeconds / 3,
                Math.min(intervalSeconds, Duration.ofHours(1).toSeconds()));
        return intervalSeconds == 0
                ? Map.of()
                : Map.of(ClusterSettings.ERASURE_MAX_DELAY.key(), (intervalSeconds + reserveSeconds) + "s");
    }

    /** Adds the settings that name files in the directory of {@code cluster}. */
    void configureCluster(LocalCluster cluster) {
        if (tls) {
            cluster.enableTls();
        }
        if (backup) {
            cluster.updateSettings(Map.of(
                    "backup.url",
                    cluster.getDirectory().resolve("backup").toUri().toString()));
        }
    }

    /** Returns a rule for each condition, so that a cluster which lacks one cannot pass. */
    List<Rule> evaluateRules(RunMeasurements.ServerUsage server) {
        List<Rule> rules = new ArrayList<>();
        ResourceUsage.Topology topology = server.measured().topology();
        if (zoneCount > 0) {
            rules.add(Rule.requireEqual("zone_count", topology.zoneCount(), zoneCount));
        }
        if (tls) {
            rules.add(Rule.requireEqual("tls", topology.tls() ? 1 : 0, 1));
        }
        if (erasureMbPerSecond > 0) {
            rules.add(Rule.requireAtLeast(
                    "erasure_mb_per_second",
                    server.measured().getCount(IoCounter.ERASED_BYTES)
                            / 1e3
                            / topology.reachableNodeCount()
                            / server.measuredSeconds(),
                    MIN_ERASURE_SHARE * erasureMbPerSecond,
                    erasureMbPerSecond));
        }
        if (backup) {
            rules.add(Rule.requireAtLeast("backup_kb", server.measured().getCount(IoCounter.BACKUP_BYTES), 1, 1));
        }
        return rules;
    }
}
