package com.worthwise.index;

import static com.worthwise.index.CentroidRouter.NO_CLUSTER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The lists of sign codes that a search scans. An entry is either in an unclustered list, or in the primary list
 * of one cluster and possibly in the secondary list of another.
 */
final class PostingLists {
    private static final int UNCLUSTERED_LIST_SIZE = 512;

    private final int wordCount;
    private final List<CodeList> unclusteredLists = new ArrayList<>();

    // By cluster ID. An unused ID has empty lists.
    private final List<CodeList> primaryLists = new ArrayList<>();
    private final List<CodeList> secondaryLists = new ArrayList<>();

    /**
     * Two elements for each entry ID, which share a cache line: the ID of its primary cluster or the bitwise complement
     * of the index of its unclustered list, and the ID of its secondary cluster.
     */
    private final IntArrayList locations = new IntArrayList();

    private int unclusteredCount;
    private int clusteredCount;

    PostingLists(int wordCount) {
        this.wordCount = wordCount;
    }

    List<CodeList> getUnclusteredLists() {
        return unclusteredLists;
    }

    int getUnclusteredCount() {
        return unclusteredCount;
    }

    int getClusteredCount() {
        return clusteredCount;
    }

    int getClusterIdCount() {
        return primaryLists.size();
    }

    CodeList getPrimaryList(int clusterId) {
        return primaryLists.get(clusterId);
    }

    CodeList getSecondaryList(int clusterId) {
        return secondaryLists.get(clusterId);
    }

    /** Returns NO_CLUSTER for an unclustered entry. */
    int getPrimaryId(int entryId) {
        return Math.max(locations.getInt(2 * entryId), NO_CLUSTER);
    }

    int getSecondaryId(int entryId) {
        return locations.getInt(2 * entryId + 1);
    }

    void ensureCluster(int clusterId) {
        while (primaryLists.size() <= clusterId) {
            primaryLists.add(new CodeList(wordCount));
            secondaryLists.add(new CodeList(wordCount));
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
        if (getPrimaryId(entryId) == NO_CLUSTER) {
            removeUnclusteredEntry(entryId);
        } else {
            removePosting(primaryLists, 2 * entryId);
            removePosting(secondaryLists, 2 * entryId + 1);
            clusteredCount--;
        }
    }

    /** Moves an entry to two different clusters. {@code secondaryId}, or both, may be NO_CLUSTER. */
    void moveEntry(int entryId, long[] signCode, int primaryId, int secondaryId) {
        if (primaryId == NO_CLUSTER) {
            removeEntry(entryId);
            addEntry(entryId, signCode);
            return;
        }
        if (getPrimaryId(entryId) == NO_CLUSTER) {
            removeUnclusteredEntry(entryId);
            clusteredCount++;
        }
        movePosting(primaryLists, 2 * entryId, primaryId, signCode);
        movePosting(secondaryLists, 2 * entryId + 1, secondaryId, signCode);
    }

    private void movePosting(List<CodeList> lists, int locationIndex, int clusterId, long[] signCode) {
        if (locations.getInt(locationIndex) != clusterId) {
            removePosting(lists, locationIndex);
            if (clusterId != NO_CLUSTER) {
                locations.set(locationIndex, clusterId);
                lists.get(clusterId).addEntry(locationIndex / 2, signCode);
            }
        }
    }

    private void removePosting(List<CodeList> lists, int locationIndex) {
        int clusterId = locations.set(locationIndex, NO_CLUSTER);
        if (clusterId >= 0) {
            lists.get(clusterId).removeEntry(locationIndex / 2);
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
