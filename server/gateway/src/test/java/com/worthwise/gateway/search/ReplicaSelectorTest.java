package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSelectorTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("team");
    private static final KeyRange UPPER_HALF = Keys.getPrefixRange(WORKSPACE_KEY).toBuilder()
            .setStartKey(WORKSPACE_KEY.concat(ByteString.copyFromUtf8("x")))
            .build();
    private static final Replica REPLICA_A =
            Replica.newBuilder().setReplicaId(1).setAddress("a").build();

    private final Clock clock =
            new Simulation(1).startNode("gateway:1", Settings.DEFAULTS).getClock();
    private final ReadLatencies latencies = new ReadLatencies(clock, Duration.ofMillis(30), Duration.ofMillis(120));
    private final Set<String> nearbyAddresses = new HashSet<>();
    private final ReplicaSelector selector = new ReplicaSelector(clock, nearbyAddresses::contains);

    @Test
    void keepsAWorkspaceInOneShardOnOneReplica() {
        assertThat(listFirstChoices(Keys.getPrefixRange(WORKSPACE_KEY))).hasSize(1);
    }

    @Test
    void spreadsAWorkspaceInSeveralVectorShardsOverTheReplicas() {
        assertThat(listFirstChoices(UPPER_HALF)).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void spreadsAWorkspaceOverTheTextReplicasOnlyWhileItIsHot() {
        ShardDescriptor shard = createShard(Role.TEXT, UPPER_HALF);
        selector.recordSearch(shard, WORKSPACE_KEY);
        assertThat(listFirstChoices(shard)).hasSize(1);

        for (int count = 0; count < 100; count++) {
            selector.recordSearch(shard, WORKSPACE_KEY);
        }
        assertThat(listFirstChoices(shard)).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void prefersTheNodeWithFewerReadsInFlightUntilTheySucceedOrFail() {
        CompletableFuture<String> succeeding = selector.trackRead(REPLICA_A, new CompletableFuture<>());
        CompletableFuture<String> failing = selector.trackRead(REPLICA_A, new CompletableFuture<>());
        succeeding.complete("response");
        assertThat(listFirstChoices(UPPER_HALF)).containsExactly("b");

        failing.completeExceptionally(new IllegalStateException("timeout"));
        assertThat(listFirstChoices(UPPER_HALF)).containsExactlyInAnyOrder("a", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void prefersTheOwnFailureDomainUnlessItsNodeIsSilent(String address) {
        KeyRange range = Keys.getPrefixRange(WORKSPACE_KEY);
        nearbyAddresses.add(address);
        assertThat(listFirstChoices(range)).containsExactly(address);

        selector.recordSilence(address);
        assertThat(listFirstChoices(range)).doesNotContain(address);
    }

    @Test
    void leavesTheOwnFailureDomainIfItsNodeHasManyMoreReadsInFlight() {
        KeyRange range = Keys.getPrefixRange(WORKSPACE_KEY);
        String hashedAddress = listFirstChoices(range).getFirst();
        Replica nearby = Replica.newBuilder()
                .setAddress(hashedAddress.equals("a") ? "b" : "a")
                .build();
        nearbyAddresses.add(nearby.getAddress());
        for (int count = 0; count <= 16; count++) {
            assertThat(listFirstChoices(range)).containsExactly(nearby.getAddress());
            selector.trackRead(nearby, new CompletableFuture<>());
        }
        assertThat(listFirstChoices(range)).containsExactly(hashedAddress);
    }

    private List<String> listFirstChoices(KeyRange range) {
        return listFirstChoices(createShard(Role.VECTOR, range));
    }

    private static ShardDescriptor createShard(Role store, KeyRange range) {
        return ShardDescriptor.newBuilder()
                .setStore(store)
                .setRange(range)
                .addReplicas(REPLICA_A)
                .addReplicas(Replica.newBuilder().setReplicaId(2).setAddress("b"))
                .build();
    }

    private List<String> listFirstChoices(ShardDescriptor shard) {
        return Stream.generate(() -> selector.orderReplicas(shard, WORKSPACE_KEY, latencies)
                        .getFirst()
                        .getAddress())
                .limit(4)
                .distinct()
                .toList();
    }
}
