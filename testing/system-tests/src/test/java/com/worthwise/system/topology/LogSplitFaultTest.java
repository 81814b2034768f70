package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.RaftBatch;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults around a log split that one follower misses, and that the other may not apply at once. */
@Execution(ExecutionMode.CONCURRENT)
class LogSplitFaultTest {
    private static final String SPLIT_WORKSPACE_ID =
            SplitCluster.listWorkspacesInKeyOrder().get(6);

    private SplitCluster split;
    private SimulatedCluster cluster;
    private String leaderName;
    private String followerName;
    private String laggingName;

    @Test
    void parentFillsAChildThatWasCreatedEmpty() {
        startCluster(5, Map.of());
        cluster.killNode(laggingName);
        split.writePages(1);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.killNode(leaderName);
        cluster.emptyDisk(leaderName);
        split.followerNames.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(20));
        assertThat(split.followerNames).allMatch(split::hasChild);

        cluster.startNode(leaderName);

        split.assertPagesReadable();
        split.operator.waitUntilHealthy();
        assertThat(split.listPaths(followerName)).noneMatch(path -> path.startsWith("raft/split/"));
    }

    @Test
    void stateCopyDoesNotPassASplitWhoseChildIsOnOneDisk() {
        startCluster(3, Map.of());
        leaveChildOnLeader();
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(8));

        replaceLeaderDisk();

        split.assertPagesReadable();
    }

    @Test
    void repairDoesNotDeleteAParentWhoseChildIsOnOneDisk() {
        startCluster(5, Map.of("repair.delay", "40s"));
        leaveChildOnLeader();
        cluster.waitFor(Duration.ofSeconds(60));
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(8));

        replaceLeaderDisk();

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterAPauseDuringTheSplitAndACrashOfTheLeader() {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.splitPartition(SPLIT_WORKSPACE_ID);
        split.writePages(1);

        cluster.killNode(leaderName);
        cluster.resumeNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterAPauseDuringTheSplitAndACrashOfTheFollowerInIt() {
        startCluster(3, Map.of());
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        cluster.waitFor(Duration.ofSeconds(5));

        cluster.resumeNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childServesAfterACleanStopDuringTheSplitAndACrashOfTheLeader() {
        startCluster(5, Map.of());
        cluster.stopNodes(List.of(laggingName));
        split.splitPartition(SPLIT_WORKSPACE_ID);
        split.writePages(4);

        cluster.killNode(leaderName);
        cluster.waitFor(Duration.ofSeconds(2));
        cluster.startNode(laggingName);

        split.assertPagesReadable();
    }

    @Test
    void childInheritsTheFenceOfALostNode() {
        startCluster(5, Map.of());
        cluster.killNode(laggingName);
        cluster.waitFor(Duration.ofSeconds(8));
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);

        cluster.startNode(followerName);

        split.assertPagesReadable();
    }

    @Test
    void emptyChildOfAnOldDiskWaitsForEveryVoter() {
        startCluster(5, Map.of());
        cluster.saveDisk(followerName);
        split.splitPartition(SPLIT_WORKSPACE_ID);
        // The lagging node keeps its parent current, and misses the writes of the children.
        dropChildMessages(laggingName);
        split.writePages(4);
        cluster.killNode(followerName);
        cluster.restoreDisk(followerName);
        dropChildMessages(leaderName);
        cluster.startNode(followerName);
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(split.hasChild(followerName)).isTrue();

        cluster.getSimulation().getNetwork().removeInterceptor();

        split.assertPagesReadable();
    }

    private void startCluster(int logNodeCount, Map<String, String> settings) {
        split = new SplitCluster(logNodeCount, settings);
        cluster = split.cluster;
        leaderName = split.leaderName;
        followerName = split.followerNames.get(0);
        laggingName = split.followerNames.get(1);
    }

    /** No copy of the child ends. The parent takes as many writes as it accepts, up to more than its leader retains. */
    private void leaveChildOnLeader() {
        cluster.pauseNode(laggingName);
        split.writePages(4);
        split.killFollowerInSplit(SPLIT_WORKSPACE_ID, followerName);
        split.blockCopiesOfChildren();
        cluster.resumeNode(laggingName);
        cluster.waitFor(Duration.ofSeconds(8));
        String workspaceId = SplitCluster.listWorkspacesInKeyOrder().getFirst();
        String path = SplitCluster.getPagePath(workspaceId) + "-filler";
        int status = 200;
        for (int count = 0; count < 48 && status == 200; count++) {
            status = split.operator
                    .sendRequest("PUT", path, Map.of("text", split.createText()))
                    .status();
        }
        cluster.waitFor(Duration.ofSeconds(2));
    }

    private void replaceLeaderDisk() {
        cluster.killNode(leaderName);
        cluster.emptyDisk(leaderName);
        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.startNode(leaderName);
    }

    private void dropChildMessages(String name) {
        String address = SimulatedCluster.getAddress(name);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            long groupId = switch (message.payload()) {
                case RaftEnvelope envelope -> envelope.getGroupId();
                case ReportRequest request -> request.getGroupId();
                default -> 0;
            };
            if (!message.sender().equals(address) && !message.receiver().equals(address)) {
                deliver.accept(message.payload());
            } else if (message.payload() instanceof RaftBatch batch) {
                deliver.accept(RaftBatch.newBuilder()
                        .addAllEnvelopes(batch.getEnvelopesList().stream()
                                .filter(envelope -> envelope.getGroupId() <= 1)
                                .toList())
                        .build());
            } else if (message.payload() instanceof Keepalive keepalive) {
                deliver.accept(keepalive.toBuilder()
                        .clearGroups()
                        .addAllGroups(keepalive.getGroupsList().stream()
                                .filter(group -> group.getGroupId() <= 1)
                                .toList())
                        .build());
            } else if (groupId <= 1) {
                deliver.accept(message.payload());
            }
        });
    }
}
