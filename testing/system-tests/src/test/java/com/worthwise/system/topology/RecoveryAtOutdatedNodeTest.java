package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A recovery is sent to a node that was down while another one, the only current survivor, replaced it. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryAtOutdatedNodeTest {
    private SplitCluster split;
    private String outdatedName;
    private String addedName;
    private List<String> lostNames;

    /** The only requests from which the outdated node can learn of the added one. */
    enum Contact {
        HEARTBEAT_OF_ADDED_NODE,
        REPORT_REQUEST_OF_ADDED_NODE,
        DIRECTORY_OF_STORE_NODE
    }

    @BeforeEach
    void replaceOneMemberAndLoseTheOthers() {
        split = new SplitCluster(3, Map.of("repair.delay", "5s"));
        outdatedName = split.followerNames.getFirst();
        lostNames = List.of(split.leaderName, split.followerNames.getLast());
        split.cluster.killNode(outdatedName);
        addedName = split.cluster.addNode("log");
        split.cluster.waitFor(Duration.ofSeconds(30));
        assertThat(split.getPartition("w0").replicas())
                .anyMatch(replica -> replica.node().equals(addedName))
                .noneMatch(replica -> replica.node().equals(outdatedName));
        split.writePages(1);
        lostNames.forEach(split.cluster::destroyNode);
    }

    @ParameterizedTest
    @EnumSource
    void lostNodeRecoveryContinuesFromTheAddedNode(Contact contact) {
        dropOtherContacts(contact);
        split.cluster.startNode(outdatedName);
        split.cluster.waitFor(Duration.ofSeconds(1));

        declareNodesLost();

        split.assertPagesReadable();
    }

    @Test
    void forcedGroupsContinueFromTheAddedNodeRightAfterTheStart() {
        dropOtherContacts(Contact.REPORT_REQUEST_OF_ADDED_NODE);
        split.cluster.startNode(outdatedName);

        for (long groupId : List.of(0L, 1L)) {
            split.cluster.callNode(
                    outdatedName,
                    LogMethods.FORCE_RECOVERY,
                    ForceRecoveryRequest.newBuilder().setPartitionId(groupId).build());
        }
        restoreContacts();

        split.assertPagesReadable();
    }

    private void dropOtherContacts(Contact contact) {
        String outdatedAddress = SimulatedCluster.getAddress(outdatedName);
        String addedAddress = SimulatedCluster.getAddress(addedName);
        split.cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            boolean dropped = false;
            if (message.receiver().equals(outdatedAddress) && message.sender().equals(addedAddress)) {
                dropped = switch (message.payload()) {
                    case HeartbeatRequest _ -> contact != Contact.HEARTBEAT_OF_ADDED_NODE;
                    case ReportRequest _ -> contact != Contact.REPORT_REQUEST_OF_ADDED_NODE;
                    default -> false;
                };
            } else if (message.receiver().equals(outdatedAddress)
                    && !message.sender().equals(outdatedAddress)) {
                dropped = contact != Contact.DIRECTORY_OF_STORE_NODE
                        && !(message.payload() instanceof RecoverLostNodeRequest)
                        && !(message.payload() instanceof ForceRecoveryRequest);
            }
            if (!dropped) {
                deliver.accept(message.payload());
            }
        });
    }

    private void restoreContacts() {
        split.cluster
                .getSimulation()
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(message.payload()));
    }

    private void declareNodesLost() {
        for (String name : lostNames) {
            RecoverLostNodeRequest request = RecoverLostNodeRequest.newBuilder()
                    .setNode(name)
                    .setAcceptDataLoss(true)
                    .build();
            assertThat(split.cluster
                            .callNode(outdatedName, ControlMethods.RECOVER_LOST_NODE, request)
                            .getPendingGroupIdsList())
                    .isEmpty();
        }
        restoreContacts();
    }
}
