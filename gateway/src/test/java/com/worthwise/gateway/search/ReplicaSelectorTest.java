package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.SystemClock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
    private static final ByteString WORKSPACE_KEY = Keys.createWorkspaceKey("team");

    @Test
    void keepsAWorkspaceInOneShardOnOneReplica() {
        assertThat(listFirstChoices(Keys.getPrefixRange(WORKSPACE_KEY))).hasSize(1);
    }

    @Test
    void spreadsAWorkspaceInSeveralVectorShardsOverTheReplicas() {
        KeyRange upperHalf = Keys.getPrefixRange(WORKSPACE_KEY).toBuilder()
                .setStartKey(WORKSPACE_KEY.concat(ByteString.copyFromUtf8("x")))
                .build();
        assertThat(listFirstChoices(upperHalf)).containsExactlyInAnyOrder("a", "b");
    }

    private static List<String> listFirstChoices(KeyRange range) {
        ShardDescriptor shard = ShardDescriptor.newBuilder()
                .setStore(Role.VECTOR)
                .setRange(range)
                .addReplicas(Replica.newBuilder().setReplicaId(1).setAddress("a"))
                .addReplicas(Replica.newBuilder().setReplicaId(2).setAddress("b"))
                .build();
        ReplicaSelector selector = new ReplicaSelector(new SystemClock());
        return Stream.generate(() ->
                        selector.orderReplicas(shard, WORKSPACE_KEY).getFirst().getAddress())
                .limit(4)
                .distinct()
                .toList();
    }
}
