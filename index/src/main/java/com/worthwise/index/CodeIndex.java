package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The sign codes of a set of vectors, searched by a flat scan while the set is small and as an inverted file when it
 * is large. Searches may run concurrently with each other, but not with any other method.
 *
 * <p>A new entry goes to an unclustered list, which every search scans. {@link #runMaintenanceStep} moves entries from
 * there to their nearest cluster, splits a full cluster, refines the clusters in turn and dissolves a depleted one. So the index is searchable at
 * every stage of its construction, and follows the data without retraining.
 */
public final class CodeIndex {
    private static final int MAX_LIST_SIZE = 512;
    private static final int MIN_CLUSTER_SIZE = 32;
    private static final int STEP_ENTRY_COUNT = 64;

    private static final int BOOKKEEPING_BYTES_PER_ENTRY = 12;

    private final int wordCount;
    private final int clusteringThreshold;
    private final Centroids centroids;
    private final List<CodeList> unclusteredLists = new ArrayList<>();
    private final List<CodeList> clusters = new ArrayList<>();
    private final IntArrayList freeEntryIds = new IntArrayList();

    /** By entry ID: a cluster index, or the bitwise complement of the index of an unclustered list. */
    private final IntArrayList listIndexes = new IntArrayList();

    private int unclusteredCount;

    /** How many entries are due to be reassigned: one for each that was clustered. */
    private long refinementCredit;

    private int refinementIndex;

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
        freeEntryIds.add(entryId);
        if (listIndex >= 0) {
            CodeList cluster = clusters.get(listIndex);
            cluster.removeEntry(cluster.findEntry(entryId));
            if (cluster.getSize() < MIN_CLUSTER_SIZE) {
                dissolveCluster(listIndex);
            }
            return;
        }
        // The last entry fills the gap, so that all unclustered lists but the last stay full.
        CodeList last = unclusteredLists.getLast();
        int lastEntryId = last.getEntryId(last.getSize() - 1);
        long[] lastCode = removeLastUnclusteredEntry();
        if (lastEntryId != entryId) {
            CodeList list = unclusteredLists.get(~listIndex);
            list.removeEntry(list.findEntry(entryId));
            list.addEntry(lastEntryId, lastCode);
            listIndexes.set(lastEntryId, listIndex);
        }
    }

    /** Returns true if {@link #runMaintenanceStep} has work to do. */
    public boolean needsMaintenance() {
        return (unclusteredCount >= STEP_ENTRY_COUNT || (refinementCredit > 0 && !clusters.isEmpty()))
                && getEntryCount() >= clusteringThreshold;
    }

    /** Clusters a few entries, which takes a few milliseconds at most. */
    public void runMaintenanceStep() {
        if (unclusteredCount < STEP_ENTRY_COUNT && !clusters.isEmpty()) {
            refinementIndex = (refinementIndex + 1) % clusters.size();
            refineCluster(refinementIndex);
            return;
        }
        for (int step = 0; step < STEP_ENTRY_COUNT && unclusteredCount > 0; step++) {
            CodeList last = unclusteredLists.getLast();
            int entryId = last.getEntryId(last.getSize() - 1);
            long[] signCode = removeLastUnclusteredEntry();
            if (clusters.isEmpty()) {
                clusters.add(new CodeList(wordCount));
                centroids.setCentroid(0, List.of(signCode));
            }
            int clusterIndex = centroids.findNearestCluster(signCode, -1);
            addClusteredEntry(clusterIndex, entryId, signCode);
            refinementCredit = Math.min(refinementCredit + 1, getEntryCount());
            if (clusters.get(clusterIndex).getSize() >= MAX_LIST_SIZE) {
                splitCluster(clusterIndex);
                return;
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

    /** Replaces a cluster by two, and moves each member that is now nearer to a third cluster there. */
    private void splitCluster(int firstIndex) {
        CodeList parent = clusters.set(firstIndex, new CodeList(wordCount));
        int secondIndex = clusters.size();
        clusters.add(new CodeList(wordCount));
        List<long[]> members = parent.readCodes();
        boolean[] inSecond = centroids.divideMembers(members);
        List<long[]> first = new ArrayList<>();
        List<long[]> second = new ArrayList<>();
        for (int position = 0; position < members.size(); position++) {
            (inSecond[position] ? second : first).add(members.get(position));
        }
        centroids.setCentroid(firstIndex, first);
        centroids.setCentroid(secondIndex, second);
        for (int position = 0; position < members.size(); position++) {
            int ownIndex = inSecond[position] ? secondIndex : firstIndex;
            int nearestIndex = centroids.findNearestCluster(members.get(position), ownIndex);
            // Without this bound, near-duplicates could refill one cluster and make every insertion split it.
            boolean hasCapacity = clusters.get(nearestIndex).getSize() < MAX_LIST_SIZE * 3 / 4;
            boolean sibling = nearestIndex == firstIndex || nearestIndex == secondIndex;
            int targetIndex = !sibling && hasCapacity ? nearestIndex : ownIndex;
            addClusteredEntry(targetIndex, parent.getEntryId(position), members.get(position));
        }
    }

    /** One step of Lloyd's algorithm for one cluster: it moves the centroid, and then the members that prefer another. */
    private void refineCluster(int clusterIndex) {
        CodeList cluster = clusters.get(clusterIndex);
        List<long[]> members = cluster.readCodes();
        refinementCredit -= members.size();
        if (!members.isEmpty()) {
            centroids.setCentroid(clusterIndex, members);
        }
        for (int position = members.size() - 1; position >= 0; position--) {
            int nearestIndex = centroids.findNearestCluster(members.get(position), clusterIndex);
            if (nearestIndex != clusterIndex && clusters.get(nearestIndex).getSize() < MAX_LIST_SIZE - 1) {
                addClusteredEntry(nearestIndex, cluster.getEntryId(position), members.get(position));
                cluster.removeEntry(position);
            }
        }
        if (cluster.getSize() < MIN_CLUSTER_SIZE) {
            dissolveCluster(clusterIndex);
        }
    }

    private void dissolveCluster(int clusterIndex) {
        CodeList dissolved = clusters.get(clusterIndex);
        CodeList moved = clusters.getLast();
        clusters.set(clusterIndex, moved);
        clusters.removeLast();
        centroids.removeCentroid(clusterIndex);
        for (int position = 0; position < moved.getSize(); position++) {
            listIndexes.set(moved.getEntryId(position), clusterIndex);
        }
        for (int position = 0; position < dissolved.getSize(); position++) {
            addUnclusteredEntry(dissolved.getEntryId(position), dissolved.readCode(position));
        }
    }
}
