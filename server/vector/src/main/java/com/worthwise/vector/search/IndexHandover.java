package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the searches of a very large workspace on the replicas that have its index. Methods are thread-safe, and the polls run on
 * the replica's loop.
 *
 * <ul>
 *   <li>A replica without the index refuses the workspace's searches while a peer has it.
 *   <li>The source of a split releases its index if a target on its node lacks the memory, and a peer keeps it. That is the
 *       first replica to load it, or of several the one with the lowest ID. Each part has a replica on another node than that.
 * </ul>
 */
final class IndexHandover {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexHandover.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** A source loads its index again after this long without a target or a peer's index. That can evict the targets' indexes. */
    private static final long RELOAD_DELAY_MILLIS = 10_000;
    /** A refused target begins its load within this time after the release. */
    private static final long LOAD_DELAY_MILLIS = 5000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final ReplicaIndexes indexes;
    private final LongFunction<@Nullable ReplicaIndexes> findLocalReplica;
    private final Map<ByteString, WorkspaceState> states = new ConcurrentHashMap<>();
    private boolean scheduled;

    /** The times are monotonic. */
    private static final class WorkspaceState {
        boolean polling;
        /** True if the last poll found a peer with the index. */
        volatile boolean peerHasIndex;
        /** True if the last poll found no peer that keeps the index, and none that loads it. */
        volatile boolean mustKeepIndex;

        volatile long keeperMillis = NEVER;
        volatile long targetMillis = NEVER;
        volatile long refusedTargetMillis = NEVER;
        volatile long releaseMillis = NEVER;
    }

    IndexHandover(
            SearchContext context,
            ReplicaHandle replica,
            ReplicaIndexes indexes,
            LongFunction<@Nullable ReplicaIndexes> findLocalReplica) {
        this.context = context;
        this.replica = replica;
        this.indexes = indexes;
        this.findLocalReplica = findLocalReplica;
    }

    /** Call it on the loop when an index begins to load. The polls end once the replica neither has nor lacks an index. */
    void schedulePoll() {
        if (!scheduled) {
            scheduled = true;
            replica.getLoop().schedule(POLL_INTERVAL, this::pollWorkspaces);
        }
    }

    /** Returns true if the workspace's searches belong on a peer. */
    boolean isLeftToPeer(ByteString workspaceKey) {
        WorkspaceState state = states.get(workspaceKey);
        return state != null && state.peerHasIndex && indexes.findLoadedWorkspace(workspaceKey) == null;
    }

    /** Returns true while the memory of the workspace's index belongs to the targets of a split. */
    boolean isReleased(ByteString workspaceKey) {
        WorkspaceState state = states.get(workspaceKey);
        return state != null
                && state.releaseMillis != NEVER
                && getNowMillis() - Math.min(state.targetMillis, state.keeperMillis) < RELOAD_DELAY_MILLIS;
    }

    /** Returns true if this target was refused an index for which a source on its node is about to release the memory. */
    boolean awaitsMemory() {
        return indexes.listVeryLargeWorkspaces().stream()
                .filter(indexes::isRefused)
                .anyMatch(key -> listLocalSources().stream().anyMatch(source -> source.isReleasing(key)));
    }

    private boolean isReleasing(ByteString workspaceKey) {
        WorkspaceState state = states.get(workspaceKey);
        return state != null
                && (indexes.isRefused(workspaceKey)
                        ? getNowMillis() - state.releaseMillis < LOAD_DELAY_MILLIS
                        : !state.mustKeepIndex);
    }

    private void recordTarget(ByteString workspaceKey, boolean refused) {
        WorkspaceState state = states.get(workspaceKey);
        if (state != null) {
            state.targetMillis = getNowMillis();
            state.refusedTargetMillis = refused ? state.targetMillis : state.refusedTargetMillis;
        }
    }

    private void pollWorkspaces() {
        scheduled = false;
        Set<ByteString> workspaceKeys = indexes.listVeryLargeWorkspaces();
        states.keySet().retainAll(workspaceKeys);
        for (ByteString key : workspaceKeys) {
            WorkspaceState state = states.computeIfAbsent(key, _ -> new WorkspaceState());
            listLocalSources().forEach(source -> source.recordTarget(key, indexes.isRefused(key)));
            if (indexes.findLoadedWorkspace(key) != null && !hasRefusedTarget(state)) {
                state.peerHasIndex = false;
                state.mustKeepIndex = false;
            } else if (!state.polling) {
                state.polling = true;
                new PeerIndexes(replica, context, key).readPeerState(peers -> handlePeers(key, state, peers));
            }
        }
        if (indexes.hasWorkspaces()) {
            schedulePoll();
        }
    }

    private void handlePeers(ByteString workspaceKey, WorkspaceState state, PeerIndexes.PeerState peers) {
        long peerId = peers.searchableId();
        state.polling = false;
        state.peerHasIndex = peerId != PeerIndexes.NO_PEER;
        // A peer with a higher ID releases its index only after it has seen this one loaded.
        boolean peerKeepsIndex = state.peerHasIndex
                && (Long.compareUnsigned(peerId, replica.getReplicaId()) < 0
                        || indexes.findLoadedWorkspace(workspaceKey) == null);
        state.mustKeepIndex = !peerKeepsIndex && !peers.loading();
        if (!peerKeepsIndex) {
            return;
        }
        state.keeperMillis = getNowMillis();
        if (hasRefusedTarget(state) && !indexes.isRefused(workspaceKey)) {
            LOGGER.info(
                    "the source of a split releases its index for the targets: replicaId={} workspaceKey={} peerId={}",
                    replica.getReplicaId(),
                    KeyRanges.formatKey(workspaceKey),
                    peerId);
            state.releaseMillis = state.keeperMillis;
            indexes.releaseIndex(workspaceKey);
        }
    }

    private boolean hasRefusedTarget(WorkspaceState state) {
        return getNowMillis() - state.refusedTargetMillis < LOAD_DELAY_MILLIS;
    }

    private List<IndexHandover> listLocalSources() {
        ShardDescriptor source = replica.getSourceShard();
        return source == null || !replica.isTransitionTarget()
                ? List.of()
                : source.getReplicasList().stream()
                        .filter(member -> member.getReplicaId() != replica.getReplicaId())
                        .map(member -> findLocalReplica.apply(member.getReplicaId()))
                        .filter(Objects::nonNull)
                        .map(local -> local.handover)
                        .toList();
    }

    private long getNowMillis() {
        return context.clock().getMonotonicMillis();
    }
}
