package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Selects the work of each {@link MaintenancePlan} and applies its results: it moves unclustered entries to clusters,
 * splits a full cluster, refines the clusters in turn and dissolves a depleted one.
 */
final class Clustering {
    /** A cluster is split once it is the primary cluster of this many entries. */
    static final int SPLIT_SIZE = 512;

    /** A cluster with fewer primary entries is dissolved. */
    static final int MIN_SIZE = SPLIT_SIZE / 16;

    /** The share of entries that have a secondary cluster. Each takes the memory of a second sign code. */
    static final int SECONDARY_PERCENT = 65;

    /** A list of this size takes no further secondary entries. Near-duplicates would all choose the same one. */
    private static final int MAX_SECONDARY_LIST_SIZE = 2 * SPLIT_SIZE;

    private static final int CENTROID_BITS = 4;
    private static final int MIN_PLAN_SIZE = 64;
    private static final int MAX_PLAN_SIZE = 16_384;

    private final PostingLists lists;
    private final CentroidRouter router;

    /** The centroids as of the last applied plan, for searches. */
    private final CentroidCodes centroids;

    /** The clusters to refine first, because they are full or depleted. */
    private final BitSet priorityClusterIds = new BitSet();

    /** The entries that were removed since the last plan was created. Their IDs may have been reused. */
    private final BitSet removedEntryIds = new BitSet();

    /** How many entries are due to be reassigned: one for each that was clustered. */
    private int refinementCredit;

    private int lastRefinedClusterId;

    Clustering(VectorCodec codec, PostingLists lists) {
        this.lists = lists;
        VectorCodec centroidCodec = new VectorCodec(codec.getDimensions(), CENTROID_BITS);
        router = new CentroidRouter(centroidCodec);
        centroids = new CentroidCodes(centroidCodec);
    }

    CentroidCodes getCentroids() {
        return centroids;
    }

    /** Call it before {@code entryId} leaves its lists. */
    void recordRemoval(int entryId) {
        removedEntryIds.set(entryId);
        int clusterId = lists.getPrimaryId(entryId);
        if (clusterId != NO_CLUSTER && lists.getPrimaryList(clusterId).getSize() <= MIN_SIZE) {
            priorityClusterIds.set(clusterId);
        }
    }

    /** Unless {@code aboveThreshold}, only full and depleted clusters count. */
    boolean hasWork(boolean aboveThreshold) {
        return !priorityClusterIds.isEmpty()
                || (aboveThreshold && (lists.getUnclusteredCount() >= MIN_PLAN_SIZE || isRefinementDue()));
    }

    MaintenancePlan createPlan(boolean aboveThreshold) {
        removedEntryIds.clear();
        MaintenancePlan plan = new MaintenancePlan(router);
        // Small relative to the index, because the plan does not see the splits that it causes.
        int remainingCount = Math.clamp(lists.getClusteredCount() / 4, MIN_PLAN_SIZE, MAX_PLAN_SIZE);
        for (int clusterId = priorityClusterIds.nextSetBit(0);
                clusterId >= 0 && remainingCount > 0;
                clusterId = priorityClusterIds.nextSetBit(clusterId + 1)) {
            remainingCount -= planRefinement(clusterId, plan);
        }
        List<CodeList> unclustered = aboveThreshold ? lists.getUnclusteredLists() : List.of();
        for (int index = unclustered.size() - 1; index >= 0 && remainingCount > 0; index--) {
            List<Move> moves = planMoves(unclustered.get(index), true, plan);
            if (lists.getClusteredCount() == 0) {
                plan.refinements.add(new MaintenancePlan.Refinement(NO_CLUSTER, moves, List.of()));
            }
            remainingCount -= moves.size();
        }
        for (int count = 0; count < lists.getClusterIdCount() && remainingCount > 0 && isRefinementDue(); count++) {
            lastRefinedClusterId = (lastRefinedClusterId + 1) % lists.getClusterIdCount();
            if (router.hasCentroid(lastRefinedClusterId) && !priorityClusterIds.get(lastRefinedClusterId)) {
                int refinedCount = planRefinement(lastRefinedClusterId, plan);
                refinementCredit -= refinedCount;
                remainingCount -= refinedCount;
            }
        }
        return plan;
    }

    void applyPlan(MaintenancePlan plan) {
        for (MaintenancePlan.Refinement refinement : plan.refinements) {
            if (refinement.clusterId() != NO_CLUSTER) {
                priorityClusterIds.clear(refinement.clusterId());
            }
        }
        plan.centroidsByClusterId.forEach((clusterId, centroid) -> {
            lists.ensureCluster(clusterId);
            centroids.setCode(clusterId, centroid);
        });
        for (Move move : plan.movesByEntryId.values()) {
            if (!removedEntryIds.get(move.entryId)) {
                applyMove(move);
            }
        }
    }

    private boolean isRefinementDue() {
        return refinementCredit >= SPLIT_SIZE && lists.getClusteredCount() > 0;
    }

    /**
     * Plans the split or dissolution of a cluster, or else one step of Lloyd's algorithm for its primary entries.
     * Returns the number of entries in it.
     */
    private int planRefinement(int clusterId, MaintenancePlan plan) {
        boolean full = lists.getPrimaryList(clusterId).getSize() >= SPLIT_SIZE;
        boolean depleted = lists.getPrimaryList(clusterId).getSize() < MIN_SIZE;
        List<Move> members = planMoves(lists.getPrimaryList(clusterId), !full, plan);
        List<Move> secondaryMembers =
                full || depleted ? planMoves(lists.getSecondaryList(clusterId), depleted, plan) : List.of();
        plan.refinements.add(new MaintenancePlan.Refinement(clusterId, members, secondaryMembers));
        return members.size() + secondaryMembers.size();
    }

    private List<Move> planMoves(CodeList list, boolean lookupDue, MaintenancePlan plan) {
        // In a loop of their own, so that the cache misses overlap.
        int[] primaryIds = new int[list.getSize()];
        for (int position = 0; position < primaryIds.length; position++) {
            primaryIds[position] = lists.getPrimaryId(list.getEntryId(position));
        }
        List<Move> moves = new ArrayList<>(list.getSize());
        // Backwards, because a list finds and removes its last entry fastest.
        for (int position = list.getSize() - 1; position >= 0; position--) {
            int entryId = list.getEntryId(position);
            Move created =
                    new Move(entryId, list.readCode(position), primaryIds[position], lists.getSecondaryId(entryId));
            Move move = Objects.requireNonNullElse(plan.movesByEntryId.putIfAbsent(entryId, created), created);
            move.lookupDue |= lookupDue;
            moves.add(move);
        }
        return moves;
    }

    private void applyMove(Move move) {
        boolean isNew = lists.getPrimaryId(move.entryId) == NO_CLUSTER;
        int primaryId = move.primaryId;
        if (move.fallbackId != NO_CLUSTER && lists.getPrimaryList(primaryId).getSize() >= 2 * SPLIT_SIZE) {
            // Otherwise near-duplicates would gather in one cluster again after each split.
            primaryId = move.fallbackId;
        }
        boolean hasSecondary = move.secondaryId != NO_CLUSTER
                && move.secondaryId != primaryId
                && lists.getSecondaryList(move.secondaryId).getSize() < MAX_SECONDARY_LIST_SIZE;
        lists.moveEntry(move.entryId, move.signCode, primaryId, hasSecondary ? move.secondaryId : NO_CLUSTER);
        // Only a new entry causes further work, so maintenance terminates.
        if (isNew && primaryId != NO_CLUSTER) {
            refinementCredit = Math.min(refinementCredit + 1, lists.getClusteredCount());
            if (lists.getPrimaryList(primaryId).getSize() >= SPLIT_SIZE) {
                priorityClusterIds.set(primaryId);
            }
        }
    }
}
