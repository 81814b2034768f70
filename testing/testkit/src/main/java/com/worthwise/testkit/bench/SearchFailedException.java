package com.worthwise.testkit.bench;

/** A search without a result. The message is a short label, such as {@code timeout}, by which failures are counted. */
public final class SearchFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SearchFailedException(String reason) {
        super(reason, null, false, false);
    }
}
