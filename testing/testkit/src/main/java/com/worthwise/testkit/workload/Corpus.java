package com.worthwise.testkit.workload;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The workspaces and pages as first loaded, in 4 bytes for each workspace. Pages are numbered consecutively across
 * workspaces. Workspace 0 is the large one, if there is one. Immutable.
 */
public final class Corpus {
    private static final int CALIBRATION_BYTES = 32 << 20;

    private final CorpusShape shape;
    private final double chunksPerPage;
    private final int[] firstPageIndexes;

    public Corpus(CorpusShape shape) {
        this.shape = shape;
        this.chunksPerPage = measureChunksPerPage(shape);
        long totalPageCount = Math.max(1, Math.round(shape.chunkCount() / chunksPerPage));
        CorpusShape.requireRange("pageCount", (double) totalPageCount, 1, 2e9);
        IntArrayList indexes = IntArrayList.of(0);
        if (hasLargeWorkspace()) {
            indexes.add((int) Math.max(1, Math.round(totalPageCount * shape.largeWorkspaceShare())));
        }
        SplittableRandom random = new SplittableRandom(shape.seed());
        double sigma = shape.workspaceSigma();
        double medianPageCount = shape.workspaceMeanChunks() / Math.exp(sigma * sigma / 2) / chunksPerPage;
        while (indexes.topInt() < totalPageCount) {
            long pageCount = Math.round(medianPageCount * Math.exp(sigma * random.nextGaussian()));
            indexes.add(indexes.topInt() + (int) Math.clamp(pageCount, 1L, totalPageCount - indexes.topInt()));
        }
        this.firstPageIndexes = indexes.toIntArray();
    }

    static String formatWorkspaceId(CorpusShape shape, int workspace) {
        return shape.idStyle().formatWorkspaceId(shape.workspacePrefix() + "-" + workspace);
    }

    public CorpusShape getShape() {
        return shape;
    }

    public String getWorkspaceId(int workspace) {
        return formatWorkspaceId(shape, workspace);
    }

    public int getWorkspaceCount() {
        return firstPageIndexes.length - 1;
    }

    public int getTotalPageCount() {
        return firstPageIndexes[getWorkspaceCount()];
    }

    public double getChunksPerPage() {
        return chunksPerPage;
    }

    public SizeClass getSizeClass(int workspace) {
        return SizeClass.fromChunkCount(getPageCount(workspace) * chunksPerPage);
    }

    /** Returns the page with {@code pageIndex}, from 0 to {@link #getTotalPageCount} exclusive. */
    public Page createPage(int pageIndex) {
        int position = Arrays.binarySearch(firstPageIndexes, pageIndex);
        int workspace = position >= 0 ? position : -position - 2;
        return Page.createInitial(shape, new PageId(workspace, pageIndex - firstPageIndexes[workspace], 0));
    }

    boolean hasLargeWorkspace() {
        return shape.largeWorkspaceShare() > 0;
    }

    int getPageCount(int workspace) {
        return firstPageIndexes[workspace + 1] - firstPageIndexes[workspace];
    }

    private static double measureChunksPerPage(CorpusShape shape) {
        int sampleCount = Math.clamp(CALIBRATION_BYTES / shape.pageMedianBytes(), 16, 4096);
        return IntStream.range(0, sampleCount)
                .map(slot -> Page.createInitial(shape, new PageId(0, slot, 0)).getChunkCount())
                .average()
                .orElseThrow();
    }
}
