package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes of a cluster that has grown from one node. */
@Timeout(900)
final class SeedReplacementTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String SEED_NAME = "node-1";

    @Test
    void onlySeedOnAReplacedMachineWaitsForTheOtherLogNodes(@TempDir Path directory) throws IOException {
        Path secretFile = Files.writeString(directory.resolve("secret"), "a secret that the operator has written");
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting("log.initial_partition_count", "1")
                .withSetting("security.secret_file", secretFile.toString())
                .withSetting("node.memory", "1GiB");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            client.writeDocument(WriteOperation.put("w", "page", DocumentWrite.ofText("acknowledged text")));
            List<String> addedNames = List.of(cluster.addNode(List.of("log")), cluster.addNode(List.of("log")));
            for (String name : addedNames) {
                for (String group : List.of("controller group", "partition 1")) {
                    waitForLog(cluster, SEED_NAME, 0, group + ": promote learner at " + cluster.getListenAddress(name));
                }
            }
            addedNames.forEach(cluster::killNode);
            cluster.killNode(SEED_NAME);
            int logOffset = contentOf(cluster.getLogFile(SEED_NAME).toFile()).length();

            assertThat(directory).isDirectoryContaining("glob:**/secret.grown-*");
            cluster.deleteNodeData(SEED_NAME);
            // A replaced machine has a copy of the secret, and no history file beside it.
            Path restoredFile = Files.copy(
                    secretFile,
                    Files.createDirectory(directory.resolve("restored")).resolve("secret"));
            cluster.updateSettings(Map.of("security.secret_file", restoredFile.toString()));
            cluster.startNode(SEED_NAME);

            assertThat(waitForLog(cluster, SEED_NAME, logOffset, "not starting the controller|became leader"))
                    .doesNotContain("became leader");
            addedNames.forEach(cluster::startNode);
            assertThat(cluster.waitUntilHealthy(TIMEOUT)).isTrue();
            assertThat(CommandResult.runOnCluster(cluster, "verify").requireOutput())
                    .containsPattern("1 documents?: 0 missing, 0 orphaned, 0 mismatched");
        }
    }

    /** Returns the log of node {@code name} from {@code offset}, once that matches {@code regex}. */
    private static String waitForLog(LocalCluster cluster, String name, int offset, String regex) {
        Supplier<String> readLog =
                () -> contentOf(cluster.getLogFile(name).toFile()).substring(offset);
        Polling.waitUntil(
                TIMEOUT, () -> Pattern.compile(regex).matcher(readLog.get()).find());
        String log = readLog.get();
        assertThat(log).containsPattern(regex);
        return log;
    }
}
