package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Partitions and shards without data. It rejects the changes that a real partition would, and copies take ticks. */
public final class ClusterModel {
    public static final long BYTES_PER_CHUNK = 1000;

    public final Map<Long, Partition> partitions = new TreeMap<>();
    public final Map<Long, Long> chunkCountsByShardId = new HashMap<>();

    private final Map<Long, Integer> remainingCopyTicks = new HashMap<>();
    private final RandomGenerator random;
    private long lastId = 1L << 40;

    public static final class Partition {
        public final List<Replica> voters = new ArrayList<>();
        public final List<Replica> learners = new ArrayList<>();
        public PartitionDescriptor descriptor;
        public String leaderAddress;
        public int maxVoterCount = 4;
        public long term = 1;
        public long membershipIndex;

        public List<Replica> listMembers() {
            return Stream.concat(voters.stream(), learners.stream()).toList();
        }

        /** Elects another leader if the current one is down, or none without a majority. */
        public void electLeader(Predicate<String> isUp) {
            List<String> upAddresses =
                    Transitions.listAddresses(voters).stream().filter(isUp).toList();
            if (2 * upAddresses.size() <= voters.size()) {
                leaderAddress = "";
            } else if (!upAddresses.contains(leaderAddress)) {
                leaderAddress = upAddresses.getFirst();
                term++;
            }
        }
    }

    public ClusterModel(RandomGenerator random) {
        this.random = random;
    }

    public long createId() {
        return ++lastId;
    }

    public Replica createReplica(String address) {
        return Replica.newBuilder().setReplicaId(createId()).setAddress(address).build();
    }

    public Partition createPartition(long partitionId, List<Replica> members) {
        return partitions.computeIfAbsent(partitionId, _ -> {
            Partition partition = new Partition();
            partition.descriptor =
                    PartitionDescriptor.newBuilder().setPartitionId(partitionId).build();
            partition.voters.addAll(members);
            partition.leaderAddress = members.getFirst().getAddress();
            return partition;
        });
    }

    public void advanceCopies() {
        remainingCopyTicks.replaceAll((_, ticks) -> ticks - 1);
        remainingCopyTicks.values().removeIf(ticks -> ticks <= 0);
    }

    /** Makes the copy of {@code replica} last for {@code tickCount} more ticks. */
    public void setCopyTicks(Replica replica, int tickCount) {
        remainingCopyTicks.put(replica.getReplicaId(), tickCount);
    }

    public boolean isCopying(Replica replica) {
        return remainingCopyTicks.containsKey(replica.getReplicaId());
    }

    public List<ShardDescriptor> listShards() {
        return partitions.values().stream()
                .flatMap(partition -> partition.descriptor.getShardsList().stream())
                .toList();
    }

    /** Returns the addresses of the replicas of each partition or shard of {@code role}. */
    public List<List<String>> listReplicaSets(Role role) {
        return role == Role.LOG
                ? partitions.values().stream()
                        .filter(partition -> partition.descriptor.getEpoch() > 0)
                        .map(partition -> Transitions.listAddresses(partition.listMembers()))
                        .toList()
                : listShards().stream()
                        .filter(shard -> shard.getStore() == role)
                        .map(shard -> Transitions.listAddresses(shard.getReplicasList()))
                        .toList();
    }

    public Map<String, Long> countReplicas(Role role) {
        return listReplicaSets(role).stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(address -> address, TreeMap::new, Collectors.counting()));
    }

    public boolean isQuiet() {
        return partitions.values().stream()
                .allMatch(partition -> partition.descriptor.getTransitionsCount() == 0
                        && partition.learners.isEmpty()
                        && partition.voters.size() <= 3);
    }

    /** Passes each store replica of {@code partition}, with its status, to {@code consumer}. */
    public void reportStoreReplicas(Partition partition, BiConsumer<Replica, StoreReplicaStatus> consumer) {
        Map<Long, ShardTransition> transitions = Transitions.indexBySource(partition.descriptor);
        for (ShardDescriptor shard : partition.descriptor.getShardsList()) {
            long chunkCount = chunkCountsByShardId.getOrDefault(shard.getShardId(), 0L);
            BiConsumer<Replica, State> reporter = (replica, state) -> consumer.accept(
                    replica,
                    StoreReplicaStatus.newBuilder()
                            .setReplicaId(replica.getReplicaId())
                            .setState(state)
                            .setChunkCount(chunkCount)
                            .setSizeBytes(chunkCount * BYTES_PER_CHUNK)
                            .build());
            shard.getReplicasList().forEach(replica -> reporter.accept(replica, State.SERVING));
            if (transitions.containsKey(shard.getShardId())) {
                Transitions.listNewReplicas(shard, transitions.get(shard.getShardId()))
                        .forEach(replica -> reporter.accept(
                                replica, isCopying(replica) ? State.COPYING : State.READY_FOR_CUT_OVER));
            }
        }
    }

    public PartitionDescriptor changePartition(ChangePartitionRequest request) {
        Partition partition = partitions.get(request.getPartitionId());
        requireValid(request.getExpectedEpoch() == partition.descriptor.getEpoch(), "outdated epoch");
        long epoch = partition.descriptor.getEpoch() + 1;
        PartitionDescriptor.Builder next = partition.descriptor.toBuilder().setEpoch(epoch);
        switch (request.getChangeCase()) {
            case INITIALIZE ->
                next.setRange(request.getInitialize().getRange())
                        .addAllShards(request.getInitialize().getShardsList());
            case PREPARE_TRANSITION -> {
                ShardTransition transition = request.getPrepareTransition();
                requireValid(
                        !Transitions.indexBySource(partition.descriptor).containsKey(transition.getSourceShardId()),
                        "second transition");
                for (ShardDescriptor target : transition.getTargetsList()) {
                    assertThat(Transitions.listAddresses(target.getReplicasList()))
                            .doesNotHaveDuplicates();
                }
                Transitions.listNewReplicas(
                                next.getShards(findShardIndex(next, transition.getSourceShardId())), transition)
                        .forEach(this::startCopy);
                next.addTransitions(transition);
            }
            case COMMIT_TRANSITION_ID -> {
                ShardTransition transition = removeTransition(next, request.getCommitTransitionId());
                long chunkCount = chunkCountsByShardId.getOrDefault(transition.getSourceShardId(), 0L);
                int sourceIndex = findShardIndex(next, transition.getSourceShardId());
                double sourceWidth = measureWidth(next.getShards(sourceIndex).getRange());
                next.removeShards(sourceIndex);
                for (ShardDescriptor target : transition.getTargetsList()) {
                    assertThat(target.getReplicasList())
                            .as("replicas at the cut-over")
                            .noneMatch(this::isCopying);
                    next.addShards(target.toBuilder().setEpoch(epoch));
                    chunkCountsByShardId.put(target.getShardId(), (long)
                            ((double) chunkCount * (measureWidth(target.getRange()) / sourceWidth)));
                }
            }
            case ABORT_TRANSITION_ID -> removeTransition(next, request.getAbortTransitionId());
            case SET_OWNER ->
                next.getShardsBuilder(findShardIndex(next, request.getSetOwner().getShardId()))
                        .setOwnerReplicaId(request.getSetOwner().getOwnerReplicaId())
                        .setEpoch(epoch);
            case SPLIT_PARTITION -> splitPartition(partition, next, request.getSplitPartition());
            case SET_BACKFILL, SWITCH_EMBEDDER, CHANGE_NOT_SET -> throw new AssertionError("request without a change");
        }
        partition.descriptor = next.build();
        return partition.descriptor;
    }

    public void changeMembership(Partition partition, long expectedIndex, Action action, Replica replica) {
        requireValid(expectedIndex == partition.membershipIndex, "outdated membership");
        switch (action) {
            case ADD_LEARNER -> {
                assertThat(Transitions.listAddresses(partition.listMembers())).doesNotContain(replica.getAddress());
                partition.learners.add(replica);
                startCopy(replica);
            }
            case PROMOTE_LEARNER -> {
                requireValid(!isCopying(replica) && partition.learners.remove(replica), "not a caught-up learner");
                partition.voters.add(replica);
            }
            case REMOVE_MEMBER -> {
                requireValid(!replica.getAddress().equals(partition.leaderAddress), "removal of the leader");
                assertThat(partition.learners.remove(replica)
                                || (partition.voters.size() > 3
                                        && partition.voters.size() <= partition.maxVoterCount
                                        && partition.voters.remove(replica)))
                        .as("only a surplus voter is removed")
                        .isTrue();
            }
            default -> {
                partition.leaderAddress = replica.getAddress();
                partition.term++;
                return;
            }
        }
        partition.membershipIndex++;
    }

    /** Returns the middle of a range whose keys are hash prefixes. */
    public static ByteString findMiddleKey(KeyRange range) {
        long end = range.getEndKey().isEmpty() ? -1 : readPrefix(range.getEndKey());
        long middle = (readPrefix(range.getStartKey()) >>> 1) + (end >>> 1);
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(middle).array());
    }

    private static double measureWidth(KeyRange range) {
        long end = range.getEndKey().isEmpty() ? -1 : readPrefix(range.getEndKey());
        return 1 + (double) ((end - readPrefix(range.getStartKey())) >>> 1);
    }

    static long readPrefix(ByteString key) {
        return ByteBuffer.wrap(Arrays.copyOf(key.toByteArray(), Long.BYTES)).getLong();
    }

    private void splitPartition(
            Partition parent, PartitionDescriptor.Builder next, ChangePartitionRequest.SplitPartition split) {
        requireValid(next.getTransitionsCount() == 0 && parent.learners.isEmpty(), "split during another change");
        KeyRange upper =
                KeyRanges.createRange(split.getSplitKey(), next.getRange().getEndKey());
        Map<Boolean, List<ShardDescriptor>> shardsByUpper = next.getShardsList().stream()
                .collect(Collectors.partitioningBy(shard -> KeyRanges.isOverlapping(shard.getRange(), upper)));
        assertThat(shardsByUpper.get(true)).allMatch(shard -> KeyRanges.containsRange(upper, shard.getRange()));
        Partition child = createPartition(split.getChildPartitionId(), split.getChildMembersList());
        child.descriptor = child.descriptor.toBuilder()
                .setEpoch(next.getEpoch() + 1)
                .setRange(upper)
                .addAllShards(shardsByUpper.get(true))
                .build();
        next.clearShards()
                .addAllShards(shardsByUpper.get(false))
                .getRangeBuilder()
                .setEndKey(split.getSplitKey());
        next.addChildrenBuilder()
                .setPartitionId(split.getChildPartitionId())
                .setEpoch(child.descriptor.getEpoch())
                .setRange(upper)
                .addAllMemberAddresses(Transitions.listAddresses(child.voters));
    }

    private void startCopy(Replica replica) {
        setCopyTicks(replica, random.nextInt(2, 8));
    }

    private static int findShardIndex(PartitionDescriptor.Builder partition, long shardId) {
        return partition.getShardsList().stream()
                .map(ShardDescriptor::getShardId)
                .toList()
                .indexOf(shardId);
    }

    private static ShardTransition removeTransition(PartitionDescriptor.Builder partition, long transitionId) {
        int index = partition.getTransitionsList().stream()
                .map(ShardTransition::getTransitionId)
                .toList()
                .indexOf(transitionId);
        ShardTransition transition = partition.getTransitions(index);
        partition.removeTransitions(index);
        return transition;
    }

    private static void requireValid(boolean valid, String problem) {
        if (!valid) {
            throw new RpcException(RpcStatus.REJECTED, problem);
        }
    }
}
