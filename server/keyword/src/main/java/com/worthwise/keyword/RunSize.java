package com.worthwise.keyword;

/** The size of a whole {@link TermRun}, and that of the root with which it ends. */
public record RunSize(long sizeBytes, int rootBytes) {}
