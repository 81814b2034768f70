package com.worthwise.index;

import static com.worthwise.index.BitPlanes.computeInnerProduct;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the direction that the vectors of one {@link CodeIndex} share, which would otherwise decide most of their
 * signs. An entry keeps the signs of its residual and, in one byte, its angle to that direction:
 *
 * <pre>score = cos(queryAngle) * cos(angle) + sin(queryAngle) * sin(angle) * cosine of the residuals</pre>
 *
 * That holds for any direction, so vectors that drift away from it only lose the gain.
 */
final class Centering {
    /** Below this mean similarity of the sample, centering would reduce the error of an estimate by little. */
    private static final float MIN_MEAN_SIMILARITY = 0.25f;

    private static final int MAX_ANGLE = 255;
    private static final float[] COSINES = new float[MAX_ANGLE + 1];
    private static final float[] SINES = new float[MAX_ANGLE + 1];

    /** The score at distance 0. An estimate can exceed 1 by its error. */
    private static final float MAX_SCORE = 1.5f;

    private static final int DISTANCE_PER_UNIT = 1 << 15;

    static {
        for (int angle = 0; angle <= MAX_ANGLE; angle++) {
            COSINES[angle] = (float) StrictMath.cos(Math.PI * angle / MAX_ANGLE);
            SINES[angle] = (float) StrictMath.sin(Math.PI * angle / MAX_ANGLE);
        }
    }

    /** A rotated unit vector. */
    private final float[] direction;

    private final float typicalSine;
    private byte[] anglesByEntryId = {};

    private Centering(float[] direction, float typicalSine) {
        this.direction = direction;
        this.typicalSine = typicalSine;
    }

    /** Returns null if the vectors of {@code sampleCodes} share no large component. */
    static @Nullable Centering detectCommonDirection(VectorCodec codec, List<byte[]> sampleCodes) {
        if (sampleCodes.isEmpty()) {
            return null;
        }
        float[] sum = new float[codec.getWordsPerPlane() * Long.SIZE];
        for (byte[] code : sampleCodes) {
            float[] vector = codec.readPlanes(code, 0).decodeUnitVector();
            for (int index = 0; index < sum.length; index++) {
                sum[index] += vector[index];
            }
        }
        float norm = (float) Math.sqrt(computeInnerProduct(sum, sum));
        float meanCosine = norm / (float) sampleCodes.size();
        if (meanCosine * meanCosine < MIN_MEAN_SIMILARITY) {
            return null;
        }
        for (int index = 0; index < sum.length; index++) {
            sum[index] /= norm;
        }
        return new Centering(sum, computeSine(meanCosine));
    }

    /** Records the angle of {@code entryId}, and returns the sign code of its residual. */
    long[] centerEntry(int entryId, BitPlanes planes) {
        float[] vector = planes.decodeUnitVector();
        float cosine = removeProjection(vector);
        anglesByEntryId = ByteArrays.grow(anglesByEntryId, entryId + 1);
        anglesByEntryId[entryId] = (byte) Math.round(StrictMath.acos(cosine) / Math.PI * MAX_ANGLE);
        return BitPlanes.quantizeVector(vector, 1).words();
    }

    CenteredQuery centerQuery(QueryVector query) {
        float[] vector = query.getPlanes().decodeUnitVector();
        float cosine = removeProjection(vector);
        return new CenteredQuery(new CoarseQuery(BitPlanes.quantizeVector(vector, Kernels.COARSE_PLANE_COUNT)), cosine);
    }

    /** Replaces the unit {@code vector} by its residual, and returns its cosine to the direction. */
    private float removeProjection(float[] vector) {
        float cosine = Math.clamp(computeInnerProduct(vector, direction), -1f, 1f);
        for (int index = 0; index < vector.length; index++) {
            vector[index] -= cosine * direction[index];
        }
        return cosine;
    }

    private static float computeSine(float cosine) {
        return (float) Math.sqrt(Math.max(0, 1 - cosine * cosine));
    }

    /** Combines the estimated cosine of the residuals with both angles. */
    final class CenteredQuery implements SignEstimator {
        private final CoarseQuery residual;
        private final float cosine;
        private final float sine;

        private CenteredQuery(CoarseQuery residual, float cosine) {
            this.residual = residual;
            this.cosine = cosine;
            sine = computeSine(cosine);
        }

        CoarseQuery getResidual() {
            return residual;
        }

        @Override
        public void computeDistances(CodeList list, long[] distances) {
            residual.computeDistances(list, distances);
            for (int position = 0; position < list.getSize(); position++) {
                int angle = Byte.toUnsignedInt(anglesByEntryId[list.getEntryId(position)]);
                float score =
                        cosine * COSINES[angle] + sine * SINES[angle] * residual.estimateScore(distances[position]);
                distances[position] = Math.max(0, convertToDistance(MAX_SCORE - score));
            }
        }

        @Override
        public float estimateScore(long distance) {
            return MAX_SCORE - (float) distance / DISTANCE_PER_UNIT;
        }

        /** The neighbors of a query with an unusually long residual have long residuals too. */
        @Override
        public float getStandardError() {
            float residualError = sine * Math.max(sine, typicalSine) * residual.getStandardError();
            double angleError = typicalSine * Math.PI / MAX_ANGLE / Math.sqrt(12);
            return (float) Math.sqrt(residualError * residualError + angleError * angleError);
        }

        @Override
        public int convertToDistance(float scoreDifference) {
            return (int) (scoreDifference * DISTANCE_PER_UNIT);
        }
    }
}
