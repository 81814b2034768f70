package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
    private static final int MAX_LIST_SIZE = 512;
    private static final int MIN_CLUSTER_SIZE = 32;
    private static final int MIN_PLAN_SIZE = 64;
    private static final int MAX_PLAN_SIZE = 8192;
    private static final int NO_LIST = Integer.MAX_VALUE;

    private static final int BOOKKEEPING_BYTES_PER_ENTRY = 12;

    private final int wordCount;
    private final int clusteringThreshold;
    private final Centroids centroids;
    private final List<CodeList> unclusteredLists = new ArrayList<>();
    private final List<CodeList> clusters = new ArrayList<>();
    private final IntArrayList freeEntryIds = new IntArrayList();

    /** By entry ID: a cluster index, the bitwise complement of the index of an unclustered list, or NO_LIST. */
    private final IntArrayList listIndexes = new IntArrayList();

    private int unclusteredCount;

    /** How many entries are due to be reassigned: one for each that was clustered. */
    private long refinementCredit;

    private int refinementIndex;

    /** The clusters to refine first, because they were split or are depleted. */
    private final Set<Integer> priorityClusters = new LinkedHashSet<>();

    /** Creates an empty index that clusters its entries once it has {@code clusteringThreshold} of them. */
    public CodeIndex(VectorCodec codec, int clusteringThreshold) {
        this.wordCount = codec.getWordsPerPlane();
        this.clusteringThreshold = clusteringThreshold;
        this.centroids = new Centroids(codec);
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

    public int getClusterCount() {
        return clusters.size();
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
        if (listIndex >= 0 && clusters.get(listIndex).getSize() < MIN_CLUSTER_SIZE) {
            priorityClusters.add(listIndex);
        }
    }

    /** Returns true if {@link #planMaintenance} has work to do. */
    public boolean needsMaintenance() {
        boolean refinementDue = refinementCredit >= MAX_LIST_SIZE && !clusters.isEmpty();
        return !priorityClusters.isEmpty()
                || ((unclusteredCount >= MIN_PLAN_SIZE || refinementDue) && getEntryCount() >= clusteringThreshold);
    }

    /**
     * Selects some entries for {@link MaintenancePlan#computeMoves} and then {@link #applyMaintenance}. At most one plan
     * may be in use at a time.
     */
    public MaintenancePlan planMaintenance() {
        // Small relative to the index, because the plan does not see the splits that it causes.
        int planSize = Math.clamp(clusters.size() * 16L, MIN_PLAN_SIZE, MAX_PLAN_SIZE);
        MaintenancePlan plan = new MaintenancePlan(centroids);
        int plannedCount = 0;
        for (Iterator<Integer> split = priorityClusters.iterator(); split.hasNext() && plannedCount < planSize; ) {
            plannedCount += planRefinement(split.next(), plan);
        }
        int clusterableCount = getEntryCount() >= clusteringThreshold ? unclusteredCount : 0;
        for (int index = clusterableCount - 1; index >= 0 && plannedCount < planSize; index--, plannedCount++) {
            CodeList list = unclusteredLists.get(index / MAX_LIST_SIZE);
            long[] signCode = list.readCode(index % MAX_LIST_SIZE);

            plan.moves.add(new MaintenancePlan.Move(list.getEntryId(index % MAX_LIST_SIZE), signCode, -1));
        }
        for (int count = 0;
                count < clusters.size() && plannedCount < planSize && refinementCredit >= MAX_LIST_SIZE;
                count++) {
            refinementIndex = (refinementIndex + 1) % clusters.size();
            int refinedCount = planRefinement(refinementIndex, plan);
            refinementCredit -= refinedCount;
            plannedCount += refinedCount;
        }
        return plan;
    }

    /** Applies the parts of {@code plan} that changes since its creation have left valid. */
    public void applyMaintenance(MaintenancePlan plan) {

        plan.refinedClusters.forEach(priorityClusters::remove);
        for (MaintenancePlan.Move move : plan.moves) {
            applyMove(move);
        }
        for (int clusterIndex : new TreeSet<>(plan.refinedClusters).reversed()) {
            if (clusters.get(clusterIndex).getSize() < MIN_CLUSTER_SIZE) {
                dissolveCluster(clusterIndex);
            } else {
                centroids.setCentroid(clusterIndex, clusters.get(clusterIndex).readCodes());
            }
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
        CandidateCollector collector = new CandidateCollector(query, resultCount, filter, !clusters.isEmpty());
        unclusteredLists.forEach(collector::scanList);
        ProbeOrder order = new ProbeOrder(query, centroids, clusters);
        int probeCount = 0;
        for (int limit = order.getMinProbeCount(); probeCount < clusters.size(); limit += limit / 4) {
            for (; probeCount < Math.min(limit, clusters.size()); probeCount++) {
                collector.scanList(order.getCluster(probeCount));
            }
            if (collector.hasConverged(probeCount / 2, order.computeRemainingRatio(probeCount, probeCount / 2))) {
                break;
            }
        }
        return collector.createShortlist(probeCount == clusters.size());
    }

    private void addUnclusteredEntry(int entryId, long[] signCode) {
        if (unclusteredLists.isEmpty() || unclusteredLists.getLast().getSize() == MAX_LIST_SIZE) {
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

    private void addClusteredEntry(int clusterIndex, int entryId, long[] signCode) {
        clusters.get(clusterIndex).addEntry(entryId, signCode);
        listIndexes.set(entryId, clusterIndex);
    }

    private CodeList getList(int listIndex) {
        return listIndex >= 0 ? clusters.get(listIndex) : unclusteredLists.get(~listIndex);
    }

    private void detachEntry(int entryId) {
        int listIndex = listIndexes.set(entryId, NO_LIST);
        CodeList list = getList(listIndex);
        if (listIndex >= 0) {
            list.removeEntry(list.findEntry(entryId));
            return;
        }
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

    /** Plans one step of Lloyd's algorithm for one cluster, and returns its size. */
    private int planRefinement(int clusterIndex, MaintenancePlan plan) {
        CodeList cluster = clusters.get(clusterIndex);
        for (int position = 0; position < cluster.getSize(); position++) {
            plan.moves.add(
                    new MaintenancePlan.Move(cluster.getEntryId(position), cluster.readCode(position), clusterIndex));
        }
        plan.refinedClusters.add(clusterIndex);
        return cluster.getSize();
    }

    private void applyMove(MaintenancePlan.Move move) {
        int listIndex = listIndexes.getInt(move.entryId());
        CodeList source = listIndex == NO_LIST ? null : getList(listIndex);
        if (source == null || !Arrays.equals(source.readCode(source.findEntry(move.entryId())), move.signCode())) {
            return;
        }
        if (listIndex < 0) {
            refinementCredit = Math.min(refinementCredit + 1, getEntryCount());
        } else if (clusters.get(move.clusterIndex()).getSize() >= MAX_LIST_SIZE - 1) {
            // Only a new entry may cause a split, or near-duplicates could move and split forever.
            return;
        }
        if (clusters.isEmpty()) {
            clusters.add(new CodeList(wordCount));
            centroids.setCentroid(0, List.of(move.signCode()));
        }
        detachEntry(move.entryId());
        addClusteredEntry(move.clusterIndex(), move.entryId(), move.signCode());
        if (clusters.get(move.clusterIndex()).getSize() >= MAX_LIST_SIZE) {
            splitCluster(move.clusterIndex());
        }
    }

    /** Replaces a cluster by two. The next plans move the members that are now nearer to a third. */
    private void splitCluster(int firstIndex) {
        CodeList parent = clusters.set(firstIndex, new CodeList(wordCount));
        int secondIndex = clusters.size();
        clusters.add(new CodeList(wordCount));
        List<long[]> members = parent.readCodes();
        boolean[] inSecond = centroids.divideMembers(members);
        for (int position = 0; position < members.size(); position++) {
            addClusteredEntry(
                    inSecond[position] ? secondIndex : firstIndex, parent.getEntryId(position), members.get(position));
        }
        for (int clusterIndex : List.of(firstIndex, secondIndex)) {
            centroids.setCentroid(clusterIndex, clusters.get(clusterIndex).readCodes());
            priorityClusters.add(clusterIndex);
        }
    }

    private void dissolveCluster(int clusterIndex) {
        CodeList dissolved = clusters.get(clusterIndex);
        CodeList moved = clusters.getLast();
        clusters.set(clusterIndex, moved);
        clusters.removeLast();
        centroids.removeCentroid(clusterIndex);

        priorityClusters.remove(clusterIndex);
        if (priorityClusters.remove(clusters.size()) && clusterIndex < clusters.size()) {
            priorityClusters.add(clusterIndex);
        }
        for (int position = 0; position < moved.getSize(); position++) {
            listIndexes.set(moved.getEntryId(position), clusterIndex);
        }
        for (int position = 0; position < dissolved.getSize(); position++) {
            addUnclusteredEntry(dissolved.getEntryId(position), dissolved.readCode(position));
        }
    }
}
