package com.worthwise.backup.operation;

import com.google.protobuf.BoolValue;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.job.ReadJobs;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.runtime.Futures;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a forced recovery continues a partition from its best replica or from the newest restore point. It selects the
 * restore point only if that loses nothing which the replica would keep. Confined to the backup's loop.
 */
public final class SurvivorComparison {
    private static final Logger LOGGER = LoggerFactory.getLogger(SurvivorComparison.class);

    /** Bounds the read of the manifest, and the wait of one request for the check of the objects. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(8);

    /** How long the result of a check stays for a repeated command. */
    private static final Duration CHECK_LIFETIME = Duration.ofMinutes(10);

    private final BackupContext context;
    private final URI url;
    private final Tasks tasks;
    private final Map<Long, CompletableFuture<Boolean>> checksByPartitionId = new HashMap<>();
    private CompletableFuture<?> lastCheck = CompletableFuture.completedFuture(true);

    /** How the writes of a chain relate to the acknowledged writes of a survivor. */
    private enum Relation {
        EQUAL,
        /** The chain has all of the survivor's writes, and others. */
        NEWER,
        /** The survivor can have a write that the chain lacks. */
        INCOMPLETE
    }

    public SurvivorComparison(BackupContext context, URI url, Tasks tasks) {
        this.context = context;
        this.url = url;
        this.tasks = tasks;
    }

    /** Implements {@code BackupMethods.COMPARE_SURVIVOR}. */
    public CompletableFuture<BoolValue> compareSurvivor(SurvivorHistory survivor) {
        long partitionId = survivor.getLocation().getPartitionId();
        Bucket bucket = context.openBucket(url, tasks);
        return tasks.runWithTimeout(
                        url.toString(),
                        STEP_TIMEOUT,
                        () -> bucket.readNewestManifest()
                                .thenCompose(newest -> RestorePoints.resolvePoint(bucket, newest)))
                .thenCompose(point -> {
                    List<ObjectChain> chains = listChains(point, survivor);
                    return isOwnHistory(chains) && (isNewer(chains, survivor) || needsExtension(chains, survivor))
                            ? waitForCheck(bucket, survivor, chains)
                            : CompletableFuture.completedFuture(false);
                })
                .handle((newer, failure) -> {
                    if (failure != null) {
                        throw Tasks.createRejection(
                                "the backup can have writes that the replicas of partition " + partitionId
                                        + " lack, but " + Tasks.describeFailure(failure)
                                        + ". Repeat the command. To give those writes up, first restart the log nodes without backup.url");
                    }
                    return BoolValue.of(newer);
                });
    }

    /** Returns true if {@code chains} have every acknowledged write of {@code survivor}, and one of them has more. */
    static boolean isNewer(List<ObjectChain> chains, SurvivorHistory survivor) {
        List<Relation> relations = chains.stream()
                .map(chain -> compareChain(
                        chain, followsSplit(chain, chains) ? selectWritesAfterSplit(survivor, chain) : survivor))
                .toList();
        return relations.contains(Relation.NEWER) && !relations.contains(Relation.INCOMPLETE);
    }

    /** Returns true if a chain has the writes that the damaged log of a sole member lacks, and that log has all later ones. */
    static boolean needsExtension(List<ObjectChain> chains, SurvivorHistory survivor) {
        if (chains.size() != 1 || survivor.getSoleMemberAddress().isEmpty() || isNewer(chains, survivor)) {
            return false;
        }
        ObjectChain chain = chains.getFirst();
        long lastVersion = survivor.getAppliedVersion();
        long gapEndVersion = 0;
        for (SurvivorHistory.Writes writes : survivor.getUnappliedWritesList()) {
            gapEndVersion = writes.getAfterVersion() > lastVersion ? writes.getAfterVersion() : gapEndVersion;
            lastVersion = Math.max(lastVersion, writes.getLastVersion());
            if (isOfDeposedLeader(writes, chain)) {
                return false;
            }
        }
        return gapEndVersion > 0
                && chain.getVersion() >= gapEndVersion
                && chain.getVersion() < lastVersion
                && chain.getRecoveryCount()
                        == PartitionEpochs.getRecoveryCount(
                                survivor.getLocation().getEpoch());
    }

    /** A part whose export is late keeps the chain from before the split, which is of an earlier round than the other part's. */
    private static boolean followsSplit(ObjectChain chain, List<ObjectChain> chains) {
        return chains.size() > 1
                && chains.stream().allMatch(other -> other.getCompleteMillis() <= chain.getCompleteMillis());
    }

    /** A write that was evaluated for the undivided range either precedes the split, and so is in {@code chain}, or was never committed. */
    private static SurvivorHistory selectWritesAfterSplit(SurvivorHistory survivor, ObjectChain chain) {
        return survivor.toBuilder()
                .clearUnappliedWrites()
                .addAllUnappliedWrites(survivor.getUnappliedWritesList().stream()
                        .filter(writes ->
                                !writes.getRange().equals(survivor.getLocation().getRange())
                                        && KeyRanges.isOverlapping(writes.getRange(), chain.getRange()))
                        .toList())
                .build();
    }

    private static Relation compareChain(ObjectChain chain, SurvivorHistory survivor) {
        long version = chain.getVersion();
        if (chain.getRecoveryCount()
                        < PartitionEpochs.getRecoveryCount(
                                survivor.getLocation().getEpoch())
                || version < survivor.getAppliedVersion()) {
            return Relation.INCOMPLETE;
        }
        long lastVersion = survivor.getAppliedVersion();
        boolean hasGap = false;
        for (SurvivorHistory.Writes writes : survivor.getUnappliedWritesList()) {
            hasGap |= writes.getAfterVersion() > lastVersion;
            if (writes.getAfterVersion() == lastVersion && isOfDeposedLeader(writes, chain)) {
                return Relation.NEWER;
            }
            lastVersion = Math.max(lastVersion, writes.getLastVersion());
        }
        if (version < lastVersion) {
            return Relation.INCOMPLETE;
        }
        return version > lastVersion || hasGap ? Relation.NEWER : Relation.EQUAL;
    }

    /** The chain's version is committed. So an entry in which another leadership assigns it is not, and neither is any later one. */
    private static boolean isOfDeposedLeader(SurvivorHistory.Writes writes, ObjectChain chain) {
        return writes.getAfterVersion() < chain.getVersion()
                && chain.getVersion() <= writes.getLastVersion()
                && writes.getWriterId() != 0
                && chain.getVersionWriterId() != 0
                && writes.getWriterId() != chain.getVersionWriterId();
    }

    /** Omits the chains of the descendants that survive, because those keep their keys although {@code survivor} has missed a split. */
    private static List<ObjectChain> listChains(BackupManifest manifest, SurvivorHistory survivor) {
        KeyRange range = survivor.getLocation().getRange();
        List<ObjectChain> chains = new ArrayList<>(Chains.selectRange(manifest.getPartitionsList(), range));
        for (PartitionLocation other : survivor.getOtherSurvivorsList()) {
            if (KeyRanges.containsKey(range, other.getRange().getStartKey())) {
                chains.removeIf(chain -> KeyRanges.containsRange(other.getRange(), chain.getRange()));
            }
        }
        return chains;
    }

    /** An operator has given up the writes of any other timeline, or they belong to another cluster. */
    private boolean isOwnHistory(List<ObjectChain> chains) {
        Timeline own = context.getNode().timeline().getBucketTimeline();
        return chains.stream()
                .map(ObjectChain::getTimelineId)
                .allMatch(timelineId -> timelineId == own.getTimelineId()
                        || own.getAncestorIdsList().contains(timelineId));
    }

    /** A replacement cannot be undone, so every object is read first. One check runs at a time, and it outlasts the request. */
    private CompletableFuture<Boolean> waitForCheck(Bucket bucket, SurvivorHistory survivor, List<ObjectChain> chains) {
        long partitionId = survivor.getLocation().getPartitionId();
        CompletableFuture<Boolean> check = checksByPartitionId.get(partitionId);
        if (check == null || check.isCompletedExceptionally()) {
            CompletableFuture<Boolean> started = lastCheck
                    .thenCompose(_ -> checkObjects(bucket, partitionId, chains))
                    .thenCompose(intact -> intact && needsExtension(chains, survivor)
                            ? new ChainExtension(context, bucket, survivor).extendChain(chains.getFirst())
                            : CompletableFuture.completedFuture(intact));
            checksByPartitionId.put(partitionId, started);
            lastCheck = started.exceptionally(_ -> false);
            lastCheck
                    .thenCompose(_ -> tasks.waitFor(CHECK_LIFETIME))
                    .thenRun(() -> checksByPartitionId.remove(partitionId, started));
            check = started;
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Futures.forwardOutcome(check, result);
        tasks.waitFor(STEP_TIMEOUT)
                .thenRun(() -> result.completeExceptionally(Tasks.createRejection(
                        "the check of its " + Chains.sumBytes(chains) + " bytes is still running")));
        return result;
    }

    private static CompletableFuture<Boolean> checkObjects(Bucket bucket, long partitionId, List<ObjectChain> chains) {
        List<ObjectReference> roots = chains.stream()
                .flatMap(chain -> chain.getObjectsList().stream())
                .distinct()
                .toList();
        List<String> problems = new ArrayList<>();
        return ReadJobs.recordRejection(
                        Chains.listDataObjects(bucket, roots, _ -> true)
                                .thenCompose(objects -> ReadJobs.checkObjects(bucket, objects))
                                .thenAccept(problems::addAll),
                        problems::add)
                .thenApply(_ -> {
                    if (!problems.isEmpty()) {
                        LOGGER.error(
                                "partition {} continues from a replica, because its newer backup cannot be restored: {}",
                                partitionId,
                                problems.getFirst());
                    }
                    return problems.isEmpty();
                });
    }
}
