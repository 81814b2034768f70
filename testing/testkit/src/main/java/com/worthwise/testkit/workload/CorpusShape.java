package com.worthwise.testkit.workload;

/**
 * The parameters from which every workspace and page is derived.
 *
 * @param workspacePrefix the start of every workspace ID
 * @param chunkCount the approximate total
 * @param largeWorkspaceShare the share of all chunks in the one large workspace; 0 for none
 * @param restrictedShare the share of pages that have readers
 * @param readerCount the number of readers of such a page, out of {@code userCount} in each workspace
 */
public record CorpusShape(
        long seed,
        String workspacePrefix,
        long chunkCount,
        double workspaceMeanChunks,
        double workspaceSigma,
        double largeWorkspaceShare,
        int pageMedianBytes,
        double pageSigma,
        int paragraphMeanBytes,
        double restrictedShare,
        int readerCount,
        int userCount,
        FilterShape filterShape,
        TextStyle textStyle,
        IdStyle idStyle) {
    public static final int MAX_PAGE_BYTES = 4 << 20;
    public static final int REFERENCE_PARAGRAPH_BYTES = 600;
    public static final double REFERENCE_LARGE_WORKSPACE_SHARE = 0.15;

    public CorpusShape {
        if (!workspacePrefix.matches("[A-Za-z0-9_-]{1,64}")) {
            throw new IllegalArgumentException(
                    "workspacePrefix=" + workspacePrefix + " must be 1 to 64 letters, digits, hyphens or underscores");
        }
        requireRange("chunkCount", (double) chunkCount, 1, 1e10);
        requireRange("workspaceMeanChunks", workspaceMeanChunks, 1, 1e9);
        requireRange("workspaceSigma", workspaceSigma, 0, 4);
        requireRange("largeWorkspaceShare", largeWorkspaceShare, 0, 1);
        requireRange("pageMedianBytes", pageMedianBytes, 1, MAX_PAGE_BYTES);
        requireRange("pageSigma", pageSigma, 0, 3);
        requireRange("paragraphMeanBytes", paragraphMeanBytes, 100, 10_000);
        requireRange("restrictedShare", restrictedShare, 0, 1);
        requireRange("userCount", userCount, 1, 1_000_000);
        requireRange("readerCount", readerCount, 1, Math.min(userCount, 1000));
    }

    /** Returns the reference shape at a size of {@code chunkCount}. */
    public static CorpusShape createReference(long seed, String workspacePrefix, long chunkCount) {
        return createReference(seed, workspacePrefix, chunkCount, REFERENCE_LARGE_WORKSPACE_SHARE);
    }

    public static CorpusShape createReference(
            long seed, String workspacePrefix, long chunkCount, double largeWorkspaceShare) {
        return new CorpusShape(
                seed,
                workspacePrefix,
                chunkCount,
                83,
                2,
                largeWorkspaceShare,
                4000,
                1,
                REFERENCE_PARAGRAPH_BYTES,
                0.3,
                3,
                50,
                FilterShape.REFERENCE,
                TextStyle.REFERENCE,
                IdStyle.REFERENCE);
    }

    /** Returns the reference shape with all chunks in one workspace, and no readers but those of {@code filterShape}. */
    public static CorpusShape createSingleWorkspace(long chunkCount, FilterShape filterShape) {
        return new CorpusShape(
                1,
                "large",
                chunkCount,
                83,
                2,
                1,
                4000,
                1,
                REFERENCE_PARAGRAPH_BYTES,
                0,
                3,
                50,
                filterShape,
                TextStyle.REFERENCE,
                IdStyle.REFERENCE);
    }

    public CorpusShape withStyles(TextStyle textStyle, IdStyle idStyle) {
        return new CorpusShape(
                seed,
                workspacePrefix,
                chunkCount,
                workspaceMeanChunks,
                workspaceSigma,
                largeWorkspaceShare,
                pageMedianBytes,
                pageSigma,
                paragraphMeanBytes,
                restrictedShare,
                readerCount,
                userCount,
                filterShape,
                textStyle,
                idStyle);
    }

    /** Throws {@link IllegalArgumentException} unless {@code value} is from {@code min} to {@code max}. */
    public static void requireRange(String name, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new IllegalArgumentException(name + "=" + value + " is outside " + min + ".." + max);
        }
    }
}
