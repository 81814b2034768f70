package com.worthwise.index;

import org.jspecify.annotations.Nullable;

/** Estimates the scores of one query from the signs and the {@link ResidualPlanes} of primary postings. */
final class ResidualScorer {
    private static final int QUERY_PLANE_COUNT = 6;

    /** By the number of planes after the signs: the variance of the quantizer, relative to that of a coordinate. */
    private static final float[] VARIANCES = {0, 0.143f, 0.041f};

    /** The variance of the difference between a plain and a refined full code, and of the query's planes. */
    private static final float BASE_VARIANCE = 0.002f;

    private final InvertedFile file;
    private final CenteredVector query;
    private final VectorCodec.CodeScorer centroidScorer;
    private final VectorCodec.CodeScorer[] scorers = new VectorCodec.CodeScorer[CodeIndex.MAX_RESIDUAL_PLANE_COUNT];
    private final byte[] code;

    /** A score and its standard error. */
    record Estimate(float score, float standardError) {}

    ResidualScorer(InvertedFile file, CenteredVector query) {
        this.file = file;
        this.query = query;
        BitPlanes planes = BitPlanes.quantizeVector(query.remainder(), QUERY_PLANE_COUNT);
        centroidScorer = file.codebook.centroids.createScorer(planes);
        for (int plane = 0; plane < scorers.length; plane++) {
            scorers[plane] = file.codebook.codec.createScorer(planes, plane + 2);
        }
        code = new byte[ResidualCode.MAX_PLANE_COUNT * planes.getWordsPerPlane() * Long.BYTES];
    }

    /** Returns null if the entry has no plane but its signs. */
    @Nullable
    Estimate estimateScore(int documentId, int chunkTag, int assignment) {
        int centroidId = InvertedFile.getPrimaryId(assignment);
        CodeList list = file.getList(centroidId, false);
        ResidualPlanes planes = list.getResidualPlanes();
        if (planes == null) {
            return null;
        }
        int position = list.findPosting(documentId, chunkTag);
        list.copySigns(position, code);
        int planeCount = planes.readPlanes(position, code);
        if (planeCount == 0) {
            return null;
        }
        long signWeights = list.getWeights(position);
        long weights = planes.getWeights(planeCount - 1, position);
        float centroidScore = file.codebook.centroids.scoreCentroid(centroidScorer, centroidId);
        float remainderScore = Posting.getCentroidWeight(weights) * centroidScore
                + Posting.getSignWeight(weights)
                        * scorers[planeCount - 1].computeProduct(code, 0)
                        / (float) Math.sqrt(query.remainder().length);
        float score = Posting.getMeanWeight(signWeights) * query.meanProjection() + remainderScore * query.length();
        // The weight of Gaussian signs is the length of the residual times sqrt(pi / 2).
        float signWeight = query.length() * Posting.getSignWeight(signWeights) / Posting.WEIGHT_UNIT;
        double variance = VARIANCES[planeCount]
                        * signWeight
                        * signWeight
                        * (2 / Math.PI)
                        * Math.max(0, 1 - centroidScore * centroidScore)
                + BASE_VARIANCE * query.length() * query.length();
        return new Estimate(score / Posting.WEIGHT_UNIT, (float) Math.sqrt(variance / query.remainder().length));
    }
}
