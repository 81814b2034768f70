package com.worthwise.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import com.worthwise.consensus.message.Entry;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.rows.LogTables;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.check.Violations;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.CheckedTraffic;
import com.worthwise.testkit.scenario.CheckedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Runs checked traffic, every fault, a backup and a restore in a cluster whose upgrade is not finalized. Each message and each log
 * command must have only what the oldest supported cluster version has, or what a node of that version can ignore.
 */
class OldestClusterVersionSimulationTest {
    private static final int VERSION = ClusterVersion.SUPPORTED.oldest();
    private static final String BACKUP_URL = "s3://bucket/prefix";
    private static final List<String> WORKSPACE_IDS = List.of("w0", "w1", "w2", "w3");

    /** An earlier release ignores or refuses these, and this one accepts their absence. No replica applies them. */
    private static final Set<String> OPTIONAL_ADDITIONS = Set.of(
            "HeartbeatRequest.admission_limit",
            "HeartbeatRequest.problems",
            "HeartbeatRequest.was_member",
            "HeartbeatResponse.min_admission_limit",
            "Node.problems",
            "PartitionReplicaStatus.fenced_workspace_keys",
            "StoreReplicaStatus.feed_lag_millis",
            "VectorCapacity.preferred_index_bytes",
            "rpc report_backup_peer");

    /** The record omits the procedures of the transport, which have one ID for each service. */
    private static final Set<String> TRANSPORT_METHOD_NAMES = Set.of("probe_link", "relay");

    private final Map<String, Set<String>> factsBySubject;
    private final Set<String> additions = new TreeSet<>();
    private long commandCount;

    OldestClusterVersionSimulationTest() throws IOException {
        factsBySubject = ClusterVersionTest.parseLines(
                Files.readAllLines(ClusterVersionTest.DIRECTORY.resolve(ClusterVersionTest.formatFileName(VERSION))));
    }

    @Test
    void sendsNothingThatTheEarlierReleaseWouldMisread() {
        Simulation simulation = new Simulation(1);
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            recordMessage(message);
            deliver.accept(SimulatedCluster.reportOldestVersion(message.payload()));
        });
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                "all=3,log=1,text=1,metadata=1,vector=1,gateway=1",
                Map.of("backup.url", BACKUP_URL, "repair.delay", "4s"),
                0,
                new SimulatedObjectStore());
        ClusterOperator operator = cluster.getOperator();
        SplittableRandom random = new SplittableRandom(1);
        Violations violations = new Violations();
        CheckedLoad load = new CheckedLoad(
                cluster, violations, random.split(), WORKSPACE_IDS, new CheckedTraffic.Shape(40, 10, 3, 0), 600);
        load.getWorkspaces().forEach(workspace -> load.addPages(workspace, 20));

        load.startTraffic();
        cluster.injectEveryFault(random.split(), WORKSPACE_IDS, Duration.ofSeconds(8), Duration.ofSeconds(90));
        operator.waitUntilStable();
        load.stopTraffic();
        load.auditWorkspaces();
        load.verifyStores(ClusterOperator.RECOVERY_TIMEOUT);
        runOperation(operator, "backup/flushes", Map.of());
        runOperation(
                operator,
                "restores",
                new TreeMap<>(Map.of("from", BACKUP_URL, "workspace_id", "w0", "overwrite", true)));
        runOperation(operator, "compactions", Map.of());

        assertThat(violations.getExamples()).isEmpty();
        assertThat(operator.waitUntilHealthy().clusterVersion()).isEqualTo(VERSION);
        assertThat(commandCount).isPositive();
        assertThat(additions)
                .as(
                        "sent at cluster version %d. Send it only where ClusterVersion.isActive, or list it as optional",
                        VERSION)
                .isSubsetOf(OPTIONAL_ADDITIONS);
    }

    private static void runOperation(ClusterOperator operator, String collection, Map<String, ?> body) {
        assertThat(operator.waitForOperation(
                        operator.startOperation(collection, body), ClusterOperator.RECOVERY_TIMEOUT))
                .matches(operation -> operation.isSucceeded());
    }

    private void recordMessage(SimulatedNetwork.Message message) {
        if (factsBySubject.containsKey("rpc " + message.method().id())) {
            recordFields((Message) message.payload(), false);
        } else if (!TRANSPORT_METHOD_NAMES.contains(message.method().name())) {
            additions.add("rpc " + message.method().name());
        }
    }

    /** {@code inPartition} is true below a message whose {@code group_id} is not that of the controller. */
    private void recordFields(Message message, boolean inPartition) {
        String subject = "message " + message.getDescriptorForType().getFullName();
        var groupField = message.getDescriptorForType().findFieldByName("group_id");
        boolean hasPartition = inPartition
                || (groupField != null && !message.getField(groupField).equals(0L));
        if (hasPartition && message instanceof Entry entry && entry.hasCommand()) {
            commandCount++;
            recordFields(LogTables.parseMessage(LogCommand.parser(), entry.getCommand()), false);
        }
        message.getAllFields().forEach((field, value) -> {
            // The record omits the entries of maps, and the messages of libraries.
            if (factsBySubject.containsKey(subject) && !hasNumber(subject, field.getNumber())) {
                additions.add(message.getDescriptorForType().getName() + "." + field.getName());
                return;
            }
            for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
                if (element instanceof Message nested) {
                    recordFields(nested, hasPartition);
                } else if (element instanceof EnumValueDescriptor constant
                        && !hasNumber("enum " + constant.getType().getFullName(), constant.getNumber())) {
                    additions.add(constant.getFullName());
                }
            }
        });
    }

    private boolean hasNumber(String subject, int number) {
        String prefix = number + "=";
        return factsBySubject.getOrDefault(subject, Set.of()).stream().anyMatch(fact -> fact.startsWith(prefix));
    }
}
