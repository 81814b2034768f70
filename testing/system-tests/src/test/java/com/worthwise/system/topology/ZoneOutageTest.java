package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.history.CheckedTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nine simulated nodes in three zones, of which one is cut off under checked traffic. */
class ZoneOutageTest {
    private final LoadedCluster loaded = new LoadedCluster(
            1,
            "all=9",
            Map.of("repair.delay", "30s", "log.initial_partition_count", "3"),
            new CheckedTraffic.Shape(2, 1, 1, 0),
            3);
    private final SimulatedCluster cluster = loaded.cluster;

    @Test
    void copiesNothingForAZoneThatReturnsNodeByNodeAfterFiveMinutes() {
        cluster.waitFor(Duration.ofSeconds(45));
        loaded.waitUntilSettled();
        waitForRedundantZones("zone-0", "zone-1", "zone-2");
        List<Object> copyRequests = new ArrayList<>();
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if ((message.payload() instanceof ChangePartitionRequest change && change.hasPrepareTransition())
                    || (message.payload() instanceof ChangeMembershipRequest request
                            && request.getAction() == ChangeMembershipRequest.Action.ADD_LEARNER)) {
                copyRequests.add(message.payload());
            }
            deliver.accept(message.payload());
        });
        loaded.load.startTraffic();
        List<String> isolatedNames = new ArrayList<>(cluster.listNodes("log"));
        isolatedNames.removeIf(name -> !cluster.getFailureDomain(name).equals("zone-0"));

        isolateNodes(isolatedNames);
        cluster.waitFor(Duration.ofMinutes(5));
        assertThat(copyRequests).isEmpty();
        waitForRedundantZones("zone-0");
        while (!isolatedNames.isEmpty()) {
            isolatedNames.removeLast();
            isolateNodes(isolatedNames);
            cluster.waitFor(Duration.ofSeconds(45));
        }

        waitForRedundantZones("zone-0", "zone-1", "zone-2");
        cluster.waitFor(Duration.ofSeconds(45));
        assertThat(copyRequests).isEmpty();
        loaded.checkPromises();
    }

    private void isolateNodes(List<String> names) {
        cluster.healPartitions();
        cluster.separateNodes(names, cluster.listNodes("log"));
    }

    private void waitForRedundantZones(String... zones) {
        loaded.waitForStatus(
                "survives_loss for exactly " + List.of(zones),
                status -> status.failureDomains().stream()
                        .filter(ClusterStatus.FailureDomain::survivesLoss)
                        .map(ClusterStatus.FailureDomain::name)
                        .toList()
                        .equals(List.of(zones)));
    }
}
