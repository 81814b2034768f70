package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Operation;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import com.worthwise.protocol.message.PartitionReplacement;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All three members of a partition lose their disks, while the controller survives. */
class LostPartitionTest {
    private final SplitCluster split = new SplitCluster(5, Map.of());

    LostPartitionTest() {
        Stream.concat(Stream.of(split.leaderName), split.followerNames.stream()).forEach(name -> {
            split.cluster.killNode(name);
            split.cluster.emptyDisk(name);
            split.cluster.startNode(name);
        });
        split.cluster.waitFor(Duration.ofSeconds(15));
    }

    @Test
    void partitionIsUnavailableInsteadOfEmpty() {
        assertThat(split.operator.findStatus("")).isPresent();
        assertThat(split.operator
                        .sendRequest("GET", SplitCluster.getPagePath("w0"), null)
                        .status())
                .isEqualTo(503);
    }

    @Test
    void forcedRecoveryLetsTheRangeAcceptARestore() {
        PartitionReplacement replacement = split.cluster.callNode(
                split.leaderName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());

        assertThat(replacement.getEmpty()).isTrue();
        assertThat(split.getPartition("w0").shardId())
                .isEqualTo(Long.toString(replacement.getNewPartitionId()))
                .isNotEqualTo("1");
        assertThat(split.writePage("w0")).isGreaterThan(SplitCluster.WORKSPACE_IDS.size());
        split.writePages(1);
        split.assertPagesReadable();
        split.operator.waitUntilHealthy();
        Operation.Verification verification = split.operator
                .waitForOperation(split.operator.startOperation("verifications", Map.of()), SplitCluster.TIMEOUT)
                .result();
        assertThat(verification.checkedDocumentCount()).isEqualTo(SplitCluster.WORKSPACE_IDS.size());
        assertThat(verification.countDifferences()).isZero();
        split.waitForSuccess(split.operator.startOperation("compactions", Map.of()));
        split.waitForSuccess(split.operator.startOperation("drains", Map.of("node", split.leaderName)));
        assertThat(split.operator.sendRequest("GET", "/v1/workspaces", null).status())
                .isEqualTo(200);
    }
}
