package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One round of maintenance of a {@link CodeIndex}: it splits clusters and recomputes their centroids, and then finds
 * the nearest cluster of their members and of new entries. It works on copies, so it may run concurrently with
 * searches, additions and removals. Its result does not depend on the order or the threads of its tasks.
 */
public final class MaintenancePlan {
    private static final int MOVES_PER_TASK = 512;

    final List<Refinement> refinements = new ArrayList<>();
    final Int2ObjectMap<Move> movesByEntryId = new Int2ObjectLinkedOpenHashMap<>();
    final Map<Integer, byte[]> centroidsByClusterId = new LinkedHashMap<>();

    private final CentroidRouter router;
    private boolean refinementStarted;
    private boolean assignmentStarted;

    MaintenancePlan(CentroidRouter router) {
        this.router = router;
    }

    /**
     * Returns the tasks of the next stage, or none if the plan is ready to be applied. They take a few milliseconds
     * each and may run in parallel. Their completion must happen before the next call.
     */
    public List<Runnable> createNextTasks() {
        if (!refinementStarted && !refinements.isEmpty()) {
            refinementStarted = true;
            return refinements.stream()
                    .<Runnable>map(refinement -> () -> computeParts(refinement))
                    .toList();
        }
        if (assignmentStarted) {
            return List.of();
        }
        assignmentStarted = true;
        refinements.forEach(this::registerParts);
        router.updateGroups();
        List<Move> moves = List.copyOf(movesByEntryId.values());
        List<Runnable> tasks = new ArrayList<>();
        for (int start = 0; start < moves.size(); start += MOVES_PER_TASK) {
            List<Move> batch = moves.subList(start, Math.min(moves.size(), start + MOVES_PER_TASK));
            tasks.add(() -> computeTargets(batch));
        }
        return tasks;
    }

    /** Runs all tasks on the calling thread. */
    public void computeMoves() {
        for (List<Runnable> tasks = createNextTasks(); !tasks.isEmpty(); tasks = createNextTasks()) {
            tasks.forEach(Runnable::run);
        }
    }

    private void computeParts(Refinement refinement) {
        if (refinement.clusterId != NO_CLUSTER && refinement.members.size() < Clustering.MIN_SIZE) {
            return;
        }
        CodeList members = new CodeList(router.getCodec().getWordsPerPlane(), refinement.members.size());
        refinement.members.forEach(move -> members.addEntry(members.getSize(), move.signCode));
        for (CodeList part : ClusterSplitter.splitMembers(members, Clustering.SPLIT_SIZE)) {
            refinement.parts.add(new Part(part, router.getCodec().encodeRotatedVector(part.sumSigns())));
        }
    }

    private void registerParts(Refinement refinement) {
        if (refinement.parts.isEmpty()) {
            router.removeCentroid(refinement.clusterId);
        }
        CodeList partSignCodes = new CodeList(router.getCodec().getWordsPerPlane());
        int clusterId = refinement.clusterId;
        for (Part part : refinement.parts) {
            if (clusterId == NO_CLUSTER) {
                clusterId = router.addCentroid(part.centroid);
            } else {
                router.replaceCentroid(clusterId, part.centroid);
            }
            centroidsByClusterId.put(clusterId, part.centroid);
            partSignCodes.addEntry(clusterId, router.getCodec().readSignCode(part.centroid, 0));
            for (int position = 0; position < part.members.getSize(); position++) {
                refinement.members.get(part.members.getEntryId(position)).primaryId = clusterId;
            }
            clusterId = NO_CLUSTER;
        }
        refinement.secondaryMembers.forEach(move -> move.secondaryChoices = partSignCodes);
    }

    private void computeTargets(List<Move> batch) {
        CentroidRouter.Lookup lookup = router.new Lookup();
        for (Move move : batch) {
            if (move.primaryId != NO_CLUSTER && !router.hasCentroid(move.primaryId)) {
                move.primaryId = NO_CLUSTER;
            }
            move.fallbackId = move.primaryId;
            if (move.lookupDue) {
                move.primaryId = lookup.findNearestCluster(move.signCode, move.primaryId);
                move.secondaryId = move.primaryId == NO_CLUSTER
                        ? NO_CLUSTER
                        : lookup.findSecondaryCluster(move.signCode, move.primaryId, null);
            } else if (move.secondaryChoices != null) {
                move.secondaryId = lookup.findSecondaryCluster(move.signCode, move.primaryId, move.secondaryChoices);
            }
        }
        dropWeakSecondaries(batch.stream()
                .filter(move -> move.lookupDue && move.secondaryId != NO_CLUSTER)
                .toList());
    }

    private void dropWeakSecondaries(List<Move> moves) {
        long[] order = new long[moves.size()];
        for (int index = 0; index < order.length; index++) {
            Move move = moves.get(index);
            order[index] =
                    Ranking.packRanked(-router.scoreSecondary(move.signCode, move.primaryId, move.secondaryId), index);
        }
        Arrays.sort(order);
        for (int rank = order.length * Clustering.SECONDARY_PERCENT / 100; rank < order.length; rank++) {
            moves.get((int) order[rank]).secondaryId = NO_CLUSTER;
        }
    }

    /**
     * @param members the primary entries of {@code clusterId}, or with NO_CLUSTER those that seed the index
     * @param secondaryMembers empty unless the cluster is split or dissolved
     * @param parts the result, which is empty if the cluster is dissolved
     */
    record Refinement(int clusterId, List<Move> members, List<Move> secondaryMembers, List<Part> parts) {
        Refinement(int clusterId, List<Move> members, List<Move> secondaryMembers) {
            this(clusterId, members, secondaryMembers, new ArrayList<>());
        }
    }

    /** The entry IDs of {@code members} are indexes of the refinement's members. */
    record Part(CodeList members, byte[] centroid) {}
}
