package com.worthwise.vector.search;

import com.worthwise.index.terms.DocumentSet;
import com.worthwise.index.terms.TermPostings;
import com.worthwise.index.terms.TermQuery;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.AccessTerms;
import java.util.function.BooleanSupplier;

/** The filter of a search, translated for an index. The constructor does the work that needs no lock. */
final class IndexFilter {
    private final DocumentFilter filter;
    private final TermQuery query;
    private final BooleanSupplier isExpired;

    /** An expression can read every posting a thousand times, so it stops with a wrong result once {@code isExpired} is true. */
    IndexFilter(DocumentFilter filter, BooleanSupplier isExpired) {
        this(filter, AccessTerms.createQuery(filter), isExpired);
    }

    /** {@code query} replaces the conditions and principals of {@code filter}. */
    IndexFilter(DocumentFilter filter, TermQuery query, BooleanSupplier isExpired) {
        this.isExpired = isExpired;
        this.filter = filter;
        this.query = query;
    }

    DocumentSet findDocuments(TermPostings postings, DocumentIds ids) {
        DocumentSet documents = postings.findDocuments(query, isExpired);
        return filter.hasDocuments()
                ? documents.copyWithOnly(ids.findAllIds(filter.getDocuments().getHashesList().stream()
                        .mapToLong(Long::longValue)
                        .toArray()))
                : documents;
    }
}
