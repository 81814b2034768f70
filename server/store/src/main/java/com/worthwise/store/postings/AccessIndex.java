package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.SegmentContext;
import com.worthwise.extent.StoredDocuments;
import com.worthwise.extent.file.BlockRead;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.ReadBuffers;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.index.terms.TermPostings;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.store.AccessTerms;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps the readers and attributes in the pages of one run to its documents and chunks. It is on the heap only, and immutable once built.
 * A document ID is the document's index in the run, plus 1.
 */
final class AccessIndex {
    private static final int MAX_READ_BYTES = 256 << 10;

    private final TermPostings postings = new TermPostings();
    /** The {@link #getHashPrefix} of each document, in ascending order. */
    private final IntArrayList hashPrefixes = new IntArrayList();
    /** The ordinal of each document's first chunk, followed by the chunk count of the run. */
    private final IntArrayList firstOrdinals = new IntArrayList();

    private AccessIndex() {}

    /** Reads all pages of {@code run}. Returns null as soon as {@code mayContinue} rejects the heap bytes so far. */
    static @Nullable AccessIndex buildIndex(SegmentContext context, RunLocation run, LongPredicate mayContinue) {
        AccessIndex index = new AccessIndex();
        ByteString workspaceKey = run.segment.directory.getWorkspaceKey(run.startIndex);
        for (int start = 0, end; start < run.getPageCount(); start = end) {
            if (!mayContinue.test(index.estimateHeapBytes())) {
                return null;
            }
            long offset = run.getPage(start).entry().offset();
            end = start + 1;
            while (end < run.getPageCount() && run.getPage(end).getRunOffset() - offset <= MAX_READ_BYTES) {
                end++;
            }
            try (ReadBuffers buffers = new ReadBuffers()) {
                BlockRead read = new BlockRead(
                        new FileSection(
                                run,
                                offset,
                                Math.toIntExact(run.getPage(end - 1).getRunOffset() - offset)),
                        buffers);
                context.readBlocks(List.of(read));
                for (int pageIndex = start; pageIndex < end; pageIndex++) {
                    PageExtent page = run.getPage(pageIndex);
                    index.addPage(
                            new StoredDocuments(
                                    workspaceKey,
                                    read.getBytes()
                                            .asSlice(page.entry().offset() - offset)
                                            .asByteBuffer()),
                            page.getFirstOrdinal());
                }
            }
        }
        index.firstOrdinals.add(run.getChunkCount());
        index.firstOrdinals.trim();
        index.hashPrefixes.trim();
        return mayContinue.test(index.estimateHeapBytes()) ? index : null;
    }

    /** Returns the high half of {@code documentHash}, such that signed order is the order of the documents. */
    static int getHashPrefix(long documentHash) {
        return (int) (documentHash >>> Integer.SIZE) ^ Integer.MIN_VALUE;
    }

    long estimateHeapBytes() {
        return postings.estimateHeapBytes() + 2L * Integer.BYTES * hashPrefixes.size();
    }

    /** Returns the ascending IDs of the documents whose access in this run passes {@code query}, or any IDs once {@code mustStop} is true. */
    int[] findDocuments(TermQuery query, BooleanSupplier mustStop) {
        return postings.findDocuments(query, mustStop).listDocumentIds();
    }

    int[] listHashPrefixes(int[] documentIds) {
        int[] prefixes = new int[documentIds.length];
        Arrays.setAll(prefixes, index -> hashPrefixes.getInt(documentIds[index] - 1));
        return prefixes;
    }

    void markDocuments(int[] documentIds, BitSet ordinals) {
        for (int documentId : documentIds) {
            markChunks(documentId - 1, ordinals);
        }
    }

    /** Sets the ordinals of the chunks of every document that has one of {@code ascendingPrefixes}. */
    void markHashPrefixes(int[] ascendingPrefixes, BitSet ordinals) {
        int[] prefixes = hashPrefixes.elements();
        int documentIndex = 0;
        for (int index = findCeiling(ascendingPrefixes, 0, prefixes[0]);
                index < ascendingPrefixes.length && documentIndex < prefixes.length;
                index++) {
            documentIndex = findCeiling(prefixes, documentIndex, ascendingPrefixes[index]);
            while (documentIndex < prefixes.length && prefixes[documentIndex] == ascendingPrefixes[index]) {
                markChunks(documentIndex++, ordinals);
            }
        }
    }

    private static int findCeiling(int[] ascendingValues, int startIndex, int value) {
        return startIndex
                + DocumentList.findFirstIndex(
                        ascendingValues.length - startIndex, offset -> ascendingValues[startIndex + offset] >= value);
    }

    private void markChunks(int documentIndex, BitSet ordinals) {
        ordinals.set(firstOrdinals.getInt(documentIndex), firstOrdinals.getInt(documentIndex + 1));
    }

    private void addPage(DocumentList documents, int firstOrdinal) {
        Long2ObjectMap<List<byte[]>> termsByAccessId = new Long2ObjectOpenHashMap<>();
        for (int index = 0; index < documents.getDocumentCount(); index++) {
            int documentIndex = index;
            postings.addDocument(
                    TitleChanges.isChange(documents, index)
                            ? List.of()
                            : termsByAccessId.computeIfAbsent(documents.getAccessId(index), (long _) -> {
                                DocumentAccess access = AccessFilter.parseAccess(documents.getAccess(documentIndex));
                                return AccessTerms.listTerms(access.getReadersList(), access.getAttributesList());
                            }));
            hashPrefixes.add(getHashPrefix(documents.getDocumentHash(index)));
            firstOrdinals.add(firstOrdinal + documents.getFirstItemIndex(index));
        }
    }
}
