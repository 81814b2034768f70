package com.worthwise.keyword.analysis;

import com.google.protobuf.ByteString;
import java.util.function.LongConsumer;

/** Gives the analysis of documents to programs that compute scores without postings, as the benchmark does. */
public final class DocumentTerms {
    private DocumentTerms() {}

    /** Visits the hash of every occurrence of a term in the UTF-8 {@code text}. {@code derivedVisitor} gets those that add nothing to its length. */
    public static void visitHashes(byte[] text, LongConsumer visitor, LongConsumer derivedVisitor) {
        TextAnalyzer.visitHashes(text, Analysis.EXTENDED, new TextAnalyzer.HashVisitor() {
            @Override
            public boolean visitHash(long hash, byte[] bytes, int start, int end) {
                visitor.accept(hash);
                return true;
            }

            @Override
            public boolean visitDerivedHash(long hash, byte[] bytes, int start, int end) {
                derivedVisitor.accept(hash);
                return true;
            }
        });
    }

    /** {@code term} is one of {@link QueryTerms#getTerms}. */
    public static long hashTerm(ByteString term) {
        return ChunkTerms.hashTerm(term.toByteArray());
    }
}
