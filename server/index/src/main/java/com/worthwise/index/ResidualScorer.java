package com.worthwise.index;

import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Estimates the scores of one query in one file from the signs and the {@link ResidualPlanes} of primary postings. */
final class ResidualScorer {
    /** {@link Candidate#SIGN_MARGIN} for these estimates, whose error is close to the gaps between results. */
    private static final float MARGIN = 1.25f;

    private static final float WIDE_MARGIN_FACTOR = 1.3f;
    private static final float WIDE_HEAD_MARGIN_FACTOR = 1.5f;
    private static final int QUERY_PLANE_COUNT = 5;
    private static final int BATCH_SIZE = 16;

    /** By the number of planes after the signs: the variance of the quantizer, relative to that of a coordinate. */
    private static final float[] VARIANCES = {0.571f, 0.143f, 0.041f};

    /** The variance of the difference between a plain and a refined full code, and of the query's planes. */
    private static final float BASE_VARIANCE = 0.005f;

    final CenteredVector query;
    final VectorCodec.CodeScorer centroidScorer;
    final Prefetcher prefetcher = new Prefetcher();

    private final InvertedFile file;
    private final IntBinaryOperator assignmentLookup;
    private final BitPlanes queryPlanes;
    /** By the number of planes after the signs, or null until it is needed. */
    private final VectorCodec.@Nullable CodeScorer[] scorers = new VectorCodec.CodeScorer[ResidualCode.MAX_PLANE_COUNT];

    private final float inverseDimensionRoot;
    private final byte[] code;
    private boolean wideMargins;

    /** {@code assignmentLookup} takes the document ID and the chunk tag of an entry of {@code file}. */
    ResidualScorer(InvertedFile file, CenteredVector query, IntBinaryOperator assignmentLookup) {
        this.file = file;
        this.query = query;
        this.assignmentLookup = assignmentLookup;
        queryPlanes = BitPlanes.quantizeVector(query.remainder(), QUERY_PLANE_COUNT);
        centroidScorer = file.codebook.centroids.createScorer(queryPlanes);
        inverseDimensionRoot = (float) (1 / Math.sqrt(query.remainder().length));
        code = new byte[ResidualCode.MAX_PLANE_COUNT * queryPlanes.getWordsPerPlane() * Long.BYTES];
    }

    /** Returns the factor of the margins of the search, except that of a head. */
    float getMarginFactor() {
        return wideMargins ? WIDE_MARGIN_FACTOR : 1;
    }

    float getHeadMarginFactor() {
        return wideMargins ? WIDE_HEAD_MARGIN_FACTOR : 1;
    }

    /** For a query that relates to no result. Most results then score just above the last one, where an error loses them. */
    void widenMargins() {
        wideMargins = true;
    }

    boolean isNovel(Candidate candidate) {
        return candidate.list.centroidId != InvertedFile.NO_CENTROID
                && Posting.getCosine(candidate.list.getWeights(candidate.position))
                        < file.codebook.calibration.getNovelCosine();
    }

    /** Replaces the estimate and the bound of each candidate that has residual planes or no estimate. Their handles must have been read. */
    static void refineCandidates(List<Candidate> candidates) {
        // Each step is a loop of its own, so that the cache misses of a batch overlap.
        for (int start = 0; start < candidates.size(); start += BATCH_SIZE) {
            int end = Math.min(candidates.size(), start + BATCH_SIZE);
            for (int index = start; index < end; index++) {
                candidates.get(index).scorer.selectPrimaryList(candidates.get(index));
            }
            for (int index = start; index < end; index++) {
                candidates.get(index).scorer.prefetchPosting(candidates.get(index));
            }
            for (int index = start; index < end; index++) {
                candidates.get(index).scorer.refineCandidate(candidates.get(index));
            }
        }
    }

    private void selectPrimaryList(Candidate candidate) {
        if (candidate.list.centroidId == InvertedFile.NO_CENTROID) {
            int assignment = assignmentLookup.applyAsInt(candidate.getDocumentId(), candidate.getChunkTag());
            candidate.list = file.getList(InvertedFile.getPrimaryId(assignment), false);
            candidate.position = -1;
            candidate.centroidScore = Float.NaN;
        }
    }

    private void prefetchPosting(Candidate candidate) {
        CodeList list = candidate.list;
        if (candidate.position < 0) {
            candidate.position = list.findPosting(candidate.getDocumentId(), candidate.getChunkTag());
        }
        list.prefetchPosting(candidate.position, prefetcher);
    }

    private void refineCandidate(Candidate candidate) {
        prefetcher.readQueuedLines();
        CodeList list = candidate.list;
        ResidualPlanes planes = list.getResidualPlanes();
        int planeCount = planes == null ? 0 : planes.readPlanes(candidate.position, code);
        if (planeCount == 0 && !Float.isNaN(candidate.estimate)) {
            return;
        }
        list.copySigns(candidate.position, code);
        long signWeights = list.getWeights(candidate.position);
        long weights =
                planes == null || planeCount == 0 ? signWeights : planes.getWeights(planeCount - 1, candidate.position);
        float centroidScore = Float.isNaN(candidate.centroidScore)
                ? file.codebook.centroids.scoreCentroid(centroidScorer, list.centroidId)
                : candidate.centroidScore;
        float remainderScore = Posting.getCentroidWeight(weights) * centroidScore
                + Posting.getSignWeight(weights) * getScorer(planeCount).computeProduct(code, 0) * inverseDimensionRoot;
        float score = Posting.getMeanWeight(signWeights) * query.meanProjection() + remainderScore * query.length();
        // The weight of Gaussian signs is the length of the residual times sqrt(pi / 2).
        float signWeight = Posting.getSignWeight(signWeights) / Posting.WEIGHT_UNIT;
        double variance = VARIANCES[planeCount]
                        * signWeight
                        * signWeight
                        * (2 / Math.PI)
                        * Math.max(0, 1 - centroidScore * centroidScore)
                + BASE_VARIANCE;
        candidate.estimate = score / Posting.WEIGHT_UNIT;
        candidate.upperBound = candidate.estimate
                + (planeCount == 0 ? Candidate.SIGN_MARGIN : MARGIN)
                        * getMarginFactor()
                        * query.length()
                        * inverseDimensionRoot
                        * (float) Math.sqrt(variance);
    }

    private VectorCodec.CodeScorer getScorer(int planeCount) {
        VectorCodec.CodeScorer scorer = scorers[planeCount];
        if (scorer == null) {
            scorer = file.codebook.codec.createScorer(queryPlanes, planeCount + 1);
            scorers[planeCount] = scorer;
        }
        return scorer;
    }
}
