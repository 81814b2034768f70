package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.LostVersions;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the descriptor after one compare-and-set. An invalid change throws {@link RpcException} with REJECTED. */
final class ShardTableEditor {
    private static final Comparator<ShardDescriptor> SHARD_ORDER = Comparator.comparing(ShardDescriptor::getStore)
            .thenComparing(shard -> shard.getRange().getStartKey(), Keys::compareKeys);
    /** A move promotes its learner before it removes the old member, so a group of three passes through four. */
    private static final int VOTER_COUNT_DURING_MOVE = 4;

    /** More changes of the descriptor than a forced recovery can lose. */
    private static final long SKIPPED_EPOCH_COUNT = 1L << 24;

    private final PartitionDescriptor current;
    private long newEpoch;

    /** The descriptor after a change, and the first descriptor of the child if the change is a partition split. */
    record Result(PartitionDescriptor partition, @Nullable PartitionDescriptor child) {}

    ShardTableEditor(PartitionDescriptor current) {
        this.current = current;
        newEpoch = current.getEpoch() + 1;
    }

    Result applyChange(long logIndex, ChangePartitionRequest request, Membership membership) {
        requireValid(
                request.getExpectedEpoch() == current.getEpoch(),
                "expectedEpoch=" + request.getExpectedEpoch() + " differs from currentEpoch=" + current.getEpoch());
        requireValid(
                request.hasInitialize() == (current.getEpoch() == 0),
                "a partition is initialized by its first change only: currentEpoch=" + current.getEpoch());
        newEpoch += request.getInitialize().getRecoveryCount() * PartitionEpochs.FORCED_RECOVERY_INCREMENT;
        // An entry from before a forced recovery names the partition's former ID.
        PartitionDescriptor.Builder next = current.toBuilder()
                .setPartitionId(current.getPartitionId() == 0 ? request.getPartitionId() : current.getPartitionId())
                .setEpoch(newEpoch);
        PartitionDescriptor child = null;
        switch (request.getChangeCase()) {
            case INITIALIZE -> initializeTable(request.getInitialize(), next);
            case PREPARE_TRANSITION -> prepareTransition(request.getPrepareTransition(), next);
            case COMMIT_TRANSITION_ID -> {
                ShardTransition transition = removeTransition(request.getCommitTransitionId(), next);
                replaceShard(transition.getSourceShardId(), transition.getTargetsList(), next);
            }
            case ABORT_TRANSITION_ID -> removeTransition(request.getAbortTransitionId(), next);
            case SET_OWNER -> setOwner(request.getSetOwner(), next);
            case SPLIT_PARTITION -> child = splitPartition(logIndex, request.getSplitPartition(), membership, next);
            case SET_BACKFILL -> setBackfill(request.getSetBackfill().getShardsList(), next);
            case SWITCH_EMBEDDER -> switchEmbedder(next);
            case CHANGE_NOT_SET -> throw createRejection("the request names no change");
        }
        return new Result(next.build(), child);
    }

    /**
     * Returns the descriptor after a recovery. Its epochs are above those that the lost entries assigned.
     *
     * @param recoveryCountIncrement 0 unless one replica continues alone
     * @param sourcePartitionId the partition's ID before the recovery, or 0
     */
    PartitionDescriptor recordLostVersions(
            long afterVersion, long beforeVersion, long recoveryCountIncrement, long sourcePartitionId) {
        PartitionDescriptor.Builder next = current.toBuilder()
                .addLostVersions(LostVersions.newBuilder()
                        .setAfterVersion(afterVersion)
                        .setBeforeVersion(beforeVersion)
                        .setSourcePartitionId(sourcePartitionId));
        if (current.getEpoch() != 0) {
            next.setEpoch(current.getEpoch()
                    + (recoveryCountIncrement > 0
                            ? recoveryCountIncrement * PartitionEpochs.FORCED_RECOVERY_INCREMENT
                            : SKIPPED_EPOCH_COUNT));
            next.getShardsBuilderList().forEach(shard -> shard.setEpoch(next.getEpoch()));
            next.getBackfillShardsBuilderList().forEach(shard -> shard.setEpoch(next.getEpoch()));
        }
        return next.build();
    }

    private void initializeTable(ChangePartitionRequest.Initialize initialize, PartitionDescriptor.Builder next) {
        KeyRange range = initialize.getRange();
        requireValid(
                Keys.isWorkspaceBoundary(range.getStartKey()) && Keys.isWorkspaceBoundary(range.getEndKey()),
                "range=" + KeyRanges.formatRange(range) + " divides a workspace");
        List<ShardDescriptor> shards = assignEpoch(initialize.getShardsList());
        requireNewShards(shards, List.of());
        for (Role store : ShardTables.STORE_ROLES) {
            requireExactCover(
                    shards.stream().filter(shard -> shard.getStore() == store).toList(), store, range);
        }
        next.setRange(range).addAllShards(shards);
    }

    private void prepareTransition(ShardTransition transition, PartitionDescriptor.Builder next) {
        ShardDescriptor source = getShard(transition.getSourceShardId());
        for (ShardTransition running : current.getTransitionsList()) {
            requireValid(
                    running.getTransitionId() != transition.getTransitionId()
                            && running.getSourceShardId() != source.getShardId(),
                    "running transitionId=" + running.getTransitionId() + " has the same ID or source shard");
        }
        List<ShardDescriptor> targets = assignEpoch(transition.getTargetsList());
        requireExactCover(targets, source.getStore(), source.getRange());
        for (ShardDescriptor target : targets) {
            requireValid(
                    target.getEmbedder().equals(source.getEmbedder()) && target.getBackfill() == source.getBackfill(),
                    "shardId=" + target.getShardId() + " differs from its source in embedder or backfill");
        }
        List<ShardDescriptor> others = listShardsAndTargets();
        if (targets.size() == 1) {
            requireSameShard(source, targets.getFirst());
            others.remove(source);
        }
        requireNewShards(targets, others);
        next.addTransitions(transition.toBuilder().clearTargets().addAllTargets(targets));
    }

    private List<ShardDescriptor> listShardsAndTargets() {
        List<ShardDescriptor> shards = new ArrayList<>(ShardTables.listAllShards(current));
        current.getTransitionsList().forEach(running -> shards.addAll(running.getTargetsList()));
        return shards;
    }

    private void setBackfill(List<ShardDescriptor> requested, PartitionDescriptor.Builder next) {
        List<ShardDescriptor> shards = assignEpoch(requested);
        if (!shards.isEmpty()) {
            requireExactCover(shards, Role.VECTOR, current.getRange());
            requireNewShards(shards, listShardsAndTargets());
            String embedder = shards.getFirst().getEmbedder();
            requireValid(
                    shards.stream()
                            .allMatch(shard ->
                                    shard.getBackfill() && shard.getEmbedder().equals(embedder)),
                    "expected backfill shards of one embedder");
        }
        abortTransitions(ShardDescriptor::getBackfill, next);
        next.clearBackfillShards().addAllBackfillShards(shards);
    }

    private void switchEmbedder(PartitionDescriptor.Builder next) {
        requireValid(current.getBackfillShardsCount() > 0, "the partition has no backfill shards");
        List<ShardDescriptor> promoted = new ArrayList<>();
        for (ShardDescriptor shard : current.getBackfillShardsList()) {
            requireValid(
                    ShardTables.listVectorBoundaries(current, shard.getRange()).isEmpty(),
                    "backfill shardId=" + shard.getShardId() + " has not followed a split yet");
            promoted.add(shard.toBuilder().clearBackfill().build());
        }
        abortTransitions(source -> source.getStore() == Role.VECTOR, next);
        replaceShards(shard -> shard.getStore() == Role.VECTOR, promoted, next);
    }

    private void abortTransitions(Predicate<ShardDescriptor> isAbortedSource, PartitionDescriptor.Builder next) {
        next.clearTransitions();
        current.getTransitionsList().stream()
                .filter(transition -> !isAbortedSource.test(getShard(transition.getSourceShardId())))
                .forEach(next::addTransitions);
    }

    private ShardTransition removeTransition(long transitionId, PartitionDescriptor.Builder next) {
        for (int index = 0; index < current.getTransitionsCount(); index++) {
            if (current.getTransitions(index).getTransitionId() == transitionId) {
                next.removeTransitions(index);
                return current.getTransitions(index);
            }
        }
        throw createRejection("transitionId=" + transitionId + " is not running");
    }

    private void setOwner(ChangePartitionRequest.SetOwner request, PartitionDescriptor.Builder next) {
        ShardDescriptor shard = getShard(request.getShardId()).toBuilder()
                .setOwnerReplicaId(request.getOwnerReplicaId())
                .build();
        requireValid(
                StoreTrait.OWNER.appliesTo(shard.getStore()),
                "shardId=" + shard.getShardId() + " is not a vector shard");
        requireOwner(shard);
        replaceShard(shard.getShardId(), List.of(shard), next);
    }

    private PartitionDescriptor splitPartition(
            long logIndex,
            ChangePartitionRequest.SplitPartition split,
            Membership membership,
            PartitionDescriptor.Builder next) {
        ByteString splitKey = split.getSplitKey();
        String subject = "splitKey=" + KeyRanges.formatKey(splitKey);
        KeyRange range = current.getRange();
        requireValid(
                KeyRanges.containsKey(range, splitKey) && !splitKey.equals(range.getStartKey()),
                subject + " is not strictly inside range=" + KeyRanges.formatRange(range));
        requireValid(Keys.isWorkspaceBoundary(splitKey), subject + " divides a workspace");
        requireValid(current.getTransitionsCount() == 0, "a shard transition is running");
        requireNewChild(split, membership);
        // The child's epoch is above the parent's new one, which a redirected caller may present as its known epoch.
        PartitionDescriptor.Builder child = PartitionDescriptor.newBuilder()
                .setPartitionId(split.getChildPartitionId())
                .setEpoch(newEpoch + 1)
                .addAllLostVersions(current.getLostVersionsList())
                .setRange(KeyRanges.createRange(splitKey, range.getEndKey()));
        next.setRange(KeyRanges.createRange(range.getStartKey(), splitKey))
                .clearShards()
                .clearBackfillShards();
        for (ShardDescriptor shard : ShardTables.listAllShards(current)) {
            if (KeyRanges.containsRange(child.getRange(), shard.getRange())) {
                addShard(shard, child);
            } else {
                requireValid(
                        KeyRanges.containsRange(next.getRange(), shard.getRange()),
                        subject + " divides shardId=" + shard.getShardId());
                addShard(shard, next);
            }
        }
        next.addChildren(createChildLocation(child.build(), split.getChildMembersList(), logIndex));
        return child.build();
    }

    static PartitionLocation createChildLocation(PartitionDescriptor child, List<Replica> members, long logIndex) {
        return PartitionLocation.newBuilder()
                .setPartitionId(child.getPartitionId())
                .setEpoch(child.getEpoch())
                .setRange(child.getRange())
                .setSplitIndex(logIndex)
                .addAllMemberAddresses(listSortedAddresses(members))
                .build();
    }

    private void requireNewChild(ChangePartitionRequest.SplitPartition split, Membership membership) {
        long childId = split.getChildPartitionId();
        requireValid(
                childId != 0
                        && childId != current.getPartitionId()
                        && current.getChildrenList().stream().noneMatch(child -> child.getPartitionId() == childId),
                "childPartitionId=" + childId + " is in use");
        requireValid(
                membership.learners().isEmpty() && membership.voters().size() != VOTER_COUNT_DURING_MOVE,
                "a membership change is running");
        List<Replica> members = split.getChildMembersList();
        requireValid(
                listSortedAddresses(members).equals(listSortedAddresses(membership.voters())),
                "child members " + listSortedAddresses(members) + " differ from the parent's "
                        + listSortedAddresses(membership.voters()));
        Set<Long> replicaIds = new HashSet<>(Set.of(0L));
        for (Replica member : members) {
            requireValid(replicaIds.add(member.getReplicaId()), "replicaId=" + member.getReplicaId() + " is in use");
        }
    }

    private void replaceShard(long shardId, List<ShardDescriptor> replacements, PartitionDescriptor.Builder next) {
        replaceShards(shard -> shard.getShardId() == shardId, replacements, next);
    }

    private void replaceShards(
            Predicate<ShardDescriptor> isReplaced,
            List<ShardDescriptor> replacements,
            PartitionDescriptor.Builder next) {
        next.clearShards().clearBackfillShards();
        Stream.concat(
                        ShardTables.listAllShards(current).stream().filter(isReplaced.negate()),
                        assignEpoch(replacements).stream())
                .sorted(SHARD_ORDER)
                .forEach(shard -> addShard(shard, next));
    }

    private static void addShard(ShardDescriptor shard, PartitionDescriptor.Builder partition) {
        if (shard.getBackfill()) {
            partition.addBackfillShards(shard);
        } else {
            partition.addShards(shard);
        }
    }

    private ShardDescriptor getShard(long shardId) {
        return ShardTables.listAllShards(current).stream()
                .filter(shard -> shard.getShardId() == shardId)
                .findFirst()
                .orElseThrow(() -> createRejection("shardId=" + shardId + " is not in the shard table"));
    }

    private List<ShardDescriptor> assignEpoch(List<ShardDescriptor> shards) {
        return shards.stream()
                .map(shard -> shard.toBuilder().setEpoch(newEpoch).build())
                .sorted(SHARD_ORDER)
                .toList();
    }

    /** Requires that {@code sortedShards} belong to {@code store} and hold each key of {@code range} exactly once. */
    private static void requireExactCover(List<ShardDescriptor> sortedShards, Role store, KeyRange range) {
        String message = "the " + ShardTables.formatRole(store) + " shards do not cover range="
                + KeyRanges.formatRange(range) + " exactly once";
        ByteString nextKey = range.getStartKey();
        boolean unbounded = false;
        for (ShardDescriptor shard : sortedShards) {
            KeyRange part = shard.getRange();
            requireValid(
                    !unbounded
                            && shard.getStore() == store
                            && part.getStartKey().equals(nextKey)
                            && KeyRanges.containsKey(part, nextKey),
                    message);
            nextKey = part.getEndKey();
            unbounded = nextKey.isEmpty();
        }
        requireValid(!sortedShards.isEmpty() && nextKey.equals(range.getEndKey()), message);
    }

    /** Requires that {@code shards} are well formed, and share no shard or replica ID with each other or {@code others}. */
    private static void requireNewShards(List<ShardDescriptor> shards, List<ShardDescriptor> others) {
        Set<Long> shardIds = new HashSet<>();
        Set<Long> replicaIds = new HashSet<>();
        for (ShardDescriptor other : others) {
            shardIds.add(other.getShardId());
            other.getReplicasList().forEach(replica -> replicaIds.add(replica.getReplicaId()));
        }
        for (ShardDescriptor shard : shards) {
            String subject = "shardId=" + shard.getShardId();
            requireValid(ShardTables.STORE_ROLES.contains(shard.getStore()), subject + " names no store");
            requireValid(shardIds.add(shard.getShardId()), subject + " is in use");
            requireValid(shard.getReplicasCount() > 0, subject + " has no replica");
            for (Replica replica : shard.getReplicasList()) {
                String replicaSubject = "replicaId=" + replica.getReplicaId();
                requireValid(replicaIds.add(replica.getReplicaId()), replicaSubject + " is in use");
                requireValid(!replica.getAddress().isEmpty(), replicaSubject + " has no address");
            }
            if (StoreTrait.OWNER.appliesTo(shard.getStore())) {
                requireOwner(shard);
            }
        }
    }

    private static void requireSameShard(ShardDescriptor source, ShardDescriptor target) {
        requireValid(
                target.getShardId() == source.getShardId(),
                "the only target has shardId=" + target.getShardId() + ": expected " + source.getShardId());
        for (Replica kept : source.getReplicasList()) {
            requireValid(
                    target.getReplicasList().stream()
                            .noneMatch(
                                    replica -> replica.getReplicaId() == kept.getReplicaId() && !replica.equals(kept)),
                    "replicaId=" + kept.getReplicaId() + " changes its address");
        }
    }

    private static void requireOwner(ShardDescriptor shard) {
        requireValid(
                shard.getReplicasList().stream()
                        .anyMatch(replica -> replica.getReplicaId() == shard.getOwnerReplicaId()),
                "ownerReplicaId=" + shard.getOwnerReplicaId() + " is not a replica of shardId=" + shard.getShardId());
    }

    private static List<String> listSortedAddresses(List<Replica> replicas) {
        return replicas.stream().map(Replica::getAddress).sorted().toList();
    }

    private static void requireValid(boolean valid, String reason) {
        if (!valid) {
            throw createRejection(reason);
        }
    }

    private static RpcException createRejection(String reason) {
        return new RpcException(RpcStatus.REJECTED, "partition change rejected: " + reason);
    }
}
