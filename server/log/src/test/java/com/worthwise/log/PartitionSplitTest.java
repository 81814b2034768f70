package com.worthwise.log;

import static com.worthwise.log.LogCluster.ADDRESSES;
import static com.worthwise.log.LogCluster.SPARE_ADDRESS;
import static com.worthwise.log.Operations.CHILD_ID;
import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.PARTITION_ID;
import static com.worthwise.log.Operations.UPPER_RANGE;
import static com.worthwise.log.Operations.createKey;
import static com.worthwise.log.Operations.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Splits, moves and repairs of a partition on the real Raft host. */
final class PartitionSplitTest {
    private static final ByteString UPPER_KEY = createKey(4, "page");

    private final LogCluster cluster = new LogCluster(1, Settings.DEFAULTS);

    @BeforeEach
    void writeBothHalves() {
        cluster.write(List.of(createPut(createKey(0, "page"), "lower"), createPut(UPPER_KEY, "inherited")));
    }

    static IntStream listDiskOperationCounts() {
        return IntStream.rangeClosed(1, 24);
    }

    @Test
    void everyWriteDuringASplitIsInTheChildOrWasRefusedAsMoved() {
        String leader = cluster.waitForLeader(PARTITION_ID);
        List<CompletableFuture<List<WriteResult>>> writes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            if (index == 50) {
                cluster.startCall(
                        leader,
                        LogMethods.CHANGE_PARTITION,
                        Operations.createSplit(1, Operations.SPLIT_KEY, ADDRESSES));
            }
            writes.add(cluster.startWrite(PARTITION_ID, List.of(createPut(createKey(5, "page-" + index), "text"))));
            cluster.simulation.runFor(Duration.ofNanos(300_000));
        }
        List<WriteResult> results = writes.stream()
                .map(write -> cluster.simulation.waitForResult(write).getFirst())
                .toList();

        assertThat(results).extracting(WriteResult::getOutcome).containsOnly(Outcome.APPLIED, Outcome.MOVED);
        for (int index = 0; index < results.size(); index++) {
            assertThat(cluster.checkVersion(CHILD_ID, createKey(5, "page-" + index))
                            .getVersions(0))
                    .isEqualTo(results.get(index).getVersion());
        }
    }

    @Test
    void splitCompletesWhileOneMemberIsDownAndThatMemberCatchesUp() {
        String follower = cluster.listFollowers(PARTITION_ID).getFirst();
        cluster.crashNode(follower);
        cluster.split();
        cluster.write(CHILD_ID, createPut(createKey(4, "new"), "new"));

        cluster.startNode(follower);

        assertHoldsBothPartitions(follower, "inherited", "new");
    }

    @ParameterizedTest
    @MethodSource("listDiskOperationCounts")
    void leaderCrashAtAnyDiskOperationOfASplitLosesNothing(int operationCount) {
        String leader = cluster.waitForLeader(PARTITION_ID);
        cluster.getNode(leader).crashAtDiskOperation(operationCount);
        cluster.startCall(
                leader, LogMethods.CHANGE_PARTITION, Operations.createSplit(1, Operations.SPLIT_KEY, ADDRESSES));
        cluster.waitUntil("the leader crashes", () -> cluster.getNode(leader) == null);
        cluster.startNode(leader);
        cluster.simulation.runFor(Duration.ofSeconds(3));
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(PARTITION_ID)
                .setLinearizable(true)
                .build();
        if (cluster.callLeader(PARTITION_ID, LogMethods.GET_PARTITION, request)
                        .getPartition()
                        .getEpoch()
                == 1) {
            cluster.split();
        }

        cluster.write(CHILD_ID, createPut(createKey(4, "new"), "new"));

        ADDRESSES.forEach(address -> assertHoldsBothPartitions(address, "inherited", "new"));
    }

    @Test
    void oldDiskThatReplaysTheSplitDoesNotVoteWithAnEmptyChild() {
        List<String> followers = cluster.listFollowers(PARTITION_ID);
        String leader = cluster.waitForLeader(PARTITION_ID);
        String restored = followers.get(0);
        String uninformed = followers.get(1);
        // The last state of the disk before the child exists has the split record in its log.
        SimulatedDisk disk = cluster.simulation.getDisk(restored);
        AtomicReference<SimulatedDisk> oldDisk = new AtomicReference<>();
        cluster.startCall(
                leader, LogMethods.CHANGE_PARTITION, Operations.createSplit(1, Operations.SPLIT_KEY, ADDRESSES));
        cluster.waitUntil("the child exists", () -> {
            if (!hasChild(disk)) {
                oldDisk.set(disk.createCopy());
            }
            return hasChild(disk);
        });
        cluster.simulation.runFor(Duration.ofMillis(5));
        cluster.simulation.getNetwork().isolateMachine(uninformed);
        cluster.checkVersion(CHILD_ID, UPPER_KEY);
        long version =
                cluster.write(CHILD_ID, createPut(UPPER_KEY, "acknowledged")).getVersion();

        // Only one node now has the write. The other two must not form a majority without it.
        cluster.crashNode(restored);
        cluster.simulation.replaceDisk(restored, oldDisk.get());
        cluster.simulation.getNetwork().healPartitions();
        cluster.simulation.getNetwork().blockLink(leader, uninformed);
        cluster.startNode(restored);
        cluster.waitUntil("the split is replayed", () -> hasChild(oldDisk.get()));
        cluster.simulation.getNetwork().isolateMachine(leader);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        cluster.simulation.getNetwork().healPartitions();

        assertThat(cluster.checkVersion(CHILD_ID, UPPER_KEY).getVersionsList()).containsExactly(version);
        assertHoldsBothPartitions(restored, "acknowledged");
    }

    @Test
    void emptiedDiskIsRebuiltFromTheAssignments() {
        cluster.split();
        cluster.write(CHILD_ID, createPut(createKey(4, "new"), "new"));
        String address = cluster.waitForLeader(CHILD_ID);

        cluster.crashNode(address);
        cluster.simulation.replaceDisk(address, new SimulatedDisk());
        cluster.startNode(address);

        assertHoldsBothPartitions(address, "inherited", "new");
    }

    @Test
    void learnerOfAChildGetsTheInheritedDocumentsAndReplacesAMember() {
        cluster.split();
        cluster.write(CHILD_ID, createPut(createKey(4, "new"), "new"));
        cluster.startNode(SPARE_ADDRESS);
        CreatePartitionReplicaRequest request = CreatePartitionReplicaRequest.newBuilder()
                .setPartitionId(CHILD_ID)
                .addAllMemberAddresses(ADDRESSES)
                .build();
        Replica learner = cluster.callNode(SPARE_ADDRESS, LogMethods.CREATE_PARTITION_REPLICA, request)
                .getReplica();
        String leader = cluster.waitForLeader(CHILD_ID);
        cluster.changeMembership(CHILD_ID, Action.ADD_LEARNER, learner);
        cluster.waitUntil(
                "the learner catches up",
                () -> cluster.findStatus(leader, CHILD_ID).stream()
                        .flatMap(status -> status.getMembersList().stream())
                        .filter(PartitionReplicaStatus.Member::getCaughtUp)
                        .anyMatch(member -> member.getReplica().equals(learner)));
        cluster.changeMembership(CHILD_ID, Action.PROMOTE_LEARNER, learner);
        cluster.changeMembership(CHILD_ID, Action.TRANSFER_LEADERSHIP, learner);
        assertThat(cluster.waitForLeader(CHILD_ID)).isEqualTo(SPARE_ADDRESS);
        assertThat(scanTexts(SPARE_ADDRESS, CHILD_ID, UPPER_RANGE)).containsExactlyInAnyOrder("inherited", "new");

        Replica removed = Operations.createMembers(CHILD_ID, ADDRESSES).getFirst();
        cluster.crashNode(removed.getAddress());
        cluster.changeMembership(CHILD_ID, Action.REMOVE_MEMBER, removed);
        cluster.startNode(removed.getAddress());

        cluster.waitUntil(
                "the removed replica is deleted",
                () -> cluster.isServing(removed.getAddress(), PARTITION_ID)
                        && cluster.findStatus(removed.getAddress(), CHILD_ID).isEmpty());
    }

    private static boolean hasChild(SimulatedDisk disk) {
        return disk.listPaths().contains("raft/state/" + CHILD_ID);
    }

    private void assertHoldsBothPartitions(String address, String... childTexts) {
        assertThat(scanTexts(address, CHILD_ID, UPPER_RANGE)).containsExactlyInAnyOrder(childTexts);
        assertThat(scanTexts(address, PARTITION_ID, LOWER_RANGE)).containsExactly("lower");
    }

    private List<String> scanTexts(String address, long partitionId, KeyRange range) {
        long version = cluster.waitForLeaderStatus(partitionId).getAppliedVersion();
        cluster.waitUntil(
                address + " serves version " + version + " of partition " + partitionId,
                () -> cluster.findStatus(address, partitionId)
                        .filter(status -> status.getServing() && status.getAppliedVersion() >= version)
                        .isPresent());
        ScanDocumentsRequest request = ScanDocumentsRequest.newBuilder()
                .setPartitionId(partitionId)
                .setRange(range)
                .setIncludeText(true)
                .build();
        return cluster.callNode(address, LogMethods.SCAN_DOCUMENTS, request).getChangesList().stream()
                .map(change -> Operations.decodeText(change.getPageText()))
                .toList();
    }
}
