package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.index.TermRange;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermStates;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilterCollector;
import org.apache.lucene.search.FilterLeafCollector;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.SparseFixedBitSet;

/** One query on one workspace of a {@link PostingsIndex}. For use by one thread. It throws a TIMEOUT once it has expired. */
public final class PostingsSearch {
    /** Further clauses are left to the {@link DocumentCheck}. */
    private static final int MAX_CLAUSE_COUNT = 64;

    private static final int MIN_PARALLEL_CHUNK_COUNT = 500_000;
    private static final int MAX_PREFETCH_COUNT = 256;
    /** Bounds the hits that one pass collects beyond the requested count, to replace rejected ones. */
    private static final int MAX_SPARE_HIT_COUNT = 16_384;

    /** Read once: concurrent first calls of {@link DirectoryReader#getContext} return different objects. */
    private final IndexReaderContext readerContext;

    private final Executor executor;
    private final int workspaceNumber;
    private final BooleanSupplier isExpired;
    private final List<Term> terms;
    /** Its frequency in a chunk is one more than the chunk's term count. */
    private final Term workspaceTerm;

    private final List<TermStates> termStates = new ArrayList<>();
    /** The segments that have chunks of the workspace. */
    private final List<LeafReaderContext> leaves = new ArrayList<>();

    private final KeywordStatistics statistics;
    /** The Lucene IDs of the chunks of rejected documents. It changes only between passes, so the executor's threads may read it. */
    private final SparseFixedBitSet rejectedIds;

    private boolean appliesAllClauses;

    /** A lookup whose block of the term dictionary is being read. */
    private record Lookup(LeafReaderContext leaf, TermsEnum dictionary, IOBooleanSupplier found, TermStates states) {}

    PostingsSearch(
            DirectoryReader reader,
            Executor executor,
            int workspaceNumber,
            QueryTerms queryTerms,
            BooleanSupplier isExpired)
            throws IOException {
        readerContext = reader.getContext();
        rejectedIds = new SparseFixedBitSet(Math.max(1, reader.maxDoc()));
        this.executor = executor;
        this.workspaceNumber = workspaceNumber;
        this.isExpired = isExpired;
        terms = queryTerms.getTerms().stream()
                .map(term -> new Term(ChunkFields.TEXT, ChunkFields.createTerm(workspaceNumber, term.toByteArray())))
                .toList();
        workspaceTerm =
                new Term(ChunkFields.WORKSPACE, ChunkFields.createTerm(workspaceNumber, ChunkFields.EMPTY_TERM));
        TermStates workspace =
                findTerms(List.of(workspaceTerm), readerContext.leaves()).getFirst();
        for (LeafReaderContext leaf : readerContext.leaves()) {
            if (workspace.get(leaf) != null) {
                leaves.add(leaf);
            }
        }
        termStates.addAll(findTerms(terms, leaves));
        KeywordStatistics.Builder builder = KeywordStatistics.newBuilder()
                .setChunkCount(workspace.docFreq())
                .setTermCount(workspace.totalTermFreq() - workspace.docFreq());
        termStates.forEach(states -> builder.addMatchCounts(states.docFreq()));
        statistics = builder.build();
    }

    /** They include the workspace's deleted chunks until a merge removes those. */
    public KeywordStatistics getStatistics() {
        return statistics;
    }

    /** Returns {@link #getStatistics} less the chunks of the documents {@code documentKeys}. */
    public KeywordStatistics computeStatisticsWithout(Set<ByteString> documentKeys) {
        List<Term> documentTerms = documentKeys.stream()
                .map(key -> ChunkFields.createDocumentTerm(workspaceNumber, key))
                .toList();
        KeywordStatistics.Builder remainder = statistics.toBuilder();
        try {
            List<TermStates> documentStates = findTerms(documentTerms, leaves);
            for (LeafReaderContext leaf : leaves) {
                IntArrayList chunkIds = new IntArrayList();
                for (int index = 0; index < documentTerms.size(); index++) {
                    if (documentStates.get(index).get(leaf) != null) {
                        PostingsEnum postings = leaf.reader().postings(documentTerms.get(index), PostingsEnum.NONE);
                        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                            chunkIds.add(postings.docID());
                        }
                    }
                }
                if (!chunkIds.isEmpty()) {
                    subtractChunks(leaf, chunkIds.intStream().sorted().toArray(), remainder);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return remainder.build();
    }

    /**
     * Returns the best {@code count} chunks, in descending score, of the documents that {@code check} accepts.
     *
     * @param clauses a chunk must have an access term in one range of each.
     */
    public List<Candidate> findCandidates(
            KeywordStatistics workspaceStatistics,
            List<List<TermRange>> clauses,
            ByteString workspaceKey,
            DocumentCheck check,
            int count) {
        if (count == 0 || termStates.stream().allMatch(states -> states.docFreq() == 0)) {
            return List.of();
        }
        Bm25 bm25 = new Bm25(workspaceStatistics);
        IndexSearcher searcher = createSearcher(bm25);
        Query query = createQuery(clauses);
        appliesAllClauses = clauses.size() <= MAX_CLAUSE_COUNT;
        try {
            for (int spareCount = count; ; spareCount *= 4) {
                spareCount = Math.min(spareCount, MAX_SPARE_HIT_COUNT);
                int requestedCount = count + spareCount;
                ScoreDoc[] hits = searcher.search(
                                query, new TopScoreDocCollectorManager(requestedCount, requestedCount))
                        .scoreDocs;
                requireNotExpired();
                List<Candidate> candidates = new ArrayList<>();
                if (readCandidates(hits, bm25, workspaceKey, check, count, candidates)
                        || hits.length < requestedCount) {
                    return candidates;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void subtractChunks(LeafReaderContext leaf, int[] sortedIds, KeywordStatistics.Builder remainder)
            throws IOException {
        remainder.setChunkCount(remainder.getChunkCount() - sortedIds.length);
        for (int frequency : readFrequencies(leaf, workspaceTerm, sortedIds)) {
            remainder.setTermCount(remainder.getTermCount() - (frequency - 1));
        }
        for (int index = 0; index < terms.size(); index++) {
            if (termStates.get(index).get(leaf) != null) {
                int matchCount = readFrequencies(leaf, terms.get(index), sortedIds).length;
                remainder.setMatchCounts(index, remainder.getMatchCounts(index) - matchCount);
            }
        }
    }

    /** Returns the frequency of {@code term}, which must occur in {@code leaf}, for each of {@code sortedIds} that has it. */
    private int[] readFrequencies(LeafReaderContext leaf, Term term, int[] sortedIds) throws IOException {
        requireNotExpired();
        IntArrayList frequencies = new IntArrayList();
        PostingsEnum postings = leaf.reader().postings(term, PostingsEnum.FREQS);
        for (int id : sortedIds) {
            if (postings.docID() < id) {
                postings.advance(id);
            }
            if (postings.docID() == id) {
                frequencies.add(postings.freq());
            }
        }
        return frequencies.toIntArray();
    }

    /** Requests the dictionary blocks of many terms and segments before it waits for the first. */
    private List<TermStates> findTerms(List<Term> soughtTerms, List<LeafReaderContext> searchedLeaves)
            throws IOException {
        List<TermStates> results = new ArrayList<>();
        List<Lookup> lookups = new ArrayList<>();
        for (Term term : soughtTerms) {
            results.add(new TermStates(readerContext));
            for (LeafReaderContext leaf : searchedLeaves) {
                TermsEnum dictionary =
                        Terms.getTerms(leaf.reader(), term.field()).iterator();
                IOBooleanSupplier found = dictionary.prepareSeekExact(term.bytes());
                if (found != null) {
                    lookups.add(new Lookup(leaf, dictionary, found, results.getLast()));
                }
            }
            if (lookups.size() >= MAX_PREFETCH_COUNT) {
                finishLookups(lookups);
            }
        }
        finishLookups(lookups);
        return results;
    }

    private void finishLookups(List<Lookup> lookups) throws IOException {
        requireNotExpired();
        for (Lookup lookup : lookups) {
            if (lookup.found.get()) {
                TermsEnum dictionary = lookup.dictionary;
                lookup.states.register(
                        dictionary.termState(), lookup.leaf.ord, dictionary.docFreq(), dictionary.totalTermFreq());
            }
        }
        lookups.clear();
    }

    private IndexSearcher createSearcher(Bm25 bm25) {
        IndexSearcher searcher =
                new IndexSearcher(
                        readerContext, statistics.getChunkCount() >= MIN_PARALLEL_CHUNK_COUNT ? executor : null) {
                    @Override
                    public CollectionStatistics collectionStatistics(String field) {
                        return bm25.getCollectionStatistics();
                    }

                    @Override
                    public TermStatistics termStatistics(Term term, int matchCount, long occurrenceCount) {
                        return bm25.createTermStatistics(terms.indexOf(term));
                    }

                    @Override
                    protected void searchLeaf(
                            LeafReaderContext leaf, int minId, int maxId, Weight weight, Collector collector)
                            throws IOException {
                        if (leaves.contains(leaf)) {
                            requireNotExpired();
                            super.searchLeaf(leaf, minId, maxId, weight, skipRejectedChunks(collector));
                        }
                    }
                };
        searcher.setSimilarity(Bm25.SIMILARITY);
        searcher.setQueryCache(null);
        searcher.setTimeout(isExpired::getAsBoolean);
        return searcher;
    }

    private Collector skipRejectedChunks(Collector collector) {
        return new FilterCollector(collector) {
            @Override
            public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
                return new FilterLeafCollector(super.getLeafCollector(leaf)) {
                    @Override
                    public void collect(int id) throws IOException {
                        if (!rejectedIds.get(leaf.docBase + id)) {
                            super.collect(id);
                        }
                    }
                };
            }
        };
    }

    private Query createQuery(List<List<TermRange>> clauses) {
        BooleanQuery.Builder query = new BooleanQuery.Builder().setMinimumNumberShouldMatch(1);
        for (int index = 0; index < terms.size(); index++) {
            if (termStates.get(index).docFreq() > 0) {
                query.add(new TermQuery(terms.get(index), termStates.get(index)), BooleanClause.Occur.SHOULD);
            }
        }
        // The clause of the principals is the last one.
        for (List<TermRange> ranges : clauses.subList(Math.max(0, clauses.size() - MAX_CLAUSE_COUNT), clauses.size())) {
            query.add(
                    AccessQuery.createClause(workspaceNumber, ranges, this::requireNotExpired),
                    BooleanClause.Occur.FILTER);
        }
        return query.build();
    }

    /** Adds the accepted {@code hits} to {@code candidates}. Returns true if that reaches {@code count}, or {@code check} stops the search. */
    private boolean readCandidates(
            ScoreDoc[] hits,
            Bm25 bm25,
            ByteString workspaceKey,
            DocumentCheck check,
            int count,
            List<Candidate> candidates)
            throws IOException {
        StoredFields storedFields = readerContext.reader().storedFields();
        Set<ByteString> acceptedKeys = new HashSet<>();
        for (int index = 0, prefetchedCount = 0; index < hits.length && candidates.size() < count; index++) {
            if (rejectedIds.get(hits[index].doc)) {
                continue;
            }
            requireNotExpired();
            prefetchedCount = Math.max(prefetchedCount, index);
            while (prefetchedCount
                    < Math.min(hits.length, index + Math.min(MAX_PREFETCH_COUNT, count - candidates.size()))) {
                storedFields.prefetch(hits[prefetchedCount++].doc);
            }
            Document fields = storedFields.document(hits[index].doc);
            BytesRef value = fields.getBinaryValue(ChunkFields.CANDIDATE);
            Candidate.Builder candidate = Candidate.newBuilder().mergeFrom(value.bytes, value.offset, value.length);
            ByteString key = ByteString.copyFrom(
                    workspaceKey.concat(candidate.getDocumentKey()).toByteArray());
            if (acceptedKeys.contains(key)
                    || check.acceptsDocument(
                            key, appliesAllClauses && fields.getField(ChunkFields.UNFILTERED) == null)) {
                acceptedKeys.add(key);
                candidates.add(candidate
                        .setDocumentKey(key)
                        .setScore(bm25.normalizeScore(hits[index].score))
                        .build());
            } else if (check.stopsSearch()) {
                return true;
            } else {
                rejectChunks(key, hits[index].doc);
            }
        }
        return candidates.size() == count;
    }

    /** Rejects the chunks that a document has in the segment of {@code luceneId}, so that their stored fields are never read. */
    private void rejectChunks(ByteString documentKey, int luceneId) throws IOException {
        LeafReaderContext leaf = readerContext.leaves().get(ReaderUtil.subIndex(luceneId, readerContext.leaves()));
        PostingsEnum postings =
                leaf.reader().postings(ChunkFields.createDocumentTerm(workspaceNumber, documentKey), PostingsEnum.NONE);
        if (postings == null) {
            throw new IOException("the chunk with luceneId=" + luceneId + " lacks the term of its document");
        }
        for (int id = postings.nextDoc(); id != DocIdSetIterator.NO_MORE_DOCS; id = postings.nextDoc()) {
            rejectedIds.set(leaf.docBase + id);
        }
    }

    private void requireNotExpired() {
        if (isExpired.getAsBoolean()) {
            throw new RpcException(RpcStatus.TIMEOUT, "the search of the keyword index exceeded its timeout");
        }
    }
}
