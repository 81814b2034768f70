package com.worthwise.keyword;

/** A result of a {@link TermSearch}. {@code score} is its BM25 as a share of the highest possible one. */
public record ScoredChunk(int sourceIndex, int ordinal, float score) {}
