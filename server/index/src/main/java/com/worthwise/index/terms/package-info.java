/**
 * Evaluates the filter of a vector search. {@link TermPostings} maps each reader and attribute value, in sorted order,
 * to a document or to a RoaringBitmap of documents. A search resolves its principals and conditions once, as a
 * {@link TermQuery}, to a {@link DocumentSet}.
 *
 * <p>A document with new readers or attributes gets a new ID, and an incremental sweep purges the old IDs.
 */
@NullMarked
package com.worthwise.index.terms;

import org.jspecify.annotations.NullMarked;
