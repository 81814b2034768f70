package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.rows.LogTables;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery continues from a replica whose last entries are not known to be committed. */
@Execution(ExecutionMode.CONCURRENT)
class UncommittedEntriesRecoveryTest {
    private static final List<String> WORKSPACE_IDS = SplitCluster.listWorkspacesInKeyOrder();

    private SplitCluster split;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOfADeposedLeaderGetsNoVersionOfALaterLeader(boolean restarted) {
        startCluster(3);
        AtomicBoolean appended = isolateLeaderAt(LogCommand::hasOutcomes);
        split.operator.sendRequest("PUT", SplitCluster.getPagePath("w0"), Map.of("text", "unconfirmed note"));
        assertThat(appended).isTrue();
        cluster.waitFor(Duration.ofSeconds(5));
        long lostVersion = split.writePage("w0");
        cluster.waitFor(Duration.ofSeconds(3));

        split.followerNames.forEach(cluster::destroyNode);
        if (restarted) {
            cluster.killNode(split.leaderName);
        }
        recoverAtFormerLeader();

        split.textsByWorkspace.put("w0", "unconfirmed note");
        split.assertPagesReadable();
        long version = readVersion("w0");
        assertThat(version).isGreaterThan(lostVersion);
        assertThat(searchPage("w0", version).path("text").asText()).isEqualTo("unconfirmed note");
    }

    @Test
    void splitOfADeposedLeaderDoesNotReplaceTheChildOfALaterLeader() {
        startCluster(7);
        String workspaceId = WORKSPACE_IDS.getLast();
        AtomicBoolean appended = isolateLeaderAt(command -> command.getChange().hasSplitPartition());
        String operationId = split.startSplit(workspaceId);
        cluster.getSimulation().runUntil("the leader has logged the split", SplitCluster.TIMEOUT, appended::get);
        cluster.waitFor(Duration.ofMillis(100));
        cluster.killNode(split.leaderName);
        split.waitForSuccess(operationId);
        List<String> spareNames = split.listSpareNames();
        split.replaceMember(workspaceId, split.leaderName, spareNames.get(0));
        cluster.killNode(split.followerNames.getFirst());
        cluster.waitFor(Duration.ofSeconds(10));
        split.replaceMember(workspaceId, split.followerNames.getFirst(), spareNames.get(1));
        String childId = split.getPartition(workspaceId).shardId();
        long version = split.writePage(workspaceId);

        split.followerNames.forEach(cluster::destroyNode);
        recoverAtFormerLeader();
        cluster.waitFor(Duration.ofSeconds(10));

        split.assertPagesReadable();
        assertThat(readVersion(workspaceId)).isEqualTo(version);
        assertThat(split.getPartition(workspaceId).shardId()).isEqualTo(childId);
    }

    /** Every committed entry is on both of two voters, so no other write can have had the version. */
    @Test
    void survivorOfTwoVotersKeepsTheVersionOfItsLastWrite() {
        startCluster(2);
        long version = split.writePage("w0");
        cluster.destroyNode(split.leaderName);
        String survivorName = split.followerNames.getFirst();
        cluster.killNode(survivorName);
        cluster.startNode(survivorName);
        cluster.waitFor(Duration.ofSeconds(3));

        assertThat(split.recoverWithDataLoss(survivorName, split.leaderName).getLossyGroupIdsList())
                .isEmpty();

        split.assertPagesReadable();
        assertThat(readVersion("w0")).isEqualTo(version);
    }

    private void startCluster(int logNodeCount) {
        split = new SplitCluster(logNodeCount, Map.of());
        cluster = split.cluster;
    }

    /** Cuts the partition's leader off when it sends a command that matches {@code filter}. The result is true from then on. */
    private AtomicBoolean isolateLeaderAt(Predicate<LogCommand> filter) {
        AtomicBoolean isolated = new AtomicBoolean();
        String address = SimulatedCluster.getAddress(split.leaderName);
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof RaftEnvelope envelope
                    && envelope.getGroupId() == 1
                    && envelope.getSender().getAddress().equals(address)
                    && envelope.getAppendRequest().getEntriesList().stream()
                            .anyMatch(entry ->
                                    filter.test(LogTables.parseMessage(LogCommand.parser(), entry.getCommand())))) {
                isolated.set(true);
                cluster.getSimulation().getNetwork().isolateMachine(address);
            } else {
                deliver.accept(message.payload());
            }
        });
        return isolated;
    }

    private void recoverAtFormerLeader() {
        cluster.getSimulation().getNetwork().removeInterceptor();
        cluster.healPartitions();
        cluster.startNode(split.leaderName);
        cluster.waitFor(Duration.ofSeconds(3));
        split.followerNames.forEach(name -> split.recoverWithDataLoss(split.leaderName, name));
    }

    private long readVersion(String workspaceId) {
        return split.operator
                .sendRequest("GET", SplitCluster.getPagePath(workspaceId), null)
                .parseTree()
                .path("version")
                .longValue();
    }

    private JsonNode searchPage(String workspaceId, long minVersion) {
        return split.operator.waitForValue(
                "a hit in " + workspaceId,
                SplitCluster.TIMEOUT,
                () -> Optional.ofNullable(split.operator
                        .sendRequest(
                                "POST",
                                "/v1/workspaces/" + workspaceId + "/search",
                                Map.of("query", "note", "min_version", minVersion))
                        .parseTree()
                        .path("hits")
                        .get(0)));
    }
}
