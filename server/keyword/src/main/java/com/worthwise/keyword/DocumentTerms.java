package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.function.Consumer;

/** Gives the analysis of documents to programs that compute scores without postings, as the benchmark does. */
public final class DocumentTerms {
    private DocumentTerms() {}

    /** Visits every occurrence of a term in the UTF-8 {@code text}, in the form that {@link QueryTerms#getTerms} has. */
    public static void visitTerms(byte[] text, Consumer<ByteString> visitor) {
        TextAnalyzer.visitTerms(text, (term, _) -> visitor.accept(UnsafeByteOperations.unsafeWrap(term)));
    }
}
