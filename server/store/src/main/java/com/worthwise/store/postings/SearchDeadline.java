package com.worthwise.store.postings;

/** The time limit of one keyword search. */
public interface SearchDeadline {
    /** Returns true if the search should answer with what it has, rather than risk its timeout. */
    boolean isNear();

    /** Throws if the timeout has passed. */
    void requireNotExpired();
}
