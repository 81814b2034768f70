package com.worthwise.index;

import org.jspecify.annotations.Nullable;

/** A query, prepared once for scoring full codes and sign codes, on one thread. */
public final class QueryVector {
    private final VectorCodec codec;
    private final BitPlanes planes;
    private final VectorCodec.CodeScorer scorer;
    private final CoarseQuery coarseQuery;
    private VectorCodec.@Nullable CodeScorer refinementScorer;

    QueryVector(VectorCodec codec, BitPlanes planes) {
        this.codec = codec;
        this.planes = planes;
        coarseQuery = new CoarseQuery(planes);
        scorer = codec.createScorer(planes);
    }

    /** Returns the cosine similarity, from -1 to 1, to the vector whose code is from {@code start} to {@code end}. */
    public float scoreCode(byte[] code, int start, int end) {
        float score = scorer.scoreCode(code, start);
        if (end - start > codec.getCodeBytes()) {
            if (refinementScorer == null) {
                refinementScorer = codec.createRefinementScorer(planes);
            }
            score += refinementScorer.scoreCode(code, start + codec.getCodeBytes());
        }
        return Math.clamp(score, -1f, 1f);
    }

    BitPlanes getPlanes() {
        return planes;
    }

    CoarseQuery getCoarseQuery() {
        return coarseQuery;
    }
}
