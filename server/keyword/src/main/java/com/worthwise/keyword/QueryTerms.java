package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** The distinct terms of a query. Immutable. */
public final class QueryTerms {
    /** Later terms are ignored, which bounds the reads and the memory of a search. */
    public static final int MAX_TERM_COUNT = 512;

    private final List<ByteString> terms;
    /** The first term with each hash. Nearly all terms of a text miss here, without a comparison of bytes. */
    private final Int2IntOpenHashMap indexesByHash = new Int2IntOpenHashMap(64, 0.1f);

    /** {@code terms} is the result of {@link #getTerms}. */
    public QueryTerms(List<ByteString> terms) {
        this.terms = terms;
        indexesByHash.defaultReturnValue(terms.size());
        for (int index = 0; index < terms.size(); index++) {
            indexesByHash.putIfAbsent(Arrays.hashCode(terms.get(index).toByteArray()), index);
        }
    }

    /** Drops English stop words, unless they are {@link StopWordNames} or {@code query} has nothing else. */
    public static QueryTerms analyzeQuery(ByteString query) {
        List<byte[]> terms = TextAnalyzer.listTerms(query.toByteArray(), WordAnalyzer.FOR_QUERIES);
        ByteString keptStopWords = terms.isEmpty()
                ? query
                : ByteString.copyFromUtf8(String.join(" ", StopWordNames.findNames(query.toStringUtf8())));
        terms.addAll(TextAnalyzer.listTerms(keptStopWords.toByteArray(), WordAnalyzer.FOR_STOP_WORD_QUERIES));
        return new QueryTerms(terms.stream()
                .map(ByteString::copyFrom)
                .distinct()
                .limit(MAX_TERM_COUNT)
                .toList());
    }

    public List<ByteString> getTerms() {
        return terms;
    }

    /** Returns true if {@code text} has one of the terms. */
    public boolean matchesText(ByteString text) {
        boolean[] found = {false};
        TextAnalyzer.visitTerms(text.toByteArray(), (term, hash) -> found[0] |= findTerm(term, hash) >= 0);
        return found[0];
    }

    /** Returns the index of {@code term}, or -1. */
    int findTerm(byte[] term, int hash) {
        for (int index = indexesByHash.get(hash); index < terms.size(); index++) {
            if (terms.get(index).equals(UnsafeByteOperations.unsafeWrap(term))) {
                return index;
            }
        }
        return -1;
    }
}
