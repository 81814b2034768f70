package com.worthwise.index;

/**
 * What the caller of one search knows about the use of its results, which decides how much of the index it reads.
 *
 * @param workspaceShare the share, above 0 and at most 1, that the index has of the entries whose results are merged
 * @param reduced true if a recall of about 0.9 suffices, because another ranking supplies most of the results
 */
public record ScanOptions(double workspaceShare, boolean reduced) {
    /** For the only index of a workspace, and the only ranking of a search. */
    public static final ScanOptions DEFAULT = new ScanOptions(1, false);
}
