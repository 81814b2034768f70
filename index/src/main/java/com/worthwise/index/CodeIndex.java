package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * The sign codes of a set of vectors, searched by a flat scan while the set is small and as an inverted file when it
 * is large. Searches may run concurrently with each other and with {@link #planMaintenance} only.
 *
 * <p>A new entry goes to an unclustered list, which every search scans. Maintenance moves entries from
 * there to their nearest cluster, splits a full cluster, refines the clusters in turn and dissolves a depleted one. So the index is searchable at
 * every stage of its construction, and follows the data without retraining.
 */
public final class CodeIndex {
    private static final int UNCLUSTERED_LIST_SIZE = 512;
    private static final int MIN_PLAN_SIZE = 64;
    private static final int MAX_PLAN_SIZE = 16_384;
    private static final int NO_LIST = Integer.MAX_VALUE;

    private static final int BOOKKEEPING_BYTES_PER_ENTRY = 12;

    private final int wordCount;
    private final int clusteringThreshold;
    private final CentroidRouter router;
    private final List<CodeList> unclusteredLists = new ArrayList<>();
    private final Clusters clusters;
    private final IntArrayList freeEntryIds = new IntArrayList();

    /** By entry ID: a cluster ID, the bitwise complement of the index of an unclustered list, or NO_LIST. */
    private final IntArrayList listIndexes = new IntArrayList();

    private int unclusteredCount;

    /** How many entries are due to be reassigned: one for each that was clustered. */
    private long refinementCredit;

    private int lastRefinedClusterId;

    /** The clusters to refine first, because they are full or depleted. */
    private final BitSet priorityClusterIds = new BitSet(0);

    /** The clusters whose slices are due to be rebuilt. */
    private final BitSet staleClusterIds = new BitSet(0);

    /** The entries that were removed since the last plan was created. Their IDs may have been reused. */
    private final BitSet removedEntryIds = new BitSet(0);

    /** Creates an empty index that clusters its entries once it has {@code clusteringThreshold} of them. */
    public CodeIndex(VectorCodec codec, int clusteringThreshold) {
        this.wordCount = codec.getWordsPerPlane();
        this.clusteringThreshold = clusteringThreshold;
        router = new CentroidRouter(codec);
        clusters = new Clusters(codec);
    }

    /** Returns the approximate heap bytes of one entry, unused list capacity included. */
    public static int estimateEntryBytes(VectorCodec codec) {
        return codec.getWordsPerPlane() * Long.BYTES * 9 / 8 + BOOKKEEPING_BYTES_PER_ENTRY;
    }

    public int getEntryCount() {
        return listIndexes.size() - freeEntryIds.size();
    }

    /** Returns the number of entries that every search scans. */
    public int getUnclusteredCount() {
        return unclusteredCount;
    }

    /** Adds a result of {@link VectorCodec#readSignCode} and returns its ID. IDs are dense, and reused after removal. */
    public int addEntry(long[] signCode) {
        int entryId = freeEntryIds.isEmpty() ? listIndexes.size() : freeEntryIds.popInt();
        if (entryId == listIndexes.size()) {
            listIndexes.add(0);
        }
        addUnclusteredEntry(entryId, signCode);
        return entryId;
    }

    public void removeEntry(int entryId) {
        int listIndex = listIndexes.getInt(entryId);
        detachEntry(entryId);
        freeEntryIds.add(entryId);
        removedEntryIds.set(entryId);
        if (listIndex >= 0 && clusters.getCluster(listIndex).getSize() < Clusters.MIN_SIZE) {
            priorityClusterIds.set(listIndex);
        }
    }

    /** Returns true if {@link #planMaintenance} has work to do. */
    public boolean needsMaintenance() {
        return !priorityClusterIds.isEmpty()
                || !staleClusterIds.isEmpty()
                || ((unclusteredCount >= MIN_PLAN_SIZE || isRefinementDue()) && getEntryCount() >= clusteringThreshold);
    }

    /**
     * Copies some entries into a plan. The caller runs its tasks and passes it to {@link #applyMaintenance} before it
     * creates the next one, or else discards this index.
     */
    public MaintenancePlan planMaintenance() {
        removedEntryIds.clear();
        MaintenancePlan plan = new MaintenancePlan(router);
        // Small relative to the index, because the plan does not see the splits that it causes.
        int planSize = Math.clamp(getClusteredCount() / 4, MIN_PLAN_SIZE, MAX_PLAN_SIZE);
        int plannedCount = 0;
        for (int clusterId = priorityClusterIds.nextSetBit(0);
                clusterId >= 0 && plannedCount < planSize;
                clusterId = priorityClusterIds.nextSetBit(clusterId + 1)) {
            plannedCount += planRefinement(clusterId, plan);
        }
        int listCount = getEntryCount() >= clusteringThreshold ? unclusteredLists.size() : 0;
        for (int index = listCount - 1; index >= 0 && plannedCount < planSize; index--) {
            CodeList entries = unclusteredLists.get(index).copyList();
            if (getClusteredCount() == 0) {
                plan.refinements.add(new MaintenancePlan.Refinement(NO_CLUSTER, entries));
            } else {
                plan.assignments.add(new MaintenancePlan.Assignment(entries, NO_CLUSTER, null));
            }
            plannedCount += entries.getSize();
        }
        for (int count = 0; count < clusters.getIdCount() && plannedCount < planSize && isRefinementDue(); count++) {
            lastRefinedClusterId = (lastRefinedClusterId + 1) % clusters.getIdCount();
            if (router.hasCentroid(lastRefinedClusterId) && !priorityClusterIds.get(lastRefinedClusterId)) {
                int refinedCount = planRefinement(lastRefinedClusterId, plan);
                refinementCredit -= refinedCount;
                plannedCount += refinedCount;
            }
        }
        for (int clusterId = staleClusterIds.nextSetBit(0);
                clusterId >= 0 && plannedCount < planSize;
                clusterId = staleClusterIds.nextSetBit(clusterId + 1)) {
            plan.slicings.add(new MaintenancePlan.Slicing(
                    clusterId, clusters.getCluster(clusterId).getMembers().copyList()));
            plannedCount += plan.slicings.getLast().getCost();
        }
        return plan;
    }

    /** Applies the parts of {@code plan} that changes since its creation have left valid. */
    public void applyMaintenance(MaintenancePlan plan) {
        for (MaintenancePlan.Refinement refinement : plan.refinements) {
            if (refinement.clusterId() != NO_CLUSTER) {
                priorityClusterIds.clear(refinement.clusterId());
            }
        }
        for (MaintenancePlan.Assignment assignment : plan.assignments) {
            if (assignment.centroid() != null) {
                clusters.setCentroid(assignment.clusterId(), assignment.centroid());
            }
        }
        for (MaintenancePlan.Assignment assignment : plan.assignments) {
            // Backwards, because a list finds and removes its last entry fastest.
            for (int position = assignment.entries().getSize() - 1; position >= 0; position--) {
                applyMove(assignment, position);
            }
        }
        for (MaintenancePlan.Slicing slicing : plan.slicings) {
            clusters.getCluster(slicing.clusterId)
                    .setSlices(Objects.requireNonNull(slicing.slices), slicing.members, removedEntryIds);
            updateStaleness(slicing.clusterId);
        }
    }

    /**
     * Returns the entries that pass {@code filter} and may be among the {@code resultCount} nearest to {@code query}.
     *
     * <p>Clusters are probed in the order of their centroids' scores. The share of the best entries that lay in the
     * second half of the probed clusters is extrapolated to the others, and probing ends when those are expected to
     * hold almost none. Data without cluster structure and selective filters therefore lead to a longer scan instead of
     * lower recall.
     */
    public Shortlist findCandidates(QueryVector query, int resultCount, IntPredicate filter) {
        CandidateCollector collector = new CandidateCollector(query, resultCount, filter, getClusteredCount() > 0);
        unclusteredLists.forEach(collector::scanList);
        ProbeOrder order = new ProbeOrder(query, clusters);
        int probeCount = 0;
        for (int limit = order.getMinProbeCount(); probeCount < clusters.getIdCount(); limit += limit / 8 + 1) {
            for (; probeCount < Math.min(limit, clusters.getIdCount()); probeCount++) {
                collector.scanCluster(order.getCluster(probeCount));
            }
            if (collector.hasConverged(unclusteredCount, getEntryCount())) {
                break;
            }
        }
        return collector.createShortlist(probeCount == clusters.getIdCount());
    }

    private void addUnclusteredEntry(int entryId, long[] signCode) {
        if (unclusteredLists.isEmpty() || unclusteredLists.getLast().getSize() == UNCLUSTERED_LIST_SIZE) {
            unclusteredLists.add(new CodeList(wordCount));
        }
        unclusteredLists.getLast().addEntry(entryId, signCode);
        listIndexes.set(entryId, ~(unclusteredLists.size() - 1));
        unclusteredCount++;
    }

    private long[] removeLastUnclusteredEntry() {
        CodeList last = unclusteredLists.getLast();
        long[] signCode = last.readCode(last.getSize() - 1);
        last.removeEntry(last.getSize() - 1);
        if (last.getSize() == 0) {
            unclusteredLists.removeLast();
        }
        unclusteredCount--;
        return signCode;
    }

    private void updateStaleness(int clusterId) {
        staleClusterIds.set(clusterId, clusters.getCluster(clusterId).needsSlicing());
    }

    private void detachEntry(int entryId) {
        int listIndex = listIndexes.set(entryId, NO_LIST);
        if (listIndex >= 0) {
            clusters.getCluster(listIndex).removeEntry(entryId);
            updateStaleness(listIndex);
            return;
        }
        CodeList list = unclusteredLists.get(~listIndex);
        // The last entry fills the gap, so that all unclustered lists but the last stay full.
        CodeList last = unclusteredLists.getLast();
        int lastEntryId = last.getEntryId(last.getSize() - 1);
        long[] lastCode = removeLastUnclusteredEntry();
        if (lastEntryId != entryId) {
            list.removeEntry(list.findEntry(entryId));
            list.addEntry(lastEntryId, lastCode);
            listIndexes.set(lastEntryId, listIndex);
        }
    }

    private int getClusteredCount() {
        return getEntryCount() - unclusteredCount;
    }

    private boolean isRefinementDue() {
        return refinementCredit >= Clusters.SPLIT_SIZE && getClusteredCount() > 0;
    }

    /** Plans one step of Lloyd's algorithm for one cluster, and returns its size. */
    private int planRefinement(int clusterId, MaintenancePlan plan) {
        CodeList members = clusters.getCluster(clusterId).getMembers().copyList();
        plan.refinements.add(new MaintenancePlan.Refinement(clusterId, members));
        return members.getSize();
    }

    private void applyMove(MaintenancePlan.Assignment assignment, int position) {
        int entryId = assignment.entries().getEntryId(position);
        int sourceIndex = listIndexes.getInt(entryId);
        int targetId = assignment.targetIds()[position];
        if (removedEntryIds.get(entryId) || (sourceIndex >= 0 && sourceIndex == targetId)) {
            return;
        }
        if (assignment.clusterId() != NO_CLUSTER
                && clusters.getCluster(targetId).getSize() >= 2 * Clusters.SPLIT_SIZE) {
            // Otherwise near-duplicates would gather in one cluster again after each split.
            targetId = assignment.clusterId();
        }
        detachEntry(entryId);
        long[] signCode = assignment.entries().readCode(position);
        if (targetId == NO_CLUSTER) {
            addUnclusteredEntry(entryId, signCode);
            return;
        }
        Cluster target = clusters.getCluster(targetId);
        target.addEntry(entryId, signCode);
        listIndexes.set(entryId, targetId);
        updateStaleness(targetId);
        // Only a new entry causes further work, so maintenance terminates.
        if (sourceIndex < 0) {
            refinementCredit = Math.min(refinementCredit + 1, getEntryCount());
            if (target.getSize() >= Clusters.SPLIT_SIZE) {
                priorityClusterIds.set(targetId);
            }
        }
    }
}
