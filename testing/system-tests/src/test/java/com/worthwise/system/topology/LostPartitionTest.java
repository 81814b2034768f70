package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ForceRecoveryRequest;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("No command creates an empty partition in place of a lost one")
    void forcedRecoveryLetsTheRangeAcceptARestore() {
        split.cluster.callNode(
                split.leaderName,
                LogMethods.FORCE_RECOVERY,
                ForceRecoveryRequest.newBuilder().setPartitionId(1).build());

        split.writePages(1);
        split.assertPagesReadable();
    }
}
