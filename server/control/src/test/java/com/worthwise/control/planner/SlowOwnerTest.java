package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.control.planner.ClusterView.ReplicaView;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowOwnerTest {
    private final PlannerHarness harness = PlannerHarness.createCluster(2, 1);
    private final Map<Long, ReplicaView> replacedViews = new HashMap<>();

    @BeforeEach
    void replaceViews() {
        harness.runUntilQuiet();
        harness.viewFilter = view -> {
            view.replicas().replaceAll(replacedViews::getOrDefault);
            return view;
        };
    }

    @Test
    void replacesASlowOwnerDuringASplit() {
        Step.SplitShard split = startSplit();
        listTargets().forEach(replica -> setView(replica, State.COPYING, 0));
        String ownerAddress = Transitions.getOwnerAddress(split.shard());

        harness.setHealth(ownerAddress, Health.SLOW);
        harness.runRound();

        assertThat(Transitions.getOwnerAddress(getShard(split.shard().getShardId())))
                .isNotEqualTo(ownerAddress);
    }

    @Test
    void replacesAnOwnerThatAloneLagsAndDoesNotGiveTheShardBack() {
        List<ShardDescriptor> shards = harness.model.listShards().stream()
                .filter(shard -> shard.getStore() == Role.VECTOR)
                .toList();
        String address = Transitions.getOwnerAddress(shards.getFirst());
        List<Replica> replicas = shards.stream()
                .flatMap(shard -> shard.getReplicasList().stream())
                .toList();
        replicas.forEach(replica -> setView(replica, State.SERVING, 10_000));
        assertThat(harness.planSteps()).isEmpty();

        replicas.forEach(
                replica -> setView(replica, State.SERVING, replica.getAddress().equals(address) ? 10_000 : 0));
        harness.runUntilQuiet();

        assertThat(shards)
                .noneMatch(shard -> Transitions.getOwnerAddress(getShard(shard.getShardId()))
                        .equals(address));
    }

    @Test
    void splitEndsWithoutTheTargetsOfANodeThatCannotFollowTheSourceEither() {
        Step.SplitShard split = startSplit();
        Replica source = split.shard().getReplicas(0);
        listTargets().forEach(replica -> harness.model.setCopyTicks(replica, 0));
        listTargets().forEach(replica -> setView(replica, State.CATCHING_UP, 10_000));
        split.shard().getReplicasList().forEach(replica -> setView(replica, State.SERVING, 10_000));
        assertThat(harness.planSteps()).noneMatch(Step.CommitTransition.class::isInstance);

        List<Replica> ready = listTargets().stream()
                .filter(replica -> !replica.getAddress().equals(source.getAddress()))
                .toList();
        ready.forEach(replica -> setView(replica, State.READY_FOR_CUT_OVER, 0));
        split.shard().getReplicasList().forEach(replica -> setView(replica, State.SERVING, 0));
        assertThat(harness.planSteps()).noneMatch(Step.CommitTransition.class::isInstance);

        setView(source, State.SERVING, 10_000);
        harness.runRound();
        harness.runRound();
        assertThat(harness.listExecuted(Step.CommitTransition.class).getLast().newReplicas())
                .isEqualTo(ready);
    }

    private Step.SplitShard startSplit() {
        harness.requestSplit(Role.VECTOR, Keys.createDocumentKey(Keys.createWorkspaceKey("workspace"), "page"));
        harness.runRound();
        return harness.listExecuted(Step.SplitShard.class).getLast();
    }

    private List<Replica> listTargets() {
        return harness.model.partitions.values().stream()
                .flatMap(partition -> partition.descriptor.getTransitionsList().stream())
                .flatMap(transition -> transition.getTargetsList().stream())
                .flatMap(target -> target.getReplicasList().stream())
                .toList();
    }

    private ShardDescriptor getShard(long shardId) {
        return harness.model.listShards().stream()
                .filter(shard -> shard.getShardId() == shardId)
                .findFirst()
                .orElseThrow();
    }

    private void setView(Replica replica, State state, long feedLagMillis) {
        replacedViews.put(
                replica.getReplicaId(),
                new ReplicaView(state, 100, 0, 100, ReplicaRates.IDLE, ReplicaRates.IDLE, 60_000, 0, 0, feedLagMillis));
    }
}
