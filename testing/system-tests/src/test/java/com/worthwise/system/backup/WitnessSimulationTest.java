package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The bucket tells nodes what no reachable peer can. No node of these clusters has a history file. */
@Execution(ExecutionMode.CONCURRENT)
class WitnessSimulationTest {
    private static final String DOCUMENT_PATH = "/v1/workspaces/notes/documents/page";

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    @Test
    void onlySeedWaitsWithADiskFromBeforeTheGrowth() {
        BackupCluster source = startSource(1, "all=1");
        SimulatedCluster cluster = source.cluster;
        cluster.saveDisk("node-1");
        List<String> addedNames = List.of(cluster.addNode("all"), cluster.addNode("all"));
        cluster.waitFor(Duration.ofSeconds(90));
        source.putDocument("notes", "later", Map.of("text", "after the growth"));
        source.listAllNodes().forEach(cluster::killNode);
        cluster.restoreDisk("node-1");

        cluster.startNode("node-1");
        cluster.waitFor(Duration.ofSeconds(30));

        assertThat(sendWrite(source, "node-1")).isNotEqualTo(200);
        addedNames.forEach(cluster::startNode);
        assertThat(source.listRecords("notes")).hasSize(2);
    }

    @Test
    void cutOffSideHasStoppedBeforeARecoveredSideServes() {
        BackupCluster source = startSource(1, "all=3");
        List<String> lostNames = List.of("node-2", "node-3");
        for (String name : lostNames) {
            source.cluster.blockLink("node-1", name);
            source.cluster.blockLink(name, "node-1");
        }
        source.cluster.waitFor(Duration.ofSeconds(10));
        assertThat(sendWrite(source, "node-2")).isEqualTo(200);

        source.cluster.declareLost("node-1", lostNames);

        for (int count = 0; sendWrite(source, "node-1") != 200; count++) {
            assertThat(count).isLessThan(100);
            source.cluster.waitFor(Duration.ofMillis(200));
        }
        assertThat(lostNames).allMatch(name -> sendWrite(source, name) == 503);
    }

    @Test
    void upgradedClustersNeitherShareABackupNorStopForEachOthersTakeOver() {
        BackupCluster owner = startUpgraded(1);
        owner.flushBackup();
        BackupCluster other = startUpgraded(2);
        Map<String, ByteString> objects = Map.copyOf(bucket.getObjects());
        assertThat(other.requireOutcome("failed", "backup/flushes", Map.of())).contains("another cluster");
        assertThat(bucket.getObjects()).isEqualTo(objects);

        BackupCluster target = new BackupCluster(3, "all=1", bucket, "backup.url", URL);
        target.runAlongside(owner);
        target.runAlongside(other);
        target.restoreBackup(RestoreRequest.ofCluster(URL, null, true));
        target.cluster.waitFor(Duration.ofSeconds(15));

        assertThat(sendWrite(owner, "node-1")).isEqualTo(503);
        assertThat(sendWrite(other, "node-1")).isEqualTo(200);
    }

    @Test
    void damagedRecordIsReplaced() {
        BackupCluster source = startSource(1, "all=1");
        source.cluster.waitFor(Duration.ofSeconds(5));
        Map<String, ByteString> records = bucket.getObjects().tailMap("witness/");
        assertThat(records).hasSize(1);
        records.replaceAll((_, object) -> object.substring(1));

        source.cluster.waitFor(Duration.ofSeconds(70));

        assertThat(records).hasSize(2);
        assertThat(sendWrite(source, "node-1")).isEqualTo(200);
    }

    private BackupCluster startSource(long seed, String topology) {
        BackupCluster source = new BackupCluster(seed, topology, bucket, "backup.url", URL);
        source.putDocument("notes", "page", Map.of("text", "first"));
        source.flushBackup();
        return source;
    }

    /** Restarts a cluster without its timeline files, as an upgrade does, and with a backup. */
    private BackupCluster startUpgraded(long seed) {
        BackupCluster upgraded = new BackupCluster(seed, "all=1", bucket);
        upgraded.putDocument("notes", "page", Map.of("text", "first"));
        upgraded.cluster.killNode("node-1");
        SimulatedNode node =
                upgraded.cluster.getSimulation().startNode(SimulatedCluster.getAddress("node-1"), Settings.DEFAULTS);
        List.of("timeline", "timeline.spare").forEach(node.getDisk()::deletePath);
        node.kill();
        upgraded.changeBackupUrl(URL);
        upgraded.cluster.startNode("node-1");
        upgraded.operator.waitUntilHealthy();
        return upgraded;
    }

    private static int sendWrite(BackupCluster target, String gatewayName) {
        ApiConnection connection = target.cluster.connectTo(List.of(gatewayName));
        return target.cluster
                .runOnLoop(
                        connection.getLoop(), () -> connection.sendRequest("PUT", DOCUMENT_PATH, Map.of("text", "x")))
                .status();
    }
}
