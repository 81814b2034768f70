package com.worthwise.index.terms;

import java.util.List;

/** A Boolean expression over the terms of a document, which {@link TermPostings} evaluates. */
public sealed interface TermQuery {
    /** Holds for a document that has a term in one of {@code ranges}. */
    record AnyTerm(List<TermRange> ranges) implements TermQuery {}

    record And(List<TermQuery> operands) implements TermQuery {}

    record Or(List<TermQuery> operands) implements TermQuery {}

    record Not(TermQuery operand) implements TermQuery {}
}
