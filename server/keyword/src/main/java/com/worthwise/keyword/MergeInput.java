package com.worthwise.keyword;

/**
 * One run of a merge.
 *
 * @param newOrdinals for each chunk of {@code run} its ordinal in the output, or -1 to drop it. The ordinals must ascend.
 */
@SuppressWarnings("ArrayRecordComponent") // A list would box an element for each chunk, and inputs are never compared.
public record MergeInput(TermRun run, int[] newOrdinals, RunInput input) {}
