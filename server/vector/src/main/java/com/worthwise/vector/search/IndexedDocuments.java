package com.worthwise.vector.search;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.index.TermPostings;
import com.worthwise.index.TermRange;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.AccessTerms;
import com.worthwise.vector.message.DocumentAccess;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The codes of one workspace's chunks, and the postings of its readers and attributes. Not thread-safe. */
final class IndexedDocuments {
    /** A document's share of the map, and its two hashes. */
    private static final int DOCUMENT_BYTES = 42;

    private static final int ABSENT = 0;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    final CodeIndex codes;

    private final TermPostings postings = new TermPostings();
    private final Long2IntOpenHashMap idsByDocumentHash = new Long2IntOpenHashMap();
    private final LongArrayList documentHashesById = new LongArrayList();
    private final LongArrayList accessHashesById = new LongArrayList();

    IndexedDocuments(CodeIndex codes) {
        this.codes = codes;
    }

    long estimateHeapBytes() {
        return codes.estimateHeapBytes()
                + postings.estimateHeapBytes()
                + (long) DOCUMENT_BYTES * documentHashesById.size();
    }

    /** Applies a document's new row, or its deletion if that is null. New readers or attributes give it a new ID. */
    void putDocument(byte[] key, byte @Nullable [] rowBytes) {
        long documentHash = getDocumentHash(key);
        int previousId = idsByDocumentHash.remove(documentHash);
        int documentId = ABSENT;
        IntSet chunkTags = new IntOpenHashSet();
        if (rowBytes != null) {
            DocumentRow row = new DocumentRow(rowBytes);
            row.listHashes().forEach(hash -> chunkTags.add(ChunkReader.getChunkTag(hash)));
            long accessHash = HASHER.hashBytesToLong(row.getAccess().toByteArray());
            documentId = previousId != ABSENT && accessHashesById.getLong(previousId) == accessHash
                    ? previousId
                    : postings.addDocument(listAccessTerms(AccessFilter.parseAccess(row.getAccess())));
            idsByDocumentHash.put(documentHash, documentId);
            setElement(documentHashesById, documentId, documentHash);
            setElement(accessHashesById, documentId, accessHash);
        }
        if (previousId != ABSENT) {
            codes.updateDocument(previousId, documentId, chunkTags::contains);
            if (documentId != previousId) {
                postings.removeDocument(previousId);
            }
        }
    }

    void addVector(byte[] key, EncodedEntry entry) {
        int documentId = idsByDocumentHash.get(getDocumentHash(key));
        if (documentId == ABSENT) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "a vector has no document: documentHash=" + getDocumentHash(key), null);
        }
        codes.addEntry(documentId, getChunkTag(key), entry);
    }

    /** Has no effect if the vector was removed. */
    void moveVector(byte[] key, EncodedEntry entry) {
        codes.moveEntry(idsByDocumentHash.get(getDocumentHash(key)), getChunkTag(key), entry);
    }

    int findAssignment(byte[] key) {
        return codes.findAssignment(idsByDocumentHash.get(getDocumentHash(key)), getChunkTag(key));
    }

    int[] findAssignments(ChunkHandles handles) {
        int[] assignments = new int[handles.getCount()];
        Arrays.setAll(
                assignments,
                index -> codes.findAssignment(
                        idsByDocumentHash.get(handles.documentHashes().getLong(index)),
                        handles.chunkTags().getInt(index)));
        return assignments;
    }

    long addResidualPlanes(byte[] key, EncodedEntry entry) {
        return codes.addResidualPlanes(idsByDocumentHash.get(getDocumentHash(key)), getChunkTag(key), entry);
    }

    Shortlist findCandidates(
            QueryVector query, List<List<TermRange>> clauses, int candidateCount, double workspaceShare) {
        return codes.findCandidates(query, candidateCount, postings.findDocuments(clauses), workspaceShare);
    }

    /** Returns the chunks of the documents that pass {@code clauses}, or null if there are over {@code maxCount}. */
    @Nullable
    ChunkHandles listChunks(List<List<TermRange>> clauses, int maxCount) {
        ChunkHandles handles = new ChunkHandles();
        postings.findDocuments(clauses)
                .streamDocumentIds()
                .takeWhile(_ -> handles.getCount() <= maxCount)
                .forEach(documentId -> {
                    for (int chunkTag : codes.listChunkTags(documentId)) {
                        handles.documentHashes().add(documentHashesById.getLong(documentId));
                        handles.chunkTags().add(chunkTag);
                    }
                });
        return handles.getCount() <= maxCount ? handles : null;
    }

    long[] listDocumentHashes(Shortlist shortlist) {
        return Arrays.stream(shortlist.documentIds())
                .mapToLong(documentHashesById::getLong)
                .toArray();
    }

    private static void setElement(LongArrayList list, int index, long value) {
        while (list.size() <= index) {
            list.add(0);
        }
        list.set(index, value);
    }

    private static long getDocumentHash(byte[] key) {
        return ChunkReader.getDocumentHash(UnsafeByteOperations.unsafeWrap(key));
    }

    private static int getChunkTag(byte[] key) {
        return ChunkReader.getChunkTag(VectorRows.getKeyHash(key));
    }

    private static List<byte[]> listAccessTerms(DocumentAccess access) {
        return AccessTerms.listTerms(access.getReadersList(), access.getAttributesList());
    }
}
