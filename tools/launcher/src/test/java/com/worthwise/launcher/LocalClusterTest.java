package com.worthwise.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can be checked without the node's classes. The system tests run real clusters. */
final class LocalClusterTest {
    private static final ClusterSpec SPEC = ClusterSpec.parseNodes("all=1");

    @TempDir
    Path directory;

    @Test
    void smallestNodeSizesItsThreadPoolsForFourCores() {
        assertThat(new NodeResources(64L << 30, 32, 3, 3).computeJavaOptions(512L << 20, false))
                .filteredOn(option -> option.startsWith("-XX:ActiveProcessorCount="))
                .endsWith("-XX:ActiveProcessorCount=4");
    }

    @Test
    void assignsNamesAndPortsAroundTheEmbedder() {
        ClusterLayout layout =
                ClusterLayout.createLayout(ClusterSpec.parseNodes("log=5,text+metadata=60,vector=60,gateway=2"), 7400);
        assertThat(layout.findPort("gateway-1")).isEqualTo(7400);
        assertThat(layout.listSeedAddresses()).containsExactly("127.0.0.1:7402", "127.0.0.1:7403", "127.0.0.1:7404");
        assertThat(layout.listProcessNames())
                .contains("text-metadata-60")
                .map(layout::findPort)
                .hasSize(128)
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsSeedsAndNeverReusesRemovedNode() {
        ClusterLayout layout = ClusterLayout.createLayout(SPEC, 7400)
                .addNode(List.of("log"))
                .updateNode("log-1", ClusterLayout.Node::markRemoved)
                .addNode(List.of("log"));
        assertThat(layout.listSeedAddresses()).containsExactly("127.0.0.1:7400");
        assertThat(layout.findPort("log-2")).isEqualTo(7402);
    }

    @Test
    void rejectsInvalidNodeCounts() {
        assertThatThrownBy(() -> ClusterSpec.parseNodes("log=3")).hasMessageContaining("no node with the role text");
        assertThatThrownBy(() -> ClusterSpec.parseNodes("logs=3")).hasMessageContaining("unknown role \"logs\"");
        assertThatThrownBy(() -> ClusterSpec.parseNodes("all")).hasMessageContaining("expected ROLE=COUNT");
    }

    @Test
    void dividesMemoryAmongNodes() {
        NodeResources resources = new NodeResources(100_000L << 20, 32, 20, 5);
        assertThat(resources.computeMemoryBytes(false)).isEqualTo(3000L << 20);
        assertThat(resources.computeMemoryBytes(true)).isEqualTo(6000L << 20);
        assertThat(resources.computeJavaOptions(1700L << 20, false))
                .contains(
                        "-XX:MaxRAMPercentage=0.5120",
                        "-XX:ActiveProcessorCount=6",
                        "--add-modules=jdk.incubator.vector");
    }

    @Test
    void reservesDistinctPortRanges() {
        try (PortRange first = PortRange.reserveFreeRange();
                PortRange second = PortRange.reserveFreeRange()) {
            assertThat(Math.abs(first.getBasePort() - second.getBasePort())).isGreaterThanOrEqualTo(PortRange.SIZE);
            assertThat(PortRange.isPortFree(first.getBasePort() + PortRange.SIZE - 1))
                    .isFalse();
        }
    }

    @Test
    void reportsPortInUseAndSavesNothing() throws IOException {
        try (PortRange ports = PortRange.reserveFreeRange();
                ServerSocket occupant =
                        new ServerSocket(ports.getBasePort(), 1, InetAddress.getByName(PortRange.HOST))) {
            assertThatThrownBy(() -> LocalCluster.createCluster(directory, ports.getBasePort(), SPEC))
                    .hasMessageContaining("port " + occupant.getLocalPort() + " for node-1 is in use");
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void showsLogOfNodeThatExited() {
        try (TemporaryCluster temporary =
                TemporaryCluster.createCluster(directory, SPEC.withJavaOptions(List.of("-XX:+NoSuchOption")))) {
            assertThatThrownBy(() -> temporary.getCluster().startNode("node-1"))
                    .hasMessageContainingAll("node-1 exited", "NoSuchOption");
        }
    }

    @Test
    void doesNotSignalUnrelatedProcessWithSavedPid() throws IOException {
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try (TemporaryCluster temporary = TemporaryCluster.createCluster(directory, SPEC)) {
            LocalCluster cluster = temporary.getCluster();
            ClusterLayout layout =
                    StateFiles.readJson(cluster.getDirectory(), ClusterLayout.FILE_NAME, ClusterLayout.class);
            StateFiles.writeJson(
                    cluster.getDirectory().resolve(ClusterLayout.FILE_NAME),
                    layout.updateNode("node-1", node -> node.withPid(unrelated.pid())));
            assertThat(cluster.isRunning("node-1")).isFalse();
            cluster.stopCluster();
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroy();
        }
    }
}
