package com.worthwise.keyword;

import com.worthwise.protocol.ChunkHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOBooleanSupplier;

/** Finds the live chunks of documents in one reader. For use by one thread. */
final class ChunkFinder {
    /** The documents of a batch share the few blocks of a smaller segment. */
    private static final int MIN_PREFETCH_CHUNK_COUNT = 100_000;

    private final DirectoryReader reader;
    private final List<TermsEnum> documentTermsByLeaf = new ArrayList<>();

    record StoredChunk(int luceneId, ChunkHash fingerprint) {}

    ChunkFinder(DirectoryReader reader) throws IOException {
        this.reader = reader;
        for (LeafReaderContext leaf : reader.leaves()) {
            documentTermsByLeaf.add(
                    Terms.getTerms(leaf.reader(), ChunkFields.DOCUMENT).iterator());
        }
    }

    /** Starts the reads of {@link #findChunks} for many documents together, which would otherwise follow one another. */
    void prefetchDocuments(List<Term> documentTerms) throws IOException {
        for (LeafReaderContext leaf : reader.leaves()) {
            if (leaf.reader().maxDoc() < MIN_PREFETCH_CHUNK_COUNT) {
                continue;
            }
            Map<TermsEnum, IOBooleanSupplier> lookups = new LinkedHashMap<>();
            for (Term term : documentTerms) {
                TermsEnum terms =
                        Terms.getTerms(leaf.reader(), ChunkFields.DOCUMENT).iterator();
                IOBooleanSupplier found = terms.prepareSeekExact(term.bytes());
                if (found != null) {
                    lookups.put(terms, found);
                }
            }
            for (Map.Entry<TermsEnum, IOBooleanSupplier> lookup : lookups.entrySet()) {
                if (lookup.getValue().get()) {
                    // Opening the postings requests their first block.
                    lookup.getKey().postings(null, PostingsEnum.NONE);
                }
            }
        }
    }

    List<StoredChunk> findChunks(Term documentTerm) throws IOException {
        List<StoredChunk> chunks = new ArrayList<>();
        for (LeafReaderContext leaf : reader.leaves()) {
            TermsEnum terms = documentTermsByLeaf.get(leaf.ord);
            if (!terms.seekExact(documentTerm.bytes())) {
                continue;
            }
            Bits liveIds = leaf.reader().getLiveDocs();
            BinaryDocValues fingerprints = leaf.reader().getBinaryDocValues(ChunkFields.FINGERPRINT);
            PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
            for (int id = postings.nextDoc(); id != DocIdSetIterator.NO_MORE_DOCS; id = postings.nextDoc()) {
                if ((liveIds == null || liveIds.get(id)) && fingerprints.advanceExact(id)) {
                    BytesRef value = fingerprints.binaryValue();
                    ByteBuffer fingerprint = ByteBuffer.wrap(value.bytes, value.offset, value.length);
                    chunks.add(new StoredChunk(
                            leaf.docBase + id, new ChunkHash(fingerprint.getLong(), fingerprint.getLong())));
                }
            }
        }
        return chunks;
    }
}
