package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The lists of prefixes that a search scans. An entry is either in an unclustered list, or in the list of its primary
 * cluster and usually in that of one secondary cluster too.
 */
final class PostingLists {
    private static final int UNCLUSTERED_LIST_SIZE = 512;

    private final int wordCount;
    private final List<CodeList> unclusteredLists = new ArrayList<>();

    /** By cluster ID. An unused ID has an empty list. */
    private final List<CodeList> clusterLists = new ArrayList<>();

    private final IntArrayList primaryCounts = new IntArrayList();

    /**
     * Two elements for each entry ID, which share a cache line: the ID of its primary cluster or the bitwise complement
     * of the index of its unclustered list, and the ID of its secondary cluster.
     */
    private final IntArrayList locations = new IntArrayList();

    private int unclusteredCount;
    private int clusteredPostingCount;

    PostingLists(int prefixWordCount) {
        wordCount = prefixWordCount;
    }

    List<CodeList> getUnclusteredLists() {
        return unclusteredLists;
    }

    int getUnclusteredCount() {
        return unclusteredCount;
    }

    /** Returns the total size of the clusters' lists. */
    int getClusteredPostingCount() {
        return clusteredPostingCount;
    }

    int getClusterIdCount() {
        return clusterLists.size();
    }

    CodeList getClusterList(int clusterId) {
        return clusterLists.get(clusterId);
    }

    int getPrimaryCount(int clusterId) {
        return primaryCounts.getInt(clusterId);
    }

    /** Returns NO_CLUSTER for an unclustered entry. */
    int getPrimaryId(int entryId) {
        return Math.max(locations.getInt(2 * entryId), NO_CLUSTER);
    }

    int getSecondaryId(int entryId) {
        return locations.getInt(2 * entryId + 1);
    }

    void ensureCluster(int clusterId) {
        while (clusterLists.size() <= clusterId) {
            clusterLists.add(new CodeList(wordCount));
            primaryCounts.add(0);
        }
    }

    /** Adds an unclustered entry. {@code entryId} is a removed ID or the next one. */
    void addEntry(int entryId, long[] signCode) {
        if (unclusteredCount % UNCLUSTERED_LIST_SIZE == 0) {
            unclusteredLists.add(new CodeList(wordCount));
        }
        unclusteredLists.getLast().addEntry(entryId, signCode);
        while (locations.size() < 2 * entryId + 2) {
            locations.add(NO_CLUSTER);
        }
        locations.set(2 * entryId, ~(unclusteredLists.size() - 1));
        unclusteredCount++;
    }

    void removeEntry(int entryId) {
        int primaryId = getPrimaryId(entryId);
        if (primaryId == NO_CLUSTER) {
            removeUnclusteredEntry(entryId);
            return;
        }
        addToPrimaryCount(primaryId, -1);
        removePosting(primaryId, entryId);
        removePosting(locations.set(2 * entryId + 1, NO_CLUSTER), entryId);
    }

    /** Moves an entry to two different clusters. {@code secondaryId}, or both, may be NO_CLUSTER. */
    void moveEntry(int entryId, long[] signCode, int primaryId, int secondaryId) {
        if (primaryId == NO_CLUSTER) {
            removeEntry(entryId);
            addEntry(entryId, signCode);
            return;
        }
        int oldPrimaryId = getPrimaryId(entryId);
        if (oldPrimaryId == NO_CLUSTER) {
            removeUnclusteredEntry(entryId);
        } else {
            addToPrimaryCount(oldPrimaryId, -1);
        }
        addToPrimaryCount(primaryId, 1);
        locations.set(2 * entryId, primaryId);
        int oldSecondaryId = locations.set(2 * entryId + 1, secondaryId);
        for (int clusterId : new int[] {oldPrimaryId, oldSecondaryId}) {
            if (clusterId != primaryId && clusterId != secondaryId) {
                removePosting(clusterId, entryId);
            }
        }
        for (int clusterId : new int[] {primaryId, secondaryId}) {
            if (clusterId != NO_CLUSTER && clusterId != oldPrimaryId && clusterId != oldSecondaryId) {
                clusterLists.get(clusterId).addEntry(entryId, signCode);
                clusteredPostingCount++;
            }
        }
    }

    private void addToPrimaryCount(int clusterId, int change) {
        primaryCounts.set(clusterId, primaryCounts.getInt(clusterId) + change);
    }

    private void removePosting(int clusterId, int entryId) {
        if (clusterId != NO_CLUSTER) {
            clusterLists.get(clusterId).removeEntry(entryId);
            clusteredPostingCount--;
        }
    }

    /** The last entry fills the gap, so that all unclustered lists but the last stay full. */
    private void removeUnclusteredEntry(int entryId) {
        int listIndex = ~locations.getInt(2 * entryId);
        CodeList list = unclusteredLists.get(listIndex);
        CodeList last = unclusteredLists.getLast();
        list.removeEntry(entryId);
        if (listIndex < unclusteredLists.size() - 1) {
            int lastEntryId = last.getEntryId(last.getSize() - 1);
            list.addEntry(lastEntryId, last.readCode(last.getSize() - 1));
            last.removeEntry(lastEntryId);
            locations.set(2 * lastEntryId, ~listIndex);
        }
        if (last.getSize() == 0) {
            unclusteredLists.removeLast();
        }
        unclusteredCount--;
    }
}
