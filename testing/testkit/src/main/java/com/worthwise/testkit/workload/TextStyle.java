package com.worthwise.testkit.workload;

/** The spelling of the generated words. Their topics and frequencies are the same in every style. */
public enum TextStyle {
    /** Every word has at most eight lowercase letters. */
    REFERENCE,
    /** Long words, identifiers, numbers, capitals and non-ASCII characters are as frequent as in software documentation. */
    PROSE,
    /** A paragraph has three words, and then spaces. Pages keep their sizes, but compress to almost nothing. */
    NARROW,
    /** The second half of each paragraph is spaces, so that a chunk has half as many words. */
    SHORT
}
