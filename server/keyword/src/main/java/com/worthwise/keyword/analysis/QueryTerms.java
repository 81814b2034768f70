package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The distinct terms of a query. Thread-safe. */
public final class QueryTerms {
    /** Bounds the reads and the memory of a search. Later terms are ignored, and make its response partial. */
    public static final int MAX_TERM_COUNT = 512;

    private final List<ByteString> terms;
    private final boolean truncated;

    /** Built on first use, because most searches test no text. A race builds equal sets. */
    private volatile @Nullable LongOpenHashSet hashes;

    /** {@code terms} is the result of {@link #getTerms}. */
    public QueryTerms(List<ByteString> terms) {
        this(terms, false);
    }

    private QueryTerms(List<ByteString> terms, boolean truncated) {
        this.terms = terms;
        this.truncated = truncated;
    }

    /** Drops English stop words, unless they are {@link StopWordNames} or {@code query} has nothing else. */
    public static QueryTerms analyzeQuery(ByteString query) {
        List<byte[]> terms = TextAnalyzer.listTerms(query.toByteArray(), WordAnalyzer.FOR_QUERIES);
        ByteString keptStopWords = terms.isEmpty()
                ? query
                : ByteString.copyFromUtf8(String.join(" ", StopWordNames.findNames(query.toStringUtf8())));
        terms.addAll(TextAnalyzer.listTerms(keptStopWords.toByteArray(), WordAnalyzer.FOR_STOP_WORD_QUERIES));
        ObjectLinkedOpenHashSet<ByteString> distinctTerms = new ObjectLinkedOpenHashSet<>();
        for (int index = 0; index < terms.size() && distinctTerms.size() <= MAX_TERM_COUNT; index++) {
            distinctTerms.add(UnsafeByteOperations.unsafeWrap(terms.get(index)));
        }
        boolean truncated = distinctTerms.size() > MAX_TERM_COUNT;
        if (truncated) {
            distinctTerms.removeLast();
        }
        return new QueryTerms(List.copyOf(distinctTerms), truncated);
    }

    /** Returns true if the query had over {@link #MAX_TERM_COUNT} terms. */
    public boolean isTruncated() {
        return truncated;
    }

    public List<ByteString> getTerms() {
        return terms;
    }

    /** Returns true if {@code text} has one of the terms, and not only another with the same hash. */
    public boolean matchesText(ByteString text) {
        LongOpenHashSet termHashes = getHashes();
        return !TextAnalyzer.visitHashes(
                text.toByteArray(),
                Analysis.EXTENDED,
                (hash, bytes, start, end) -> !termHashes.contains(hash) || !matchesWord(bytes, start, end));
    }

    /** Returns true if a chunk of the document with {@code documentKey} and {@code title} has one of the terms by those. */
    public boolean matchesTitle(ByteString documentKey, String title) {
        return matchesText(ByteString.copyFromUtf8(KeywordDocument.joinTitleAndFileName(documentKey, title)));
    }

    private LongOpenHashSet getHashes() {
        LongOpenHashSet result = hashes;
        if (result == null) {
            result = new LongOpenHashSet(terms.size(), 0.25f);
            for (ByteString term : terms) {
                result.add(ChunkTerms.hashTerm(term.toByteArray()));
            }
            hashes = result;
        }
        return result;
    }

    private boolean matchesWord(byte[] text, int start, int end) {
        return containsAny(WordAnalyzer.FOR_DOCUMENTS.listTerms(text, start, end))
                || containsAny(DerivedTerms.listTerms(text, start, end));
    }

    private boolean containsAny(List<byte[]> wordTerms) {
        for (byte[] term : wordTerms) {
            if (terms.contains(UnsafeByteOperations.unsafeWrap(term))) {
                return true;
            }
        }
        return false;
    }
}
