package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.ListCodec;
import com.worthwise.index.QueryVector;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.Shortlist;
import com.worthwise.index.terms.DocumentSet;
import com.worthwise.index.terms.TermPostings;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The codes of one workspace's chunks, and the postings of its readers and attributes. Not thread-safe. */
final class IndexedDocuments implements ListCodec.Documents {

    final CodeIndex codes;

    private final TermPostings postings = new TermPostings();
    private final DocumentIds ids = new DocumentIds();
    private final Int2ObjectOpenHashMap<EntryTags> tagsByDocumentId = new Int2ObjectOpenHashMap<>();

    /** The handle hashes of the entries whose vectors another vector of the same chunk will replace. */
    private final LongSet provisionalHandles = new LongOpenHashSet();

    private long tagHeapBytes;

    IndexedDocuments(CodeIndex codes) {
        this.codes = codes;
        tagsByDocumentId.defaultReturnValue(EntryTags.WITHOUT_COLLISION);
    }

    /** Returns the bytes outside the heap, without the residual planes. */
    long getNativeBytes() {
        return codes.getNativeBytes() + ids.getNativeBytes();
    }

    void freeMemory() {
        codes.close();
        ids.close();
    }

    long estimateHeapBytes() {
        return codes.estimateHeapBytes() + postings.estimateHeapBytes() + ids.estimateHeapBytes() + tagHeapBytes;
    }

    /**
     * Applies a document's new row, or its deletion if that is null. New readers or attributes give it a new ID.
     *
     * @param addedHashes the chunks of the row that the change has made pending
     */
    void putDocument(byte[] key, byte @Nullable [] rowBytes, Collection<ChunkHash> addedHashes) {
        ByteString documentKey = UnsafeByteOperations.unsafeWrap(key);
        DocumentRow row = rowBytes == null ? null : new DocumentRow(rowBytes);
        int previousId = ids.findId(documentKey);
        int documentId = replaceId(documentKey, previousId, row);
        List<ChunkHash> hashes = row == null ? List.of() : row.listHashes();
        List<ChunkHash> keptHashes = new ArrayList<>(previousId == DocumentIds.ABSENT ? List.of() : hashes);
        keptHashes.removeAll(Set.copyOf(addedHashes));
        EntryTags previousTags = tagsByDocumentId.remove(previousId);
        if (previousId != DocumentIds.ABSENT) {
            IntSet keptTags = IntOpenHashSet.toSet(keptHashes.stream().mapToInt(previousTags::getEntryTag));
            if (!provisionalHandles.isEmpty()) {
                Arrays.stream(codes.listChunkTags(previousId))
                        .filter(tag -> !keptTags.contains(tag))
                        .forEach(tag -> provisionalHandles.remove(
                                ChunkHandles.hashHandle(ChunkReader.getDocumentHash(documentKey), tag)));
            }
            codes.updateDocument(previousId, documentId, keptTags::contains);
            if (documentId != previousId) {
                postings.removeDocument(previousId);
            }
        }
        putTags(documentId, previousTags.assignTags(hashes, keptHashes));
        tagHeapBytes -= previousTags.estimateHeapBytes();
    }

    /** Adds a document that the index lacks, with an expected entry for each chunk that has a vector according to {@code batch}. */
    void expectDocument(ParsedDocument document, DocumentBatch batch) {
        int documentId = postings.addDocument(document.accessTerms);
        ids.addDocument(document.identity, documentId);
        putTags(documentId, document.tags);
        codes.expectEntries(
                documentId,
                batch.hasAllVectors()
                        ? document.entryTags
                        : document.hashes.stream()
                                .filter(hash -> batch.hasVector(VectorRows.createKey(document.key, hash)))
                                .mapToInt(document.tags::getEntryTag)
                                .toArray());
    }

    /** Adds about {@code maxCount} expected entries of the IDs from {@code startId} on to {@code handles}, and returns the next ID. */
    int listExpectedChunks(int startId, int maxCount, ChunkHandles handles) {
        int nextId = startId;
        for (int documentId;
                handles.getCount() < maxCount && (documentId = codes.findExpectingDocument(nextId)) >= 0;
                nextId = documentId + 1) {
            for (int entryTag : codes.listChunkTags(documentId)) {
                if (codes.isEntryExpected(documentId, entryTag)) {
                    handles.documentHashes().add(ids.getDocumentHash(documentId));
                    handles.chunkTags().add(tagsByDocumentId.get(documentId).getChunkTag(entryTag));
                }
            }
        }
        return nextId;
    }

    /** Has no effect unless the entry is expected. A change can have removed or replaced the vector since it was read. */
    void addExpectedVector(byte[] key, EncodedEntry entry) {
        int documentId = findDocumentId(key);
        if (codes.isEntryExpected(documentId, getEntryTag(documentId, key))) {
            addVector(key, entry);
        }
    }

    /** Removes the entries that are still expected, whose vectors are missing from the database. */
    void removeExpectedEntries() {
        for (int nextId = codes.findExpectingDocument(0);
                nextId >= 0;
                nextId = codes.findExpectingDocument(nextId + 1)) {
            int documentId = nextId;
            IntSet keptTags = IntOpenHashSet.toSet(Arrays.stream(codes.listChunkTags(documentId))
                    .filter(tag -> !codes.isEntryExpected(documentId, tag)));
            codes.updateDocument(documentId, documentId, keptTags::contains);
        }
    }

    @Override
    public long getDocumentHash(int documentId) {
        return ids.getDocumentHash(documentId);
    }

    @Override
    public int[] findDocumentIds(long[] documentHashes) {
        int[] documentIds = ids.findAnyIds(documentHashes);
        for (int index = 0; index < documentIds.length && !tagsByDocumentId.isEmpty(); index++) {
            documentIds[index] =
                    tagsByDocumentId.containsKey(documentIds[index]) ? DocumentIds.ABSENT : documentIds[index];
        }
        return documentIds;
    }

    @Override
    public boolean isStorable(int documentId, int chunkTag) {
        return !tagsByDocumentId.containsKey(documentId)
                && (provisionalHandles.isEmpty()
                        || !provisionalHandles.contains(
                                ChunkHandles.hashHandle(ids.getDocumentHash(documentId), chunkTag)));
    }

    private void putTags(int documentId, EntryTags tags) {
        if (tags.estimateHeapBytes() > 0) {
            tagsByDocumentId.put(documentId, tags);
        }
        tagHeapBytes += tags.estimateHeapBytes();
    }

    private int replaceId(ByteString documentKey, int previousId, @Nullable DocumentRow row) {
        if (previousId != DocumentIds.ABSENT) {
            if (row != null && ids.hasAccess(previousId, row.getAccess())) {
                return previousId;
            }
            ids.removeDocument(previousId);
        }
        if (row == null) {
            return DocumentIds.ABSENT;
        }
        int documentId = postings.addDocument(ParsedDocument.listAccessTerms(row));
        ids.addDocument(new DocumentIds.Identity(documentKey, row.getAccess()), documentId);
        return documentId;
    }

    void addVector(byte[] key, EncodedEntry entry) {
        int documentId = findDocumentId(key);
        if (documentId == DocumentIds.ABSENT) {
            throw new IllegalStateException(
                    "a vector has no document in the index: chunkHash=" + VectorRows.getKeyHash(key));
        }
        codes.addEntry(documentId, getEntryTag(documentId, key), entry);
    }

    /** Keeps the entry of the vector with {@code key} out of everything that is stored or sent to a peer. */
    void markProvisional(byte[] key) {
        provisionalHandles.add(ChunkHandles.hashHandle(
                ChunkReader.getDocumentHash(VectorRows.getDocumentKey(key)), getEntryTag(findDocumentId(key), key)));
    }

    /** Has no effect if the vector was removed. */
    void moveVector(byte[] key, EncodedEntry entry) {
        int documentId = findDocumentId(key);
        codes.moveEntry(documentId, getEntryTag(documentId, key), entry);
    }

    int findAssignment(byte[] key) {
        int documentId = findDocumentId(key);
        return codes.findAssignment(documentId, getEntryTag(documentId, key));
    }

    /** A handle that several chunks share can get the assignment of any of them. */
    int[] findAssignments(ChunkHandles handles) {
        int[] assignments = new int[handles.getCount()];
        Arrays.setAll(
                assignments,
                index -> provisionalHandles.contains(handles.hashHandle(index))
                        ? CodeIndex.NO_ASSIGNMENT
                        : codes.findAssignment(
                                ids.findAnyId(handles.documentHashes().getLong(index)),
                                handles.chunkTags().getInt(index)));
        return assignments;
    }

    long addResidualPlanes(byte[] key, EncodedEntry entry) {
        int documentId = findDocumentId(key);
        return codes.addResidualPlanes(documentId, getEntryTag(documentId, key), entry);
    }

    /** The tags of the result are chunk tags, so several of its entries can have the same handle. */
    Shortlist findCandidates(
            QueryVector query,
            IndexFilter filter,
            Set<ByteString> excludedKeys,
            int candidateCount,
            ScanOptions options,
            ChunkHandles namedChunks) {
        DocumentSet documents = filter.findDocuments(postings, ids);
        if (!excludedKeys.isEmpty()) {
            documents = documents.copyWithout(
                    excludedKeys.stream().mapToInt(ids::findId).toArray());
        }
        Shortlist shortlist = codes.findCandidates(
                query,
                candidateCount,
                documents,
                options,
                ids.findAnyIds(namedChunks.documentHashes().toLongArray()),
                namedChunks.chunkTags().toIntArray());
        if (!tagsByDocumentId.isEmpty()) {
            Arrays.setAll(
                    shortlist.chunkTags(),
                    rank -> tagsByDocumentId
                            .get(shortlist.documentIds()[rank])
                            .getChunkTag(shortlist.chunkTags()[rank]));
        }
        return shortlist;
    }

    /** Returns the chunks of the documents that pass {@code filter}, or null if there are over {@code maxCount}. */
    @Nullable
    ChunkHandles listChunks(IndexFilter filter, int maxCount) {
        ChunkHandles handles = new ChunkHandles();
        filter.findDocuments(postings, ids)
                .streamDocumentIds()
                .takeWhile(_ -> handles.getCount() <= maxCount)
                .forEach(documentId -> {
                    for (int entryTag : codes.listChunkTags(documentId)) {
                        handles.documentHashes().add(ids.getDocumentHash(documentId));
                        handles.chunkTags().add(tagsByDocumentId.get(documentId).getChunkTag(entryTag));
                    }
                });
        return handles.getCount() <= maxCount ? handles : null;
    }

    long[] listDocumentHashes(Shortlist shortlist) {
        return Arrays.stream(shortlist.documentIds())
                .mapToLong(ids::getDocumentHash)
                .toArray();
    }

    private int findDocumentId(byte[] vectorKey) {
        return ids.findId(VectorRows.getDocumentKey(vectorKey));
    }

    private int getEntryTag(int documentId, byte[] vectorKey) {
        return tagsByDocumentId.get(documentId).getEntryTag(VectorRows.getKeyHash(vectorKey));
    }
}
