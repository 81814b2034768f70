package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Recoveries after which a group still does not serve. */
class IncompleteRecoveryTest {
    @Test
    void controllerWithoutAQuorumIsReportedAsPendingForANodeThatIsNotItsVoter() {
        SplitCluster split = new SplitCluster(3, Map.of());
        String storeName = split.cluster.listNodes("text").getFirst();
        split.cluster.destroyNode(storeName);
        split.followerNames.forEach(split.cluster::destroyNode);
        split.cluster.waitFor(Duration.ofSeconds(3));

        assertThat(declareNodeLost(split, storeName).getPendingGroupIdsList()).containsExactly(0L);

        split.followerNames.forEach(name -> declareNodeLost(split, name));
        assertThat(declareNodeLost(split, storeName).getPendingGroupIdsList()).isEmpty();
    }

    private static RecoverLostNodeResponse declareNodeLost(SplitCluster split, String name) {
        return split.cluster.callNode(
                split.cluster.listNodes("log").getFirst(),
                ControlMethods.RECOVER_LOST_NODE,
                RecoverLostNodeRequest.newBuilder()
                        .setNode(name)
                        .setAcceptDataLoss(true)
                        .build());
    }
}
