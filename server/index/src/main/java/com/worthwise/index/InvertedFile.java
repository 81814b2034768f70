package com.worthwise.index;

import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** A primary and a secondary list for each centroid of one codebook. */
final class InvertedFile {
    /** In an assignment, the secondary centroid of an entry that has none. */
    static final int NO_CENTROID = Codebook.MAX_CENTROID_COUNT;

    private static final int CENTROID_BITS = 15;

    /** Two lists, and the centroid's signs and scales. */
    private static final int HEAP_BYTES_PER_CENTROID = 384;

    private static final Cleaner CLEANER = Cleaner.create();

    final Codebook codebook;

    private final Map<Selectivity, QueryDifficulty> difficulties = new EnumMap<>(Selectivity.class);
    private final CodeList[] lists;
    private final Cleaner.Cleanable cleanable;
    private int entryCount;
    private int outlierCount;
    private int residualPlaneCount;

    InvertedFile(Codebook codebook, ListAllocator allocator) {
        this.codebook = codebook;
        CodeList[] created = new CodeList[2 * codebook.centroids.getCount()];
        Arrays.setAll(
                created,
                index -> new CodeList(
                        allocator, codebook.codec.getWordsPerPlane(), index % 2 == 0 ? index / 2 : NO_CENTROID));
        lists = created;
        Arrays.stream(Selectivity.values()).forEach(key -> difficulties.put(key, new QueryDifficulty()));
        cleanable = CLEANER.register(this, () -> Arrays.stream(created).forEach(CodeList::freeMemory));
    }

    static int packAssignment(int primaryId, int secondaryId) {
        return secondaryId << CENTROID_BITS | primaryId;
    }

    static int getPrimaryId(int assignment) {
        return assignment & NO_CENTROID;
    }

    static int getSecondaryId(int assignment) {
        return (assignment >> CENTROID_BITS) & NO_CENTROID;
    }

    CodeList getList(int centroidId, boolean secondary) {
        return lists[2 * centroidId + (secondary ? 1 : 0)];
    }

    CodeList[] sortListsByAddress() {
        CodeList[] sorted = lists.clone();
        Arrays.sort(sorted, Comparator.comparingLong(list -> list.getHeadAddress(0, 0)));
        return sorted;
    }

    QueryDifficulty getDifficulty(Selectivity selectivity) {
        return Objects.requireNonNull(difficulties.get(selectivity));
    }

    int getEntryCount() {
        return entryCount;
    }

    int getOutlierCount() {
        return outlierCount;
    }

    long estimateHeapBytes() {
        return codebook.getSizeBytes() + (long) HEAP_BYTES_PER_CENTROID * codebook.centroids.getCount();
    }

    long computeResidualPlaneBytes() {
        return Arrays.stream(lists)
                .map(CodeList::getResidualPlanes)
                .mapToLong(planes -> planes == null ? 0 : planes.getNativeBytes())
                .sum();
    }

    int getResidualPlaneCount() {
        return residualPlaneCount;
    }

    void setResidualPlaneCount(int planeCount) {
        if (planeCount < residualPlaneCount) {
            Arrays.stream(lists).forEach(list -> list.truncateResidualPlanes(planeCount));
        }
        residualPlaneCount = planeCount;
    }

    /** The primary list of {@code entry} must have the posting. One of another vector is left as it is. */
    long addResidualPlanes(int documentId, int chunkTag, EncodedEntry entry) {
        CodeList list = getList(entry.primary.centroidId(), false);
        int position = list.findPosting(documentId, chunkTag);
        if (residualPlaneCount > 0 && list.getWeights(position) == entry.primary.weights()) {
            return list.writeResidualPlanes(position, entry.primary.code(), residualPlaneCount);
        }
        return 0;
    }

    void addEntry(int documentId, int chunkTag, EncodedEntry entry) {
        addPosting(documentId, chunkTag, entry.primary, false);
        addResidualPlanes(documentId, chunkTag, entry);
        countEntry(entry.primary.weights(), 1);
        if (entry.secondary != null) {
            addPosting(documentId, chunkTag, entry.secondary, true);
        }
    }

    /** Gives an entry to {@code newDocumentId}, or removes it if that is {@link CodeList#NO_DOCUMENT}. */
    void reassignEntry(int documentId, int chunkTag, int assignment, int newDocumentId) {
        long weights = getList(getPrimaryId(assignment), false).reassignPosting(documentId, chunkTag, newDocumentId);
        countEntry(weights, newDocumentId == CodeList.NO_DOCUMENT ? -1 : 0);
        int secondaryId = getSecondaryId(assignment);
        if (secondaryId != NO_CENTROID) {
            getList(secondaryId, true).reassignPosting(documentId, chunkTag, newDocumentId);
        }
    }

    boolean isOutlier(long primaryWeights) {
        return Posting.getCosine(primaryWeights) < codebook.calibration.outlierCosine();
    }

    /** Counts what {@link ListCodec} has added to a list. Calls may be concurrent. */
    synchronized void countRestoredEntries(int addedCount, int addedOutlierCount) {
        entryCount += addedCount;
        outlierCount += addedOutlierCount;
    }

    void freeMemory() {
        cleanable.clean();
    }

    private void addPosting(int documentId, int chunkTag, Posting posting, boolean secondary) {
        CodeList list = getList(posting.centroidId(), secondary);
        list.addPosting(documentId, chunkTag, posting.code().words(), posting.weights());
    }

    private void countEntry(long primaryWeights, int difference) {
        entryCount += difference;
        outlierCount += isOutlier(primaryWeights) ? difference : 0;
    }
}
