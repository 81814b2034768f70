package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders the replicas of a shard for a read. Thread-safe.
 *
 * <p>A read goes to a replica in this node's failure domain, because traffic between zones is billed. Without one, or if
 * its node has many more reads in flight, a workspace keeps to one replica, which then has it in its cache. A workspace that
 * spans vector shards is scanned on the node with the fewest reads in flight instead: every replica holds its index, and each
 * search waits for its slowest shard. So is a {@link HotWorkspace}, in its vector and text shards.
 *
 * <p>A replica that refused or lagged is avoided until a probe finds it current, and a silent node until it answers
 * again. Once per {@link #PROBE_INTERVAL_MILLIS}, one read tries a silent node.
 *
 * <p>A node that returns from an outage is behind the log, and after a restart its caches are empty and its code is not
 * compiled. So it gets a {@link SlowStart}, as does a replica that is new or has caught up. The reads of a slow start,
 * like those that try a silent or slow node, are also sent to the next replica at once.
 */
final class ReplicaSelector {
    private static final long PROBE_INTERVAL_MILLIS = 500;
    private static final long AVOIDANCE_MILLIS = 60_000;

    /** These reads compile the code of a restarted node while its replica catches up, and show when it has. */
    private static final double MIN_REPLICA_READ_SHARE = 1.0 / 32;

    private static final long MIN_SLOW_START_OUTAGE_MILLIS = 1000;

    /** A shorter silence can be a garbage collection. */
    private static final long MIN_OUTAGE_MILLIS = 500;

    /** Replicas and shards are replaced over time. The state is a hint, so a full map is simply cleared. */
    private static final int MAX_ENTRY_COUNT = 65_536;

    /** The reads in flight that a node in this failure domain may have beyond those of another replica's node. */
    private static final int NEARBY_READ_MARGIN = 16;

    private static final int SCANS_PER_STANDBY_HINT = 16;
    private static final int READS_PER_HEDGE = 20;
    private static final int MAX_HEDGE_CREDIT = 512 * READS_PER_HEDGE;

    private final Clock clock;
    private final Predicate<String> isNearby;
    private final Map<String, NodeState> nodesByAddress = new ConcurrentHashMap<>();
    private final Map<Long, ReplicaState> replicasById = new ConcurrentHashMap<>();
    private final Map<Long, ShardState> shardsById = new ConcurrentHashMap<>();
    private final AtomicInteger scanCount = new AtomicInteger();
    private final AtomicInteger hedgeCredit = new AtomicInteger(MAX_HEDGE_CREDIT);

    private static final class NodeState {
        final AtomicInteger inFlightReadCount = new AtomicInteger();
        volatile long lastResponseMillis = Long.MIN_VALUE;
        volatile long lastRefusalMillis = Long.MIN_VALUE;
        volatile boolean silent;
        volatile long nextProbeMillis;
        volatile long silenceStartMillis;
        final SlowStart slowStart = new SlowStart(0);

        boolean isSilentFor(long durationMillis, long nowMillis) {
            return silent && nowMillis - silenceStartMillis >= durationMillis;
        }
    }

    private static final class ReplicaState {
        final SlowStart slowStart = new SlowStart(MIN_REPLICA_READ_SHARE);
        volatile long avoidanceEndMillis = Long.MIN_VALUE;
        volatile boolean refusing;
    }

    private static final class ShardState {
        final AtomicInteger readCount = new AtomicInteger();
        final HotWorkspace hotWorkspace = new HotWorkspace();
        volatile Map.Entry<ByteString, Freshness> lastFreshness =
                Map.entry(ByteString.EMPTY, Freshness.getDefaultInstance());
        volatile long nextLagProbeMillis = Long.MIN_VALUE;
    }

    /** {@code isNearby} accepts the addresses in this node's failure domain. */
    ReplicaSelector(Clock clock, Predicate<String> isNearby) {
        this.isNearby = isNearby;
        this.clock = clock;
    }

    /** Counts a read that may be hedged towards the budget of {@link #tryAcquireHedge}. */
    void addHedgeCredit() {
        if (hedgeCredit.get() < MAX_HEDGE_CREDIT) {
            hedgeCredit.incrementAndGet();
        }
    }

    /** Counts a search that is routed to a replica of {@code shard}. */
    void recordSearch(ShardDescriptor shard, ByteString workspaceKey) {
        getShard(shard).hotWorkspace.recordSearch(workspaceKey, clock.getMonotonicMillis());
    }

    List<Replica> orderReplicas(ShardDescriptor shard, ByteString workspaceKey, ReadLatencies latencies) {
        int rotation = computeRotation(shard, workspaceKey);
        int replicaCount = shard.getReplicasCount();
        long nowMillis = clock.getMonotonicMillis();
        List<Replica> ordered = new ArrayList<>(replicaCount);
        registerReplicas(shard);
        int healthyCount = 0;
        int availableCount = 0;
        for (int offset = 0; offset < replicaCount; offset++) {
            Replica replica = getReplica(shard, rotation + offset);
            if (isReplicaAvoided(replica, nowMillis) || isNodeAvoided(replica, nowMillis, healthyCount == 0)) {
                // A node that is silent for a garbage collection is still better than one that is down.
                ordered.add(isInOutage(replica) ? ordered.size() : availableCount++, replica);
            } else {
                ordered.add(healthyCount++, replica);
                availableCount++;
            }
        }
        if (healthyCount > 1 && latencies.isDiverted(workspaceKey, ordered.get(0), ordered.get(1))) {
            Collections.swap(ordered, 0, 1);
        }
        return ordered;
    }

    /** Like {@link #orderReplicas}, but the replica at {@code address} is the first, unless it has refused or lagged. */
    List<Replica> orderReplicasFrom(
            String address, ShardDescriptor shard, ByteString workspaceKey, ReadLatencies latencies) {
        int preferredIndex = findUsableReplica(shard.getReplicasList(), address);
        if (preferredIndex < 0) {
            return orderReplicas(shard, workspaceKey, latencies);
        }
        if (shard.getReplicasCount() == 2) {
            registerReplicas(shard);
            return List.of(shard.getReplicas(preferredIndex), shard.getReplicas(1 - preferredIndex));
        }
        List<Replica> ordered = orderReplicas(shard, workspaceKey, latencies);
        Collections.swap(ordered, 0, ordered.indexOf(shard.getReplicas(preferredIndex)));
        return ordered;
    }

    private int findUsableReplica(List<Replica> replicas, String address) {
        for (int index = 0; index < replicas.size(); index++) {
            Replica replica = replicas.get(index);
            if (replica.getAddress().equals(address)) {
                ReplicaState state = replicasById.get(replica.getReplicaId());
                return state != null && clock.getMonotonicMillis() < state.avoidanceEndMillis ? -1 : index;
            }
        }
        return -1;
    }

    /** For a sample of the calls, returns the responsive replicas that get the workspace's scans only after a failure. */
    List<Replica> sampleStandbys(ShardDescriptor shard, ByteString workspaceKey, @Nullable String readAddress) {
        if (scanCount.incrementAndGet() % SCANS_PER_STANDBY_HINT != 0) {
            return List.of();
        }
        String preferredAddress = readAddress != null
                ? readAddress
                : getReplica(shard, computeRotation(shard, workspaceKey)).getAddress();
        return shard.getReplicasList().stream()
                .filter(replica ->
                        !replica.getAddress().equals(preferredAddress) && !getNode(replica.getAddress()).silent)
                .toList();
    }

    /** Counts a read as in flight on the node of {@code replica} until {@code response} completes, and returns it. */
    <R> CompletableFuture<R> trackRead(Replica replica, CompletableFuture<R> response) {
        AtomicInteger count = getNode(replica.getAddress()).inFlightReadCount;
        count.incrementAndGet();
        response.whenComplete((_, _) -> count.decrementAndGet());
        return response;
    }

    void recordResponse(Replica replica) {
        NodeState node = getNode(replica.getAddress());
        long nowMillis = clock.getMonotonicMillis();
        if (node.isSilentFor(MIN_SLOW_START_OUTAGE_MILLIS, nowMillis)) {
            node.slowStart.restart(nowMillis);
        }
        node.lastResponseMillis = nowMillis;
        node.silent = false;
    }

    boolean isInOutage(Replica replica) {
        return getNode(replica.getAddress()).isSilentFor(MIN_OUTAGE_MILLIS, clock.getMonotonicMillis());
    }

    /** Returns true if a read of {@code first} must not be waited for, and goes to {@code second} at the same time. */
    boolean needsDuplicateRead(Replica first, Replica second, ReadLatencies latencies) {
        long nowMillis = clock.getMonotonicMillis();
        return (!isEstablished(first, nowMillis) || latencies.isMuchSlower(first, second))
                && isEstablished(second, nowMillis)
                && !isReplicaAvoided(second, nowMillis);
    }

    boolean hasRespondedSince(Replica replica, long sinceMillis) {
        return getNode(replica.getAddress()).lastResponseMillis > sinceMillis;
    }

    void recordSilence(String address) {
        NodeState node = getNode(address);
        long nowMillis = clock.getMonotonicMillis();
        if (!node.silent) {
            node.silenceStartMillis = nowMillis;
        }
        node.nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        node.silent = true;
    }

    void avoidReplica(Replica replica) {
        getState(replica).avoidanceEndMillis = clock.getMonotonicMillis() + AVOIDANCE_MILLIS;
    }

    /** Avoids a replica that does not serve, and gives it a slow start once it does. */
    void recordRefusal(Replica replica) {
        avoidReplica(replica);
        getState(replica).refusing = true;
        getNode(replica.getAddress()).lastRefusalMillis = clock.getMonotonicMillis();
    }

    /** Counts recent refusals only, because no probe restores a replica whose shard gets no reads. */
    boolean hasRefusingReplica(PartitionDescriptor partition, String address) {
        long sinceMillis = clock.getMonotonicMillis() - 4 * PROBE_INTERVAL_MILLIS;
        return getNode(address).lastRefusalMillis > sinceMillis
                && partition.getShardsList().stream()
                        .flatMap(shard -> shard.getReplicasList().stream())
                        .anyMatch(replica -> replica.getAddress().equals(address) && getState(replica).refusing);
    }

    void restartSlowStart(Replica replica) {
        getState(replica).slowStart.restart(clock.getMonotonicMillis());
    }

    void restoreReplica(Replica replica) {
        ReplicaState state = getState(replica);
        if (state.refusing) {
            restartSlowStart(replica);
        }
        state.refusing = false;
        state.avoidanceEndMillis = Long.MIN_VALUE;
    }

    boolean hasAvoidedReplica(ShardDescriptor shard) {
        long nowMillis = clock.getMonotonicMillis();
        for (Replica replica : shard.getReplicasList()) {
            if (isReplicaAvoided(replica, nowMillis)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Limits hedges to a small share of reads, so that they cannot amplify an overload. Half of the credit is reserved for
     * the reads that are in flight when a node goes silent.
     */
    boolean tryAcquireHedge(boolean nodeSilent) {
        int minCredit = nodeSilent ? READS_PER_HEDGE : MAX_HEDGE_CREDIT / 2;
        return hedgeCredit.getAndUpdate(credit -> credit >= minCredit ? credit - READS_PER_HEDGE : credit) >= minCredit;
    }

    boolean tryAcquireLagProbe(ShardDescriptor shard) {
        ShardState state = getShard(shard);
        long nowMillis = clock.getMonotonicMillis();
        if (nowMillis < state.nextLagProbeMillis) {
            return false;
        }
        state.nextLagProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        return true;
    }

    void recordFreshness(ShardDescriptor shard, ByteString workspaceKey, Freshness freshness) {
        getShard(shard).lastFreshness = Map.entry(workspaceKey, freshness);
    }

    /** Returns the freshness that {@code shard} last reported, or version 0. That of a vector shard holds for one workspace only. */
    Freshness getLastFreshness(ShardDescriptor shard, ByteString workspaceKey) {
        Map.Entry<ByteString, Freshness> last = getShard(shard).lastFreshness;
        return last.getKey().equals(workspaceKey) || !StoreTrait.PENDING_CHUNKS.appliesTo(shard.getStore())
                ? last.getValue()
                : Freshness.getDefaultInstance();
    }

    private int computeRotation(ShardDescriptor shard, ByteString workspaceKey) {
        if ((StoreTrait.CHUNK_ROWS.appliesTo(shard.getStore())
                        && getShard(shard).hotWorkspace.isHot(workspaceKey))
                || (StoreTrait.SCANS.appliesTo(shard.getStore())
                        && !KeyRanges.containsRange(shard.getRange(), Keys.getPrefixRange(workspaceKey)))) {
            return findLeastBusyRotation(shard);
        }
        // Shard ranges depend on the high bytes of the workspace's hash, so use its low bytes.
        int rotation = (workspaceKey.byteAt(6) & 0xFF) << 8 | (workspaceKey.byteAt(7) & 0xFF);
        for (int offset = 0; offset < shard.getReplicasCount(); offset++) {
            Replica replica = getReplica(shard, rotation + offset);
            if (isNearby.test(replica.getAddress())
                    && countReads(replica) <= countReads(getReplica(shard, rotation)) + NEARBY_READ_MARGIN) {
                return rotation + offset;
            }
        }
        return rotation;
    }

    private int countReads(Replica replica) {
        return getNode(replica.getAddress()).inFlightReadCount.get();
    }

    /** Equally busy nodes alternate. */
    private int findLeastBusyRotation(ShardDescriptor shard) {
        // The Thue-Morse sequence stays even when each search takes several of its elements.
        int firstRotation = Integer.bitCount(getShard(shard).readCount.getAndIncrement());
        int bestRotation = firstRotation;
        int minReadCount = Integer.MAX_VALUE;
        for (int offset = 0; offset < shard.getReplicasCount(); offset++) {
            int readCount = countReads(getReplica(shard, firstRotation + offset));
            if (readCount < minReadCount) {
                minReadCount = readCount;
                bestRotation = firstRotation + offset;
            }
        }
        return bestRotation;
    }

    private static Replica getReplica(ShardDescriptor shard, int rotation) {
        return shard.getReplicas(Math.floorMod(rotation + shard.getShardId(), shard.getReplicasCount()));
    }

    private boolean isReplicaAvoided(Replica replica, long nowMillis) {
        return nowMillis < getState(replica).avoidanceEndMillis;
    }

    /** A replica that appears beside a known one was created by a repair or a move. */
    private void registerReplicas(ShardDescriptor shard) {
        int knownCount = 0;
        for (Replica replica : shard.getReplicasList()) {
            knownCount += replicasById.containsKey(replica.getReplicaId()) ? 1 : 0;
        }
        if (knownCount == 0) {
            shard.getReplicasList().forEach(this::getState);
        } else if (knownCount < shard.getReplicasCount()) {
            shard.getReplicasList().stream()
                    .filter(replica -> !replicasById.containsKey(replica.getReplicaId()))
                    .forEach(this::restartSlowStart);
        }
    }

    private boolean isEstablished(Replica replica, long nowMillis) {
        NodeState node = getNode(replica.getAddress());
        return !node.silent
                && !node.slowStart.isActive(nowMillis)
                && !getState(replica).slowStart.isActive(nowMillis);
    }

    private boolean isNodeAvoided(Replica replica, long nowMillis, boolean isFirstChoice) {
        NodeState node = getNode(replica.getAddress());
        if (node.silent && isFirstChoice && nowMillis >= node.nextProbeMillis) {
            node.nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
            return false;
        }
        SlowStart slowStart = getState(replica).slowStart;
        slowStart = slowStart.isActive(nowMillis) ? slowStart : node.slowStart;
        return node.silent
                || (slowStart.isActive(nowMillis) && !(isFirstChoice && slowStart.tryAcquireRead(nowMillis)));
    }

    private ReplicaState getState(Replica replica) {
        return getOrCreateEntry(replicasById, replica.getReplicaId(), ReplicaState::new);
    }

    private NodeState getNode(String address) {
        return getOrCreateEntry(nodesByAddress, address, NodeState::new);
    }

    private ShardState getShard(ShardDescriptor shard) {
        return getOrCreateEntry(shardsById, shard.getShardId(), ShardState::new);
    }

    private static <K, V> V getOrCreateEntry(Map<K, V> map, K key, Supplier<V> createValue) {
        V value = map.get(key);
        if (value != null) {
            return value;
        }
        clearIfFull(map);
        return map.computeIfAbsent(key, _ -> createValue.get());
    }

    private static void clearIfFull(Map<?, ?> map) {
        if (map.size() >= MAX_ENTRY_COUNT) {
            map.clear();
        }
    }
}
