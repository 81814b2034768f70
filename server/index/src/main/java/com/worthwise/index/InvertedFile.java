package com.worthwise.index;

import java.lang.ref.Cleaner;
import java.util.Arrays;

/** A primary and a secondary list for each centroid of one codebook. */
final class InvertedFile {
    /** In a location, the secondary centroid of an entry that has none. */
    private static final int NO_CENTROID = Codebook.MAX_CENTROID_COUNT;

    private static final int CENTROID_BITS = 15;

    /** Two lists, and the centroid's signs and array header. */
    private static final int HEAP_BYTES_PER_CENTROID = 384;

    private static final Cleaner CLEANER = Cleaner.create();

    final Codebook codebook;

    private final CodeList[] lists;
    private final Cleaner.Cleanable cleanable;
    private int entryCount;
    private int outlierCount;
    private long nativeBytes;

    InvertedFile(Codebook codebook) {
        this.codebook = codebook;
        CodeList[] created = new CodeList[2 * codebook.centroids.getCount()];
        Arrays.setAll(created, _ -> new CodeList(codebook.codec.getWordsPerPlane()));
        lists = created;
        cleanable = CLEANER.register(this, () -> Arrays.stream(created).forEach(CodeList::freeMemory));
    }

    static int getPrimaryId(int location) {
        return location & NO_CENTROID;
    }

    CodeList getList(int centroidId, boolean secondary) {
        return lists[2 * centroidId + (secondary ? 1 : 0)];
    }

    int getEntryCount() {
        return entryCount;
    }

    int getOutlierCount() {
        return outlierCount;
    }

    long getNativeBytes() {
        return nativeBytes;
    }

    long estimateHeapBytes() {
        return codebook.getSizeBytes() + (long) HEAP_BYTES_PER_CENTROID * codebook.centroids.getCount();
    }

    /** Returns the entry's location: its two centroid IDs, in the lowest 30 bits. */
    int addEntry(int documentId, int chunkTag, EncodedEntry entry) {
        addPosting(documentId, chunkTag, entry.primary, false);
        countEntry(entry.primary.weights(), 1);
        if (entry.secondary != null) {
            addPosting(documentId, chunkTag, entry.secondary, true);
        }
        return (entry.secondary == null ? NO_CENTROID : entry.secondary.centroidId()) << CENTROID_BITS
                | entry.primary.centroidId();
    }

    /** Gives an entry to {@code newDocumentId}, or removes it if that is {@link CodeList#NO_DOCUMENT}. */
    void reassignEntry(int documentId, int chunkTag, int location, int newDocumentId) {
        long weights = reassignPosting(getList(getPrimaryId(location), false), documentId, chunkTag, newDocumentId);
        countEntry(weights, newDocumentId == CodeList.NO_DOCUMENT ? -1 : 0);
        int secondaryId = (location >> CENTROID_BITS) & NO_CENTROID;
        if (secondaryId != NO_CENTROID) {
            reassignPosting(getList(secondaryId, true), documentId, chunkTag, newDocumentId);
        }
    }

    void freeMemory() {
        cleanable.clean();
    }

    private void addPosting(int documentId, int chunkTag, Posting posting, boolean secondary) {
        CodeList list = getList(posting.centroidId(), secondary);
        nativeBytes -= list.getNativeBytes();
        list.addPosting(documentId, chunkTag, posting.signs(), posting.weights());
        nativeBytes += list.getNativeBytes();
    }

    private long reassignPosting(CodeList list, int documentId, int chunkTag, int newDocumentId) {
        nativeBytes -= list.getNativeBytes();
        long weights = list.reassignPosting(documentId, chunkTag, newDocumentId);
        nativeBytes += list.getNativeBytes();
        return weights;
    }

    private void countEntry(long primaryWeights, int difference) {
        entryCount += difference;
        outlierCount += Posting.getCosine(primaryWeights) < codebook.calibration.outlierCosine() ? difference : 0;
    }
}
