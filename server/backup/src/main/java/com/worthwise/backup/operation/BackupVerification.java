package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.ObjectNames;
import com.worthwise.backup.bucket.RestorePoints;
import com.worthwise.backup.continuous.BackupCoordinator;
import com.worthwise.backup.job.ReadJobs;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ObjectIndex;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.routing.node.NodeContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every retained manifest, and has the log nodes read and check every object that those refer to. */
final class BackupVerification {
    private static final int MANIFEST_BATCH_COUNT = 16;
    private static final int OBJECTS_PER_JOB = 64;
    private static final int MAX_LISTED_PROBLEM_COUNT = 20;

    private final RestoreCluster cluster;
    private final Bucket bucket;
    private final Set<String> problems = new LinkedHashSet<>();

    /** An object is in consecutive manifests, so the last one's references are all that can occur again. */
    private Set<ObjectReference> visitedObjects = new HashSet<>();

    private long nextSequence;
    private long endSequence;
    private long manifestCount;
    private long objectCount;
    private long byteCount;
    private long problemCount;
    private int jobCount;
    private long lastManifestMillis;
    private long damageMillis;

    BackupVerification(RestoreCluster cluster, Bucket bucket) {
        this.cluster = cluster;
        this.bucket = bucket;
    }

    /**
     * Returns the counts, or fails with the names of the first missing or damaged objects.
     *
     * @param owner the cluster's coordinator, which replaces such objects if the backup is its own
     */
    CompletableFuture<String> verifyBackup(@Nullable BackupCoordinator owner) {
        Phase phase = cluster.startPhase("reading every object", 0, 1);
        return RestorePoints.requireNewest(bucket)
                .thenCompose(newest -> {
                    nextSequence = newest.getOldestSequence();
                    LongConsumer progress = phase.addPart(newest.getSequence() - newest.getOldestSequence() + 1);
                    endSequence = newest.getSequence();
                    return cluster.tasks()
                            .repeatStep(() -> verifyBatch(
                                            Math.min(endSequence, nextSequence + MANIFEST_BATCH_COUNT - 1))
                                    .thenApply(_ -> {
                                        progress.accept(nextSequence - newest.getOldestSequence());
                                        return nextSequence <= endSequence;
                                    }));
                })
                .thenCompose(_ ->
                        problemCount > 0 && owner != null && owner.replaceDamagedObjects(bucket.url(), damageMillis)
                                ? waitForReplacement(owner)
                                : CompletableFuture.completedFuture(""))
                .thenApply(advice -> {
                    requireNoProblem(advice);
                    return "all objects are intact. Restore points: " + manifestCount + ", objects: " + objectCount
                            + ", bytes: " + byteCount;
                });
    }

    /** Checks the objects under {@code roots}, and fails with the names of the first missing or damaged ones. */
    CompletableFuture<?> verifyObjects(List<ObjectReference> roots, Phase phase) {
        List<String> found = new ArrayList<>();
        return Chains.listDataObjects(bucket, roots, visitedObjects::add)
                .thenCompose(objects -> checkInParallel(objects, found, phase.addPart(objects.size())))
                .thenRun(() -> {
                    recordProblems(found);
                    requireNoProblem("");
                });
    }

    /**
     * Returns the outcome for the error message. Only the memory of {@code owner} records the damage, so the operation lasts until a
     * manifest has the new bases: a change of leader then makes the command repeat the verification.
     */
    private CompletableFuture<String> waitForReplacement(BackupCoordinator owner) {
        cluster.startPhase("replacing " + describeProblems(), 1, 1);
        return owner.flushBackup()
                .handle((_, failure) -> failure == null
                        ? ". The newest restore point no longer needs them"
                        : ". They were not replaced, so repeat the verification: " + Tasks.describeFailure(failure));
    }

    private String describeProblems() {
        return "missing or damaged objects: " + problemCount + ". " + String.join("; ", problems);
    }

    private void recordProblems(List<String> found) {
        problemCount += found.size();
        found.stream().limit(MAX_LISTED_PROBLEM_COUNT - problems.size()).forEach(problems::add);
    }

    private void requireNoProblem(String advice) {
        if (problemCount > 0) {
            throw Tasks.createRejection(describeProblems() + advice);
        }
    }

    /** {@code progress} gets the number of objects that are checked. */
    private CompletableFuture<Boolean> checkInParallel(
            List<ObjectReference> objects, List<String> found, LongConsumer progress) {
        AtomicLong checkedCount = new AtomicLong();
        return cluster.tasks()
                .runForEach(
                        objects.stream()
                                .gather(Gatherers.windowFixed(OBJECTS_PER_JOB))
                                .toList(),
                        RestoreCluster.CONCURRENCY,
                        part -> checkObjects(part, found)
                                .thenRun(() -> progress.accept(checkedCount.addAndGet(part.size()))));
    }

    private CompletableFuture<?> verifyBatch(long lastSequence) {
        List<String> found = new ArrayList<>();
        List<ObjectReference> objects = new ArrayList<>();
        List<CompletableFuture<BackupManifest>> reads = LongStream.rangeClosed(nextSequence, lastSequence)
                .mapToObj(bucket::readManifest)
                .toList();
        return cluster.tasks()
                .runForEach(
                        reads,
                        1,
                        read -> ReadJobs.recordRejection(
                                read.thenCompose(manifest -> collectNewObjects(manifest, objects, found)), found::add))
                .thenCompose(_ -> checkInParallel(objects, found, _ -> {}))
                .thenCompose(_ -> found.isEmpty()
                        ? CompletableFuture.completedFuture(BackupManifest.getDefaultInstance())
                        : bucket.readNewestManifest())
                .thenCompose(newest -> {
                    if (newest.getOldestSequence() > nextSequence) {
                        return skipExpiredBatch(newest, found);
                    }
                    nextSequence = lastSequence + 1;
                    manifestCount += reads.size();
                    objectCount += objects.size();
                    byteCount += objects.stream()
                            .mapToLong(ObjectReference::getSizeBytes)
                            .sum();
                    damageMillis = found.isEmpty() ? damageMillis : lastManifestMillis;
                    recordProblems(found);
                    return CompletableFuture.completedFuture(true);
                });
    }

    /**
     * Retention has overtaken the batch, so its objects may be missing by right, unless {@code newest} still has them. The
     * verification continues at the oldest retained manifest, even if that is newer than its start.
     */
    private CompletableFuture<Boolean> skipExpiredBatch(BackupManifest newest, List<String> found) {
        nextSequence = newest.getOldestSequence();
        visitedObjects.clear();
        return Chains.listDataObjects(bucket, Chains.listRoots(newest), object -> {
                    String path = bucket.store().getPath(ObjectNames.getDataName(object));
                    List<String> current = found.stream()
                            .filter(problem -> problem.contains(path))
                            .toList();
                    recordProblems(current);
                    return current.isEmpty();
                })
                .thenApply(_ -> {
                    damageMillis = problemCount == 0 ? damageMillis : newest.getTimeMillis();
                    endSequence = problemCount == 0 ? Math.max(endSequence, nextSequence) : endSequence;
                    return true;
                });
    }

    private CompletableFuture<?> collectNewObjects(
            BackupManifest manifest, List<ObjectReference> objects, List<String> found) {
        List<ObjectReference> roots = Chains.listRoots(manifest);
        lastManifestMillis = manifest.getTimeMillis();
        return cluster.tasks()
                .runForEach(
                        roots.stream()
                                .filter(root -> !visitedObjects.contains(root))
                                .toList(),
                        1,
                        root -> ReadJobs.recordRejection(
                                Chains.listDataObjects(bucket, List.of(root), visitedObjects::add)
                                        .thenAccept(objects::addAll),
                                found::add))
                .thenRun(() -> visitedObjects = new HashSet<>(roots));
    }

    private CompletableFuture<?> checkObjects(List<ObjectReference> objects, List<String> found) {
        BackupJob.Builder job =
                BackupJob.newBuilder().setCheck(ObjectIndex.newBuilder().addAllObjects(objects));
        return cluster.retryStep(() -> cluster.context().runJob(bucket, selectNode(), job, _ -> {}))
                .thenAccept(status -> found.addAll(status.getProblemsList()));
    }

    private String selectNode() {
        NodeContext node = cluster.context().getNode();
        List<String> addresses = Stream.concat(
                        Stream.of(node.environment().getAddress()),
                        node.router().listRoutes().stream()
                                .flatMap(route -> route.getClient().getMemberAddresses().stream()))
                .distinct()
                .toList();
        return addresses.get(jobCount++ % addresses.size());
    }
}
