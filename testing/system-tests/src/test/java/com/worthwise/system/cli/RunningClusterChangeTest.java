package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the directory and of the settings of a local cluster whose processes run. */
@Timeout(600)
final class RunningClusterChangeTest {
    private static final ClusterSpec SPEC = ClusterSpec.parseNodes("all=1")
            .withSetting("log.initial_partition_count", "1")
            .withSetting("node.memory", "1GiB");

    @Test
    void stopsTheProcessesOfARenamedDirectoryButNotOfACopy(@TempDir Path parent) throws IOException {
        Path original = parent.resolve("original");
        try (TemporaryCluster temporary = TemporaryCluster.createCluster(original, SPEC)) {
            LocalCluster cluster = temporary.getCluster();
            cluster.startNode(LocalCluster.EMBEDDER_NAME);
            ProcessHandle process =
                    cluster.findProcess(LocalCluster.EMBEDDER_NAME).orElseThrow();
            Path copy = Files.createDirectory(parent.resolve("copy"));
            Files.copy(cluster.getDirectory().resolve("launcher.json"), copy.resolve("launcher.json"));
            LocalCluster.openCluster(copy).stopCluster();
            assertThat(process.isAlive()).isTrue();

            LocalCluster renamed =
                    LocalCluster.openCluster(Files.move(cluster.getDirectory(), parent.resolve("renamed")));
            try {
                assertThat(renamed.isRunning(LocalCluster.EMBEDDER_NAME)).isTrue();
                assertThatThrownBy(renamed::startCluster).hasMessageContainingAll("embedder", "cluster stop");
                renamed.stopCluster();
            } finally {
                Files.move(renamed.getDirectory(), cluster.getDirectory());
            }

            assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    @Test
    void newAdministratorKeyVersionAppliesToRunningGateways() {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(SPEC);
                WorthwiseClient previousClient = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();

            cluster.updateSettings(Map.of("security.administrator_key_version", "2"));
            cluster.startCluster();

            CommandResult.runOnCluster(cluster, "status").requireOutput();
            assertThatThrownBy(() -> previousClient.getAdmin().listKeys())
                    .isInstanceOfSatisfying(
                            WorthwiseException.class,
                            failure -> assertThat(failure.getStatus()).isEqualTo(401));
        }
    }
}
