package com.worthwise.store.feed;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.LostVersions;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaFiles;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the shard table of the partition that holds a replica's range, into a child or a replacement, and keeps the
 * replica's manifest current. It runs on the replica's loop; its getters are thread-safe.
 *
 * <p>Replica IDs are never reused, so a replica is retired for good once a descriptor that is newer than its manifest
 * and holds its start key does not list it.
 */
public final class PartitionTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionTracker.class);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final StoreContext context;
    private final ReplicaFiles files;
    private final EventLoop loop;
    private final Runnable onChange;
    private final long graceMillis;

    private volatile ReplicaManifest manifest;
    private volatile PartitionRoute route;
    private volatile PartitionDescriptor descriptor = PartitionDescriptor.getDefaultInstance();
    private volatile boolean retired;
    private volatile long startVersion = -1;
    private volatile @Nullable ShardDescriptor replacedShard;
    private long replacedAtMillis;
    private long failureCount;

    public PartitionTracker(
            StoreContext context, ReplicaFiles files, ReplicaManifest manifest, EventLoop loop, Runnable onChange) {
        this.context = context;
        this.files = files;
        this.manifest = manifest;
        this.loop = loop;
        this.onChange = onChange;
        graceMillis = context.environment()
                .getSettings()
                .get(StoreSettings.RETIREMENT_GRACE)
                .toMillis();
        route = findRoute(context.router(), manifest.getLocation());
    }

    /** Reads the partition's descriptor and applied version at its leader, linearizably. */
    public static CompletableFuture<GetPartitionResponse> readPartition(PartitionRoute route) {
        return route.readPartition(ATTEMPT_TIMEOUT, TIMEOUT);
    }

    /** Returns the manifest of {@code replicaId} according to {@code partition}, or null if that does not list it. */
    public static @Nullable ReplicaManifest createManifest(
            PartitionDescriptor partition, PartitionRoute route, long replicaId) {
        ReplicaManifest.Builder manifest = ReplicaManifest.newBuilder()
                .setReplicaId(replicaId)
                .setLocation(PartitionLocation.newBuilder()
                        .setPartitionId(partition.getPartitionId())
                        .setEpoch(partition.getEpoch())
                        .setRange(partition.getRange())
                        .addAllMemberAddresses(route.getClient().getMemberAddresses()));
        for (ShardDescriptor shard : ShardTables.listAllShards(partition)) {
            if (hasReplica(shard, replicaId)) {
                return manifest.setShard(shard).build();
            }
        }
        for (ShardTransition transition : partition.getTransitionsList()) {
            for (ShardDescriptor target : transition.getTargetsList()) {
                if (hasReplica(target, replicaId)) {
                    ShardDescriptor source = ShardTables.listAllShards(partition).stream()
                            .filter(shard -> shard.getShardId() == transition.getSourceShardId())
                            .findFirst()
                            .orElseThrow();
                    return manifest.setShard(target).setSourceShard(source).build();
                }
            }
        }
        return null;
    }

    /** Asks the leader, until it answers, for the version that the replica must reach before it serves. */
    public void requestStartVersion() {
        if (retired) {
            return;
        }
        PartitionRoute askedRoute = route;
        Futures.handleOnLoop(
                readPartition(askedRoute),
                loop,
                response -> {
                    learnDescriptor(response.getPartition());
                    if (askedRoute.getPartitionId() != route.getPartitionId() || descriptor.getEpoch() == 0) {
                        loop.schedule(RetryPolicy.BACKGROUND.getDelay(++failureCount), this::requestStartVersion);
                    } else if (!retired) {
                        startVersion = response.getAppliedVersion();
                        onChange.run();
                    }
                },
                _ -> loop.schedule(RetryPolicy.BACKGROUND.getDelay(++failureCount), this::requestStartVersion));
    }

    /** Acts on {@code partition} if it is the newest descriptor of the tracked partition. */
    void learnDescriptor(PartitionDescriptor partition) {
        if (retired
                || partition.getPartitionId() != route.getPartitionId()
                || partition.getEpoch() <= descriptor.getEpoch()
                || partition.getEpoch() < manifest.getLocation().getEpoch()) {
            return;
        }
        context.router().learnDescriptor(partition);
        if (!KeyRanges.containsKey(partition.getRange(), getRange().getStartKey())) {
            followChild(partition);
            return;
        }
        ReplicaManifest next = createManifest(partition, route, manifest.getReplicaId());
        descriptor = partition;
        if (next == null) {
            retired = true;
        } else {
            rememberReplacedShard(next);
            saveManifest(next);
        }
        onChange.run();
    }

    /** Picks up what other roles of the node have learned, and forgets a replaced shard after the grace period. */
    public void pollRoute() {
        PartitionDescriptor cached = route.getDescriptor();
        if (cached != null) {
            learnDescriptor(cached);
        }
        if (!retired && context.router().isSuperseded(route)) {
            followReplacement();
        }
        List<String> members = route.getClient().getMemberAddresses();
        if (!retired && !manifest.getLocation().getMemberAddressesList().containsAll(members)) {
            saveManifest(manifest.toBuilder()
                    .setLocation(manifest.getLocation().toBuilder()
                            .clearMemberAddresses()
                            .addAllMemberAddresses(members))
                    .build());
        }
        if (replacedShard != null && context.getNowMillis() - replacedAtMillis > graceMillis) {
            replacedShard = null;
            onChange.run();
        }
    }

    public ReplicaManifest getManifest() {
        return manifest;
    }

    public long getPartitionEpoch() {
        return manifest.getLocation().getEpoch();
    }

    public KeyRange getRange() {
        return manifest.getShard().getRange();
    }

    public PartitionRoute getRoute() {
        return route;
    }

    /** Returns the newest descriptor seen since the replica was opened or followed a split. Its epoch is 0 if none. */
    public PartitionDescriptor getDescriptor() {
        return descriptor;
    }

    /** Throws CORRUPT if the rows of {@code checkpoint} can reflect writes that a forced recovery has discarded. */
    public void requireNoLostVersion(ReplicaCheckpoint checkpoint) {
        for (LostVersions lost : descriptor.getLostVersionsList()) {
            for (long version : List.of(checkpoint.getAppliedVersion(), checkpoint.getBarrierVersion())) {
                if (containsVersion(lost, version)) {
                    throw new DiskException(
                            DiskException.Kind.CORRUPT,
                            "the rows reflect version=" + version + ", but a forced recovery reset the log to version="
                                    + lost.getAfterVersion(),
                            null);
                }
            }
        }
    }

    /** Returns true if a forced recovery has discarded {@code version}. */
    boolean isLostVersion(long version) {
        return descriptor.getLostVersionsList().stream().anyMatch(lost -> containsVersion(lost, version));
    }

    private static boolean containsVersion(LostVersions lost, long version) {
        return lost.getAfterVersion() < version && version < lost.getBeforeVersion();
    }

    public boolean isRetired() {
        return retired;
    }

    /** Returns a version that includes everything committed before the replica was opened, or -1 until it is known. */
    public long getStartVersion() {
        return startVersion;
    }

    public @Nullable ShardDescriptor getSourceShard() {
        ReplicaManifest current = manifest;
        return current.hasSourceShard() ? current.getSourceShard() : replacedShard;
    }

    private static boolean hasReplica(ShardDescriptor shard, long replicaId) {
        return shard.getReplicasList().stream().anyMatch(replica -> replica.getReplicaId() == replicaId);
    }

    /** Returns the route of {@code location}, whose members can be older than those that the router has. */
    private static PartitionRoute findRoute(PartitionRouter router, PartitionLocation location) {
        PartitionRoute known = router.findRoute(location.getRange().getStartKey());
        return known != null && known.getPartitionId() == location.getPartitionId()
                ? known
                : router.learnLocation(location);
    }

    /** Moves to the partition that now holds the replica's range, if that continues the log which the replica has applied. */
    private void followReplacement() {
        PartitionRoute owner = context.router().findRoute(getRange().getStartKey());
        if (owner == null) {
            return;
        }
        PartitionDescriptor replacement = owner.getDescriptor();
        if (replacement == null) {
            context.router().refreshDescriptor(owner);
        } else if (replacement.getLostVersionsList().stream()
                .anyMatch(lost -> lost.getSourcePartitionId() == route.getPartitionId())) {
            LOGGER.info(
                    "replica follows a forced recovery: replicaId={} partitionId={} newPartitionId={}",
                    manifest.getReplicaId(),
                    route.getPartitionId(),
                    owner.getPartitionId());
            route = owner;
            descriptor = PartitionDescriptor.getDefaultInstance();
            learnDescriptor(replacement);
        } else {
            // If the owner lists this replica ID, the controller assigns it again once it is deleted.
            retired = true;
            onChange.run();
        }
    }

    private void followChild(PartitionDescriptor parent) {
        PartitionLocation child = parent.getChildrenList().stream()
                .filter(location ->
                        KeyRanges.containsKey(location.getRange(), getRange().getStartKey()))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("neither partition " + parent.getPartitionId()
                        + " nor a child holds range " + KeyRanges.formatRange(getRange())));
        LOGGER.info(
                "replica follows a partition split: replicaId={} parentId={} childId={}",
                manifest.getReplicaId(),
                parent.getPartitionId(),
                child.getPartitionId());
        route = findRoute(context.router(), child);
        descriptor = PartitionDescriptor.getDefaultInstance();
        saveManifest(manifest.toBuilder().setLocation(child).build());
        onChange.run();
    }

    private void rememberReplacedShard(ReplicaManifest next) {
        ShardDescriptor previous = manifest.hasSourceShard() ? manifest.getSourceShard() : manifest.getShard();
        if (!next.hasSourceShard() && !next.getShard().getReplicasList().containsAll(previous.getReplicasList())) {
            replacedShard = previous;
            replacedAtMillis = context.getNowMillis();
        }
    }

    private void saveManifest(ReplicaManifest next) {
        // A change of another shard raises the epoch only, and an older epoch on disk is as valid.
        boolean changed = !next.toBuilder()
                .setLocation(next.getLocation().toBuilder()
                        .setEpoch(manifest.getLocation().getEpoch()))
                .build()
                .equals(manifest);
        manifest = next;
        if (changed) {
            files.writeManifest(next);
        }
    }
}
