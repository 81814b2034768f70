package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;
import org.jspecify.annotations.Nullable;

/** One search of one {@link InvertedFile}: it ranks the centroids and scans the bands that {@link StopRule} selects. */
final class InvertedFileSearch {
    private static final int PREFETCH_COUNT = 32;
    private static final int SAMPLED_LIST_COUNT = 16;

    /** The yield of the first round is that of the codes after this share of it. */
    private static final float EARLY_SHARE = 0.6f;

    /** The share of novel postings among the best estimates from which a search reads those of every list. */
    private static final double MIN_SWEEP_NOVEL_SHARE = 0.5;

    /** The same share after that sweep, from which the other postings hardly matter. */
    private static final double FINAL_NOVEL_SHARE = 0.9;

    /** A centroid is unrelated to the query if its score is below this share of the best one. */
    private static final float MAX_UNRELATED_SCORE_SHARE = 0.5f;

    /** With this many results that were found far from the centroids of unrelated lists, a search reads the outliers of every list. */
    private static final int MIN_SWEEP_OUTLIER_COUNT = 2;

    private final InvertedFile file;
    private final CandidateCollector collector;
    private final ResidualScorer scorer;
    private final CenteredVector query;
    private final DocumentSet documents;
    private final Selectivity selectivity;
    private final ListScanner scanner;
    private final CentroidRanking ranking;
    private final Prefetcher prefetcher;
    private boolean swept;

    /** Searches the lists of {@code centroidIds}, which must not be empty, or all lists if that is null. */
    InvertedFileSearch(
            InvertedFile file,
            short @Nullable [] centroidIds,
            ResidualScorer scorer,
            DocumentSet documents,
            Selectivity selectivity,
            CandidateCollector collector) {
        this.file = file;
        this.documents = documents;
        this.selectivity = selectivity;
        this.collector = collector;
        this.scorer = scorer;
        query = scorer.query;
        prefetcher = scorer.prefetcher;
        BitPlanes planes = BitPlanes.quantizeVector(query.remainder(), Kernels.COARSE_PLANE_COUNT);
        scanner = new ListScanner(scorer, planes, documents, selectivity, collector);
        ranking = new CentroidRanking(file.codebook.centroids, planes, scorer, centroidIds);
    }

    /** Returns the share of the postings in the nearest lists that pass the filter. */
    double measureNearMatchShare() {
        int listCount = Math.min(SAMPLED_LIST_COUNT, ranking.getCount());
        ranking.rankCentroids(listCount);
        int matchCount = 0;
        int postingCount = 1;
        for (int rank = 0; rank < listCount; rank++) {
            CodeList list = file.getList(ranking.getId(rank), false);
            for (int position = 0; position < list.getSize(); position++) {
                matchCount += documents.containsDocument(list.getDocumentId(position)) ? 1 : 0;
            }
            postingCount += list.getSize();
        }
        return (double) matchCount / postingCount;
    }

    /** {@code sampleShare} is the share of the collector's sample that this file is expected to supply. */
    void scanLists(boolean exhaustive, ScanOptions options, double sampleShare) {
        if (selectivity == Selectivity.LOCALIZED) {
            scorer.widenMargins();
        }
        if (exhaustive) {
            scanAllLists();
        } else {
            scanNearestLists(options, sampleShare);
        }
    }

    private void scanAllLists() {
        ranking.rankCentroids(ranking.getCount());
        for (int rank = 0; rank < ranking.getCount(); rank++) {
            CodeList list = file.getList(ranking.getId(rank), false);
            scanner.queueRange(list, 0, list.getSize(), ranking.getScore(rank));
        }
        scanner.scanQueuedRanges();
    }

    /** Data without cluster structure keeps adding results as the budget doubles, and so gets a longer scan. */
    private void scanNearestLists(ScanOptions options, double sampleShare) {
        QueryDifficulty difficulty = file.getDifficulty(selectivity);
        int listCount = ranking.getCount();
        prefetchLists(0);
        StopRule rule = new StopRule(
                ranking.getScore(0), file, selectivity, difficulty.getMeanYield(), options.workspaceShare());
        boolean reduced = options.reduced() && !difficulty.needsFullScan() && rule.tryReduceBudget();
        if (rule.isDifficult()) {
            scorer.widenMargins();
        }
        byte[] primaryBandCounts = new byte[listCount];
        byte[] secondaryBandCounts = new byte[listCount];
        float meanProjection = file.codebook.calibration.meanProjection();
        float scoreOffset = meanProjection * query.meanProjection();
        float scoreScale = 1 / (CenteredVector.computeSine(meanProjection) * query.length());
        int startCount = collector.getScannedCount();
        int checkedCount = 0;
        int bandCount = 0;
        while (bandCount < listCount * CodeList.BAND_COUNT) {
            boolean sweptBeforeRound = swept;
            for (int rank = 0; rank < listCount; rank++) {
                if (rank % PREFETCH_COUNT == 0) {
                    prefetchLists(rank);
                }
                if (rank >= PREFETCH_COUNT
                        && Integer.bitCount(rank) == 1
                        && completesByNovelPostings(rule, startCount, primaryBandCounts)) {
                    return;
                }
                rule.setRequiredScore((collector.getMinSampleEstimate() - scoreOffset) * scoreScale);
                if (rule.isBeyondBudget(rank + 1, ranking.getScore(rank))
                        || (reduced && rule.exceedsReducedLimit(collector.getScannedCount() - startCount))) {
                    break;
                }
                bandCount += scanBands(rule, rank, false, primaryBandCounts);
                if (primaryBandCounts[rank] > 0 && selectivity != Selectivity.LOCALIZED) {
                    scanBands(rule, rank, true, secondaryBandCounts);
                }
            }
            scanner.scanQueuedRanges();
            if (completesByNovelPostings(rule, startCount, primaryBandCounts) || reduced) {
                return;
            }
            int count = collector.getScannedCount() - startCount;
            // Neither a round with a sweep nor a doubling that read few codes is evidence of convergence.
            if (swept != sweptBeforeRound) {
                checkedCount = count;
            } else if (count > checkedCount + checkedCount / 4) {
                int earlyCount = checkedCount > 0 ? checkedCount : (int) (EARLY_SHARE * (float) count);
                float yield = (float) (collector.computeLateShare(startCount + earlyCount)
                        / sampleShare
                        / StrictMath.log((double) count / earlyCount));
                if (checkedCount == 0) {
                    difficulty.recordYield(yield);
                }
                if (rule.hasConverged(yield, count)) {
                    sweepOutliersIfUnpredicted(primaryBandCounts);
                    return;
                }
                checkedCount = count;
            }
            rule.doubleBudget();
            scorer.widenMargins();
        }
    }

    /** Sweeps once if the results found after {@code startCount} codes are novel. Returns true if nothing else is then worth reading. */
    private boolean completesByNovelPostings(StopRule rule, int startCount, byte[] bandCounts) {
        if (swept || collector.computeNovelShare(startCount) < MIN_SWEEP_NOVEL_SHARE) {
            return false;
        }
        swept = true;
        rule.removeCodeLimit();
        sweepPostings(file.codebook.calibration.getNovelCosine(), bandCounts);
        return collector.computeNovelShare(startCount) >= FINAL_NOVEL_SHARE;
    }

    /** A rare subject is spread over the lists of its pages' main topics, which a large topic in the query makes look worthless. */
    private void sweepOutliersIfUnpredicted(byte[] bandCounts) {
        float outlierCosine = file.codebook.calibration.outlierCosine();
        float maxCentroidScore = MAX_UNRELATED_SCORE_SHARE * ranking.getScore(0);
        int outlierCount = collector.countResults(candidate -> candidate.scorer.equals(scorer)
                && candidate.centroidScore < maxCentroidScore
                && Posting.getCosine(candidate.list.getWeights(candidate.position)) < outlierCosine);
        if (outlierCount >= MIN_SWEEP_OUTLIER_COUNT) {
            sweepPostings(outlierCosine, bandCounts);
        }
    }

    /**
     * Reads the unread postings of every primary list whose cosine can be below {@code maxCosine}. Chunks of a topic that the codebook
     * does not know are in arbitrary lists, so neither the ranks nor the yields tell where they are.
     */
    private void sweepPostings(float maxCosine, byte[] bandCounts) {
        for (int rank = 0; rank < ranking.getCount(); rank++) {
            if (rank % PREFETCH_COUNT == 0) {
                prefetchLists(rank);
            }
            CodeList list = file.getList(ranking.getId(rank), false);
            scanner.queueRange(
                    list,
                    list.findSuffixStart(maxCosine),
                    list.getSuffixStart(bandCounts[rank]),
                    ranking.getScore(rank));
        }
        scanner.scanQueuedRanges();
    }

    /** The cache misses of several lists overlap here. */
    private void prefetchLists(int startRank) {
        int endRank = Math.min(startRank + PREFETCH_COUNT, ranking.getCount());
        ranking.rankCentroids(endRank);
        for (int rank = startRank; rank < endRank; rank++) {
            file.getList(ranking.getId(rank), false).prefetchFields(prefetcher);
            file.getList(ranking.getId(rank), true).prefetchFields(prefetcher);
        }
    }

    /** Returns the number of bands that it read. */
    private int scanBands(StopRule rule, int rank, boolean secondary, byte[] bandCounts) {
        CodeList list = file.getList(ranking.getId(rank), secondary);
        float score = ranking.getScore(rank);
        int readCount = bandCounts[rank];
        int bandCount = rule.countBands(list, readCount, rank + 1, score, secondary);
        if (bandCount > readCount) {
            scanner.queueRange(list, list.getSuffixStart(bandCount), list.getSuffixStart(readCount), score);
            bandCounts[rank] = (byte) bandCount;
        }
        return bandCount - readCount;
    }
}
