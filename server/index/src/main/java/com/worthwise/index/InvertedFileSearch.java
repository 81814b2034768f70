package com.worthwise.index;

import java.util.BitSet;

/** One search of one {@link InvertedFile}: it ranks the centroids and scans the bands that {@link StopRule} selects. */
final class InvertedFileSearch {
    private static final int PREFETCH_COUNT = 32;

    private final InvertedFile file;
    private final CandidateCollector collector;
    private final CenteredVector query;
    private final boolean selective;
    private final ListScanner scanner;
    private final float[] scoresById;
    private final int[] idsByRank;

    /** Searches the lists of {@code centroidIds}, which must not be empty. */
    InvertedFileSearch(
            InvertedFile file,
            BitSet centroidIds,
            CenteredVector query,
            DocumentSet documents,
            boolean selective,
            CandidateCollector collector) {
        this.file = file;
        this.selective = selective;
        this.collector = collector;
        this.query = query;
        BitPlanes planes = BitPlanes.quantizeVector(query.remainder(), Kernels.COARSE_PLANE_COUNT);
        scanner = new ListScanner(query, planes, documents, selective, collector);
        scoresById = file.codebook.centroids.scoreAllCentroids(planes);
        idsByRank = sortByScore(centroidIds.stream().toArray());
    }

    void scanAllLists() {
        for (int id : idsByRank) {
            CodeList list = file.getList(id, false);
            scanner.queueRange(list, 0, list.getSize(), scoresById[id]);
        }
        scanner.scanQueuedRanges();
    }

    /** Data without cluster structure keeps adding results as the budget doubles, and so gets a longer scan. */
    void scanNearestLists() {
        StopRule rule = new StopRule(scoresById[idsByRank[0]], file.codebook, selective);
        byte[] primaryBandCounts = new byte[idsByRank.length];
        byte[] secondaryBandCounts = new byte[idsByRank.length];
        float meanProjection = file.codebook.calibration.meanProjection();
        float scoreOffset = meanProjection * query.meanProjection();
        float scoreScale = 1 / (CenteredVector.computeSine(meanProjection) * query.length());
        int bandCount = 0;
        int checkedBandCount = 0;
        while (bandCount < idsByRank.length * CodeList.BAND_COUNT) {
            for (int rank = 0; rank < idsByRank.length; rank++) {
                if (rank % PREFETCH_COUNT == 0) {
                    prefetchLists(rank);
                }
                rule.setRequiredScore((collector.getMinSampleEstimate() - scoreOffset) * scoreScale);
                if (rule.isBeyondBudget(rank + 1, scoresById[idsByRank[rank]])) {
                    break;
                }
                bandCount += scanBands(rule, rank, false, primaryBandCounts);
                if (primaryBandCounts[rank] > 0) {
                    scanBands(rule, rank, true, secondaryBandCounts);
                }
            }
            scanner.scanQueuedRanges();
            // A doubling that read few bands is no evidence of convergence.
            if (bandCount > checkedBandCount + checkedBandCount / 4) {
                if (rule.hasConverged(collector.finishRound()) && checkedBandCount > 0) {
                    return;
                }
                checkedBandCount = bandCount;
            }
            rule.doubleBudget();
        }
    }

    /** The cache misses of several lists overlap here. */
    private void prefetchLists(int startRank) {
        for (int rank = startRank; rank < Math.min(startRank + PREFETCH_COUNT, idsByRank.length); rank++) {
            scanner.consumeValue((long) file.getList(idsByRank[rank], false).getSize()
                    + file.getList(idsByRank[rank], true).getSize());
        }
    }

    /** Returns the number of bands that it read. */
    private int scanBands(StopRule rule, int rank, boolean secondary, byte[] bandCounts) {
        CodeList list = file.getList(idsByRank[rank], secondary);
        float score = scoresById[idsByRank[rank]];
        int startBand = bandCounts[rank];
        int endBand = rule.countBands(list, startBand, rank + 1, score, secondary);
        if (endBand > startBand) {
            scanner.queueRange(list, list.getBandStart(startBand), list.getBandStart(endBand), score);
            if (startBand == 0) {
                scanner.queueRange(list, list.getBandStart(CodeList.BAND_COUNT), list.getSize(), score);
            }
            bandCounts[rank] = (byte) endBand;
        }
        return endBand - startBand;
    }

    /** A counting sort in descending order, to a precision of 0.001. */
    private int[] sortByScore(int[] ids) {
        int[] starts = new int[computeBucket(-1) + 2];
        for (int id : ids) {
            starts[computeBucket(scoresById[id]) + 1]++;
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        int[] sorted = new int[ids.length];
        for (int id : ids) {
            sorted[starts[computeBucket(scoresById[id])]++] = id;
        }
        return sorted;
    }

    private static int computeBucket(float score) {
        return Math.clamp((int) ((1 - score) * 1000), 0, 2000);
    }
}
