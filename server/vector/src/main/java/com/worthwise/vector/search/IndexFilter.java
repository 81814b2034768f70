package com.worthwise.vector.search;

import com.worthwise.index.DocumentSet;
import com.worthwise.index.TermPostings;
import com.worthwise.index.TermQuery;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.AccessTerms;

/** The filter of a search, translated for an index. The constructor does the work that needs no lock. */
final class IndexFilter {
    private final DocumentFilter filter;
    private final TermQuery query;

    IndexFilter(DocumentFilter filter) {
        this(filter, AccessTerms.createQuery(filter));
    }

    /** {@code query} replaces the conditions and principals of {@code filter}. */
    IndexFilter(DocumentFilter filter, TermQuery query) {
        this.filter = filter;
        this.query = query;
    }

    DocumentSet findDocuments(TermPostings postings, DocumentIds ids) {
        DocumentSet documents = postings.findDocuments(query);
        return filter.hasDocuments()
                ? documents.copyWithOnly(ids.findAllIds(filter.getDocuments().getHashesList().stream()
                        .mapToLong(Long::longValue)
                        .toArray()))
                : documents;
    }
}
