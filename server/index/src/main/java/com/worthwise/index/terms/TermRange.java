package com.worthwise.index.terms;

import java.util.Arrays;

/** The terms from {@code start} up to, but excluding, {@code end}, in unsigned byte order. */
public record TermRange(byte[] start, byte[] end) {
    public static TermRange ofTerm(byte[] term) {
        return new TermRange(term, Arrays.copyOf(term, term.length + 1));
    }

    public TermRange intersectRange(byte[] otherStart, byte[] otherEnd) {
        return new TermRange(
                Arrays.compareUnsigned(start, otherStart) > 0 ? start : otherStart,
                Arrays.compareUnsigned(end, otherEnd) < 0 ? end : otherEnd);
    }
}
