package com.worthwise.log;

import static com.worthwise.log.Operations.LOWER_RANGE;
import static com.worthwise.log.Operations.SPLIT_KEY;
import static com.worthwise.log.Operations.WORKSPACES;
import static com.worthwise.log.Operations.createChange;
import static com.worthwise.log.Operations.createReplica;
import static com.worthwise.log.Operations.createShard;
import static com.worthwise.log.Operations.createSplit;
import static com.worthwise.log.TestReplica.ADDRESSES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShardTableTest {
    private static final long SOURCE_ID = Operations.getShardId(Role.VECTOR, LOWER_RANGE);
    private static final ShardDescriptor SOURCE = createShard(Role.VECTOR, SOURCE_ID, LOWER_RANGE);
    private static final ByteString INNER_KEY = Operations.createKey(1, "page");
    private static final ShardDescriptor LEFT =
            createShard(Role.VECTOR, 100, KeyRanges.createRange(ByteString.EMPTY, INNER_KEY));
    private static final ShardDescriptor RIGHT =
            createShard(Role.VECTOR, 101, KeyRanges.createRange(INNER_KEY, SPLIT_KEY));

    private final TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    @Test
    void shardSplitTakesEffectAtTheCutOverWithHigherEpochs() {
        PartitionDescriptor prepared = replica.change(createPrepare(1, 7, LEFT, RIGHT));
        assertThat(ShardTables.findShards(prepared, Role.VECTOR, LOWER_RANGE))
                .extracting(ShardDescriptor::getShardId, ShardDescriptor::getEpoch)
                .containsExactly(tuple(SOURCE_ID, 1L));

        PartitionDescriptor committed =
                replica.change(createChange(2).setCommitTransitionId(7).build());

        assertThat(ShardTables.findShards(committed, Role.VECTOR, LOWER_RANGE))
                .extracting(ShardDescriptor::getShardId, ShardDescriptor::getEpoch)
                .containsExactly(tuple(100L, 3L), tuple(101L, 3L));
        assertThat(committed.getTransitionsList()).isEmpty();
        replica.reload();
        assertThat(replica.getPartition()).isEqualTo(committed);
    }

    @Test
    void abortedTransitionCannotCommit() {
        replica.change(createPrepare(1, 7, LEFT, RIGHT));
        replica.change(createChange(2).setAbortTransitionId(7).build());

        assertRejected(createChange(2).setCommitTransitionId(7).build(), "differs from currentEpoch=3");
        assertRejected(createChange(3).setCommitTransitionId(7).build(), "transitionId=7 is not running");
    }

    @Test
    void moveKeepsTheShardIdAndSomeReplicas() {
        ShardDescriptor moved = SOURCE.toBuilder()
                .setReplicas(1, createReplica(999, "store-3:1"))
                .build();
        replica.change(createPrepare(1, 7, moved));
        replica.change(createChange(2).setCommitTransitionId(7).build());
        PartitionDescriptor partition = replica.change(createSetOwner(3, 999));

        assertThat(ShardTables.findShards(partition, Role.VECTOR, LOWER_RANGE))
                .containsExactly(
                        moved.toBuilder().setOwnerReplicaId(999).setEpoch(4).build());
        assertRejected(createSetOwner(4, 10 * SOURCE_ID + 1), "is not a replica");
    }

    @Test
    void rejectsInvalidTransitions() {
        assertRejected(createPrepare(1, 7), "do not cover");
        assertRejected(createPrepare(1, 7, LEFT), "do not cover");
        assertRejected(
                createPrepare(
                        1, 7, LEFT, RIGHT.toBuilder().setRange(LOWER_RANGE).build()),
                "do not cover");
        assertRejected(
                createPrepare(1, 7, LEFT, RIGHT.toBuilder().setStore(Role.TEXT).build()), "do not cover");
        assertRejected(
                createPrepare(
                        1, 7, LEFT, RIGHT.toBuilder().setShardId(SOURCE_ID).build()),
                "is in use");
        assertRejected(
                createPrepare(
                        1,
                        7,
                        LEFT,
                        RIGHT.toBuilder().addReplicas(SOURCE.getReplicas(0)).build()),
                "is in use");
        assertRejected(
                createPrepare(1, 7, LEFT, RIGHT.toBuilder().clearReplicas().build()), "has no replica");
        assertRejected(
                createPrepare(1, 7, LEFT, RIGHT.toBuilder().setOwnerReplicaId(5).build()), "is not a replica");
        assertRejected(createPrepare(1, 7, createShard(Role.VECTOR, 100, LOWER_RANGE)), "the only target");
        replica.change(createPrepare(1, 7, SOURCE));
        assertRejected(createPrepare(2, 8, LEFT, RIGHT), "same ID or source shard");
    }

    @Test
    void rejectsAnIncompleteOrRepeatedInitialization() {
        ChangePartitionRequest.Builder incomplete = Operations.createInitialization().toBuilder();
        incomplete.getInitializeBuilder().removeShards(1);
        TestReplica empty = new TestReplica(TestReplica.createSimulatedDisk(), "empty", Operations.PARTITION_ID);

        assertThatThrownBy(() -> empty.change(incomplete.build())).hasMessageContaining("text shards do not cover");
        assertRejected(
                Operations.createInitialization().toBuilder()
                        .setExpectedEpoch(1)
                        .build(),
                "first change only");
    }

    @Test
    void rejectsInvalidPartitionSplits() {
        assertRejected(createSplit(1, ByteString.EMPTY, ADDRESSES), "not strictly inside");
        assertRejected(createSplit(1, INNER_KEY, ADDRESSES), "divides a workspace");
        assertRejected(createSplit(1, WORKSPACES.get(1), ADDRESSES), "divides shardId");
        assertRejected(createSplit(1, SPLIT_KEY, List.of("a:1", "b:1", "d:1")), "differ from the parent's");
        Membership withLearner = new Membership(5, TestReplica.MEMBERSHIP.voters(), List.of(createReplica(77, "d:1")));
        assertThatThrownBy(() -> replica.change(createSplit(1, SPLIT_KEY, ADDRESSES), withLearner))
                .hasMessageContaining("a membership change is running");
        replica.change(createPrepare(1, 7, SOURCE));
        assertRejected(createSplit(2, SPLIT_KEY, ADDRESSES), "transition is running");
        assertThat(replica.child).isNull();
    }

    private void assertRejected(ChangePartitionRequest request, String reason) {
        PartitionDescriptor before = replica.getPartition();
        assertThatThrownBy(() -> replica.change(request)).hasMessageContaining(reason);
        assertThat(replica.getPartition()).isEqualTo(before);
    }

    private static ChangePartitionRequest createPrepare(long epoch, long transitionId, ShardDescriptor... targets) {
        return createChange(epoch)
                .setPrepareTransition(ShardTransition.newBuilder()
                        .setTransitionId(transitionId)
                        .setSourceShardId(SOURCE_ID)
                        .addAllTargets(List.of(targets)))
                .build();
    }

    private static ChangePartitionRequest createSetOwner(long epoch, long replicaId) {
        return createChange(epoch)
                .setSetOwner(ChangePartitionRequest.SetOwner.newBuilder()
                        .setShardId(SOURCE_ID)
                        .setOwnerReplicaId(replicaId))
                .build();
    }
}
