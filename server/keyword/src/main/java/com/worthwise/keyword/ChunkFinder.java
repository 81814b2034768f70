package com.worthwise.keyword;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;

/** Finds the live chunks of documents in one reader. For use by one thread. */
final class ChunkFinder {
    private final DirectoryReader reader;
    private final List<TermsEnum> documentTermsByLeaf = new ArrayList<>();

    record StoredChunk(int luceneId, long fingerprint) {}

    ChunkFinder(DirectoryReader reader) throws IOException {
        this.reader = reader;
        for (LeafReaderContext leaf : reader.leaves()) {
            documentTermsByLeaf.add(
                    Terms.getTerms(leaf.reader(), ChunkFields.DOCUMENT).iterator());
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
            NumericDocValues fingerprints = leaf.reader().getNumericDocValues(ChunkFields.FINGERPRINT);
            PostingsEnum postings = terms.postings(null, PostingsEnum.NONE);
            for (int id = postings.nextDoc(); id != DocIdSetIterator.NO_MORE_DOCS; id = postings.nextDoc()) {
                if ((liveIds == null || liveIds.get(id)) && fingerprints.advanceExact(id)) {
                    chunks.add(new StoredChunk(leaf.docBase + id, fingerprints.longValue()));
                }
            }
        }
        return chunks;
    }
}
