package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import java.util.function.LongConsumer;

/** Gives the analysis of documents to programs that compute scores without postings, as the benchmark does. */
public final class DocumentTerms {
    private DocumentTerms() {}

    /** Visits the hash of every occurrence of a term in the UTF-8 {@code text}. */
    public static void visitHashes(byte[] text, LongConsumer visitor) {
        TextAnalyzer.visitHashes(text, (hash, _, _, _) -> {
            visitor.accept(hash);
            return true;
        });
    }

    /** {@code term} is one of {@link QueryTerms#getTerms}. */
    public static long hashTerm(ByteString term) {
        return ChunkTerms.hashTerm(term.toByteArray());
    }
}
