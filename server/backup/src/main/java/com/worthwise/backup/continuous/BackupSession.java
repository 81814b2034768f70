package com.worthwise.backup.continuous;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.ClockHistory;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The exports and manifests of one coordinator on one timeline. It ends when another writer has written a manifest, because
 * retention may then delete what its unfinished exports have uploaded.
 */
final class BackupSession {
    /** How long a round waits for its exports before it writes the manifest without the late ones. */
    private static final Duration MAX_EXPORT_WAIT = Duration.ofSeconds(4);
    /** With one interval, the time between the manifests of two coordinators that counts as elapsed. */
    private static final Duration MAX_ELECTION_TIME = Duration.ofSeconds(30);

    private final BackupContext context;
    private final Bucket bucket;
    private final Tasks tasks;
    private final Timeline timeline;
    private final long writerId;
    private final ChainTable partitions = new ChainTable();
    private final ChainTable vectors = new ChainTable();

    /** By partition ID or shard ID, which the controller takes from one counter. */
    private final Map<Long, ExportStream> streamsById = new TreeMap<>();

    private final Map<Long, String> failuresByPartitionId = new TreeMap<>();
    private final Retention retention;
    /** The monotonic time of each offer of the next manifest, by its {@code time_millis}. */
    private final Map<Long, Long> offerMillisByTime = new HashMap<>();

    private BackupManifest newest;
    /** The monotonic time at which this session created {@link #newest}, or first read it. */
    private long newestMonotonicMillis;

    private long damageMillis;
    private final Map<Class<?>, WrittenList> writtenListsByType = new HashMap<>();

    private record WrittenList(MessageLite list, ObjectReference object) {}

    /** {@code bucket} has a scope of its own, which {@link #close} cancels. */
    BackupSession(BackupContext context, Bucket bucket, Timeline timeline, BackupManifest newest) {
        this.context = context;
        this.bucket = bucket;
        this.timeline = timeline;
        this.newest = newest;
        tasks = bucket.tasks();
        writerId = tasks.generateId();
        newestMonotonicMillis = context.getClock().getMonotonicMillis();
        retention = new Retention(bucket, context.getSettings().retention(), context.getClock());
        adoptChains(newest.getPartitionsList(), partitions);
        adoptChains(newest.getVectorsList(), vectors);
    }

    /** Takes in the newest manifest of the bucket, and returns false if this session must end. */
    boolean continuesAfter(BackupManifest manifest, Timeline currentTimeline) {
        boolean continues = currentTimeline.equals(timeline)
                && (manifest.equals(newest)
                        || (manifest.getWriterId() == writerId && manifest.getSequence() > newest.getSequence()));
        if (continues && !manifest.equals(newest)) {
            newest = manifest;
            newestMonotonicMillis = offerMillisByTime.getOrDefault(
                    manifest.getTimeMillis(), context.getClock().getMonotonicMillis());
            offerMillisByTime.clear();
        }
        return continues;
    }

    /** Writes every object anew that a manifest before {@code newDamageMillis} can have referred to. */
    void replaceObjectsBefore(long newDamageMillis) {
        if (newDamageMillis > damageMillis) {
            damageMillis = newDamageMillis;
            writtenListsByType.clear();
        }
    }

    void close() {
        tasks.cancel();
    }

    /** Returns one of the current failures of exports and of retention, or an empty string. */
    String getFailure() {
        return Stream.of(
                        failuresByPartitionId.values().stream(),
                        streamsById.values().stream().map(ExportStream::getFailure),
                        Stream.of(retention.getFailure()))
                .flatMap(failures -> failures)
                .filter(failure -> !failure.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** A manifest that was offered to the bucket, and the last round whose exports are all in it. */
    record Offer(BackupManifest manifest, long completeRoundNumber) {}

    /**
     * @param successorTimelineId the timeline that has superseded the cluster, or 0
     * @param lastRoundNumber the first round that starts after the cluster's last acknowledged write
     */
    record HandOver(long successorTimelineId, long lastRoundNumber) {}

    /** Runs the exports of one round, and offers the next manifest if every key has a chain. */
    CompletableFuture<Optional<Offer>> runRound(long roundNumber, HandOver handOver) {
        retention.startPassIfDue(newest, context.getClock().getMonotonicMillis() - newestMonotonicMillis);
        long startMillis = context.getPeers().getWallClockMillis();
        List<PartitionRoute> routes = context.getNode().router().listRoutes();
        removeObsoleteStreams(routes);
        CompletableFuture<?> exports = Futures.collectResults(routes.stream()
                .map(route -> exportPartition(route, roundNumber, startMillis))
                .toList());
        return CompletableFuture.anyOf(exports, tasks.waitFor(MAX_EXPORT_WAIT))
                .thenCompose(_ -> !Chains.coversAllKeys(partitions.listChains())
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : writeControllerLists()
                                .thenCompose(lists -> resolveModels().thenCompose(models -> {
                                    Offer offer = new Offer(
                                            createManifest(lists, models, handOver),
                                            Math.min(
                                                    partitions.getCompleteRoundNumber(),
                                                    vectors.getCompleteRoundNumber()));
                                    return bucket.offerManifest(offer.manifest())
                                            .thenApply(_ -> Optional.of(offer));
                                })));
    }

    private CompletableFuture<Boolean> exportPartition(PartitionRoute route, long roundNumber, long startMillis) {
        long partitionId = route.getPartitionId();
        return BackupContext.callLeader(
                        tasks,
                        route.getClient(),
                        LogMethods.GET_PARTITION,
                        GetPartitionRequest.newBuilder()
                                .setPartitionId(partitionId)
                                .setLinearizable(true)
                                .build())
                .thenCompose(response -> {
                    PartitionDescriptor partition = response.getPartition();
                    context.getNode().router().learnDescriptor(partition);
                    failuresByPartitionId.remove(partitionId);
                    ExportStream.Round round = new ExportStream.Round(
                            roundNumber,
                            newest.getSequence(),
                            startMillis,
                            timeline.getTimelineId(),
                            damageMillis,
                            response.getAppliedVersion());
                    List<CompletableFuture<Boolean>> exports = new ArrayList<>();
                    exports.add(streamsById
                            .computeIfAbsent(partitionId, _ -> new ExportStream(context, bucket, Role.LOG, partitions))
                            .exportChanges(
                                    round,
                                    partition.getRange().getStartKey(),
                                    List.of(Replica.newBuilder()
                                            .setReplicaId(partitionId)
                                            .setAddress(response.getLeaderAddress())
                                            .build())));
                    for (ShardDescriptor shard : partition.getShardsList()) {
                        if (shard.getStore() == Role.VECTOR) {
                            // The owner comes first, because a follower can lack a vector that is embedded.
                            List<Replica> replicas = shard.getReplicasList().stream()
                                    .sorted(Comparator.comparing(
                                            replica -> replica.getReplicaId() != shard.getOwnerReplicaId()))
                                    .toList();
                            exports.add(streamsById
                                    .computeIfAbsent(
                                            shard.getShardId(),
                                            _ -> new ExportStream(context, bucket, Role.VECTOR, vectors))
                                    .exportChanges(round, shard.getRange().getStartKey(), replicas));
                        }
                    }
                    return Futures.collectResults(exports).thenApply(_ -> true);
                })
                .exceptionally(failure -> {
                    failuresByPartitionId.put(
                            partitionId,
                            "partition " + partitionId + " does not answer: " + Tasks.describeFailure(failure));
                    return true;
                });
    }

    /** A stream stays until its increment has ended, because that can still add objects to the next manifest. */
    private void removeObsoleteStreams(List<PartitionRoute> routes) {
        Set<Long> currentIds = new HashSet<>();
        for (PartitionRoute route : routes) {
            currentIds.add(route.getPartitionId());
            Optional.ofNullable(route.getDescriptor())
                    .ifPresent(partition ->
                            partition.getShardsList().forEach(shard -> currentIds.add(shard.getShardId())));
        }
        failuresByPartitionId.keySet().retainAll(currentIds);
        streamsById
                .entrySet()
                .removeIf(entry ->
                        !currentIds.contains(entry.getKey()) && entry.getValue().tryClose());
    }

    /** Returns the record of the embedder {@code default}, followed by those of the other embedders that have or can get a chain. */
    private CompletableFuture<List<ModelRecord>> resolveModels() {
        Set<String> embedders = new TreeSet<>(Set.of(EmbedderNames.DEFAULT));
        vectors.listChains().forEach(chain -> embedders.add(chain.getEmbedder()));
        context.getNode().router().listRoutes().stream()
                .flatMap(route -> Stream.ofNullable(route.getDescriptor()))
                .forEach(partition -> embedders.add(ShardTables.getEmbedder(partition)));
        return Futures.collectResults(embedders.stream()
                .map(embedder -> context.getModels().resolveModel(tasks, embedder))
                .toList());
    }

    /** Returns a manifest that has only the API keys and the limits of workspaces. */
    private CompletableFuture<BackupManifest.Builder> writeControllerLists() {
        BackupManifest.Builder manifest = BackupManifest.newBuilder();
        return context.callController(tasks, ControlMethods.LIST_API_KEYS, Empty.getDefaultInstance())
                .thenCompose(this::writeIfChanged)
                .thenApply(manifest::setApiKeys)
                .thenCompose(_ -> context.callController(tasks, TenantMethods.LIST_LIMITS, Empty.getDefaultInstance()))
                .thenCompose(limits -> {
                    if (limits.getLimitsCount() > 0) {
                        return writeIfChanged(limits).thenApply(manifest::setWorkspaceLimits);
                    }
                    // Retention deletes an object that a manifest has omitted.
                    writtenListsByType.remove(WorkspaceLimitsList.class);
                    return CompletableFuture.completedFuture(manifest);
                });
    }

    private CompletableFuture<ObjectReference> writeIfChanged(MessageLite list) {
        WrittenList written = writtenListsByType.get(list.getClass());
        return written != null && written.list().equals(list)
                ? CompletableFuture.completedFuture(written.object())
                : bucket.writeObject(newest.getSequence(), list.toByteString()).thenApply(object -> {
                    writtenListsByType.put(list.getClass(), new WrittenList(list, object));
                    return object;
                });
    }

    private BackupManifest createManifest(BackupManifest.Builder lists, List<ModelRecord> models, HandOver handOver) {
        BackupManifest.Builder manifest = lists.setSequence(newest.getSequence() + 1)
                .setWriterId(writerId)
                .setTimeline(timeline)
                .addAllPartitions(partitions.listChains())
                .addAllVectors(vectors.listChains())
                .setModel(models.getFirst())
                .addAllNamedModels(models.subList(1, models.size()))
                .setMinPendingSequence(streamsById.values().stream()
                        .mapToLong(ExportStream::getMinPendingSequence)
                        .reduce(newest.getSequence(), Math::min))
                .setOldestSequence(newest.getOldestSequence())
                .setOldestTimeMillis(newest.getOldestTimeMillis());
        if (partitions.getCompleteRoundNumber() >= handOver.lastRoundNumber()) {
            manifest.setSuccessorTimelineId(handOver.successorTimelineId());
        }
        long nowMillis = context.getClock().getMonotonicMillis();
        ClockHistory.setTime(
                manifest,
                newest,
                context.getPeers().getWallClockMillis(),
                nowMillis - newestMonotonicMillis,
                newest.getWriterId() == writerId
                        ? 0
                        : context.getSettings()
                                .interval()
                                .plus(MAX_ELECTION_TIME)
                                .toMillis());
        offerMillisByTime.put(manifest.getTimeMillis(), nowMillis);
        BackupManifest oldest = newest.getSequence() == 0 ? manifest.build() : retention.getOldestRetained();
        if (oldest.getSequence() > manifest.getOldestSequence()) {
            manifest.setOldestSequence(oldest.getSequence()).setOldestTimeMillis(oldest.getTimeMillis());
        }
        return manifest.build();
    }

    /** The versions of another timeline can name other writes, so its chains are not continued. */
    private void adoptChains(List<ObjectChain> chains, ChainTable table) {
        chains.stream()
                .filter(chain -> chain.getTimelineId() == timeline.getTimelineId())
                .forEach(chain -> table.putChain(chain, 0, table.getRevision()));
    }
}
