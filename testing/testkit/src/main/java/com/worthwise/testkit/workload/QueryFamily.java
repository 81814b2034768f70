package com.worthwise.testkit.workload;

/** Kinds of queries. Recall is reported for each, because a mean over all of them can hide one that fails. */
public enum QueryFamily {
    /** Consecutive words of a page, as in the traffic. */
    PASSAGE,
    /** Two consecutive words of a page. */
    WORD_PAIR,
    /** One word from each of two pages. Such words seldom occur together. */
    UNRELATED_WORDS
}
