package com.worthwise.index;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Converts the lists of a {@link CodeIndex} to and from fragments, which name documents by hash. A posting depends only on
 * its chunk and the codebook, so fragments of any age are valid: reading skips the postings that the index does not expect.
 *
 * <pre>
 * fragment = list index (4 bytes) | postings left in the list (4) | posting count (4) | posting...
 * posting  = document hash (8) | chunk tag (4) | weights (8) | signs | in a primary list: first residual plane
 * </pre>
 *
 * <p>All numbers are little-endian. The list index is that of the centroid for a primary list, and follows those for a
 * secondary one. Instances for different lists may run concurrently with each other, but not with a change of the index.
 * Reading also excludes searches, and must have finished with all primary lists before it starts a secondary one.
 */
public final class ListCodec {
    /** Changes with the layout of a fragment or the meaning of a posting. */
    public static final int VERSION = 1;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int TAG_OFFSET = Long.BYTES;
    private static final int WEIGHTS_OFFSET = TAG_OFFSET + Integer.BYTES;
    private static final int SIGNS_OFFSET = WEIGHTS_OFFSET + Long.BYTES;

    /** Translates between the document IDs of one index and hashes, which are equal in all indexes. */
    public interface Documents {
        long getDocumentHash(int documentId);

        /** Returns an ID for each hash, which is 0 if no document may take its postings. */
        int[] findDocumentIds(long[] documentHashes);

        /** Returns false if the document's hash and {@code chunkTag} do not determine the vector. */
        boolean isStorable(int documentId, int chunkTag);
    }

    private final CodeIndex index;
    private final InvertedFile file;
    private final Documents documents;
    private final long[] signs;

    /** {@code index} must not be in a rebuild. */
    public ListCodec(CodeIndex index, Documents documents) {
        this.index = index;
        this.documents = documents;
        file = index.getCurrentFile();
        signs = new long[file.codebook.codec.getWordsPerPlane()];
    }

    public static int countLists(Codebook codebook) {
        return 2 * codebook.centroids.getCount();
    }

    /**
     * Appends fragments to {@code target} until it is full. A cursor has a list index in its upper half and a position in
     * that list in its lower half.
     *
     * @return the cursor from which to continue, which is that of {@code endListIndex} after the last fragment
     */
    public long writeFragments(long cursor, int endListIndex, ByteBuffer target) {
        target.order(ByteOrder.LITTLE_ENDIAN);
        int position = (int) cursor;
        for (int listIndex = (int) (cursor >>> Integer.SIZE); listIndex < endListIndex; listIndex++, position = 0) {
            CodeList list = getList(listIndex);
            int freeCount = Math.max(0, target.remaining() - HEADER_BYTES) / getPostingBytes(listIndex);
            int end = Math.min(list.getSize(), position + freeCount);
            if (position < end) {
                writeFragment(listIndex, position, end, target);
            }
            if (end < list.getSize()) {
                return (long) listIndex << Integer.SIZE | end;
            }
        }
        return (long) endListIndex << Integer.SIZE;
    }

    /** Adds the expected postings of all fragments in {@code source}. Returns false if one of them lacked its residual plane. */
    public boolean readFragments(ByteBuffer source) {
        source.order(ByteOrder.LITTLE_ENDIAN);
        boolean complete = true;
        while (source.hasRemaining()) {
            complete &= readFragment(source);
        }
        return complete;
    }

    private void writeFragment(int listIndex, int start, int end, ByteBuffer target) {
        CodeList list = getList(listIndex);
        // A loop of its own lets the cache misses overlap.
        long[] documentHashes = new long[end - start];
        for (int position = start; position < end; position++) {
            int documentId = list.getDocumentId(position);
            documentHashes[position - start] =
                    documentId == CodeList.NO_DOCUMENT ? 0 : documents.getDocumentHash(documentId);
        }
        int headerOffset = target.position();
        target.position(headerOffset + HEADER_BYTES);
        int count = 0;
        for (int position = start; position < end; position++) {
            int documentId = list.getDocumentId(position);
            if (documentId != CodeList.NO_DOCUMENT && documents.isStorable(documentId, list.getChunkTag(position))) {
                target.putLong(documentHashes[position - start])
                        .putInt(list.getChunkTag(position))
                        .putLong(list.getWeights(position));
                for (int wordIndex = 0; wordIndex < signs.length; wordIndex++) {
                    target.putLong(list.getSignWord(position, wordIndex));
                }
                if (isPrimary(listIndex)) {
                    writePlane(list.getResidualPlanes(), position, target);
                }
                count++;
            }
        }
        target.putInt(headerOffset, listIndex)
                .putInt(headerOffset + Integer.BYTES, count + list.getSize() - end)
                .putInt(headerOffset + 2 * Integer.BYTES, count);
    }

    private void writePlane(@Nullable ResidualPlanes planes, int position, ByteBuffer target) {
        int recordBytes = ResidualPlanes.getRecordBytes(signs.length);
        if (planes == null) {
            target.put(new byte[recordBytes]);
        } else {
            planes.copyFirstRecord(position, target, target.position());
            target.position(target.position() + recordBytes);
        }
    }

    private boolean readFragment(ByteBuffer source) {
        int listIndex = source.getInt();
        int remainingCount = source.getInt();
        int count = source.getInt();
        int postingBytes = getPostingBytes(listIndex);
        int firstOffset = source.position();
        source.position(firstOffset + count * postingBytes);
        long[] documentHashes = new long[count];
        int[] chunkTags = new int[count];
        for (int posting = 0; posting < count; posting++) {
            int offset = firstOffset + posting * postingBytes;
            documentHashes[posting] = source.getLong(offset);
            chunkTags[posting] = source.getInt(offset + TAG_OFFSET);
        }
        int[] documentIds = documents.findDocumentIds(documentHashes);
        boolean primary = isPrimary(listIndex);
        int claimedCount = index.claimEntries(documentIds, chunkTags, getCentroidId(listIndex), primary);
        if (claimedCount == 0) {
            return true;
        }
        CodeList list = getList(listIndex);
        int outlierCount = 0;
        boolean complete = true;
        list.reserveCapacity(claimedCount + remainingCount - count);
        for (int posting = 0; posting < count; posting++) {
            if (documentIds[posting] != CodeList.NO_DOCUMENT) {
                int offset = firstOffset + posting * postingBytes;
                long weights = source.getLong(offset + WEIGHTS_OFFSET);
                for (int wordIndex = 0; wordIndex < signs.length; wordIndex++) {
                    signs[wordIndex] = source.getLong(offset + SIGNS_OFFSET + wordIndex * Long.BYTES);
                }
                list.addPosting(documentIds[posting], chunkTags[posting], signs, weights);
                if (primary && file.getResidualPlaneCount() > 0) {
                    list.createResidualPlanes()
                            .writeFirstRecord(
                                    list.getSize() - 1, source, offset + SIGNS_OFFSET + signs.length * Long.BYTES);
                }
                complete &= !primary || source.getInt(offset + postingBytes - Integer.BYTES) != 0;
                outlierCount += primary && file.isOutlier(weights) ? 1 : 0;
            }
        }
        if (remainingCount == count) {
            list.restoreBands();
        }
        file.countRestoredEntries(primary ? claimedCount : 0, outlierCount);
        return complete;
    }

    private boolean isPrimary(int listIndex) {
        return listIndex < file.codebook.centroids.getCount();
    }

    private int getCentroidId(int listIndex) {
        return listIndex % file.codebook.centroids.getCount();
    }

    private CodeList getList(int listIndex) {
        return file.getList(getCentroidId(listIndex), !isPrimary(listIndex));
    }

    private int getPostingBytes(int listIndex) {
        return SIGNS_OFFSET
                + signs.length * Long.BYTES
                + (isPrimary(listIndex) ? ResidualPlanes.getRecordBytes(signs.length) : 0);
    }
}
