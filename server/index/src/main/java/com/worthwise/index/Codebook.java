package com.worthwise.index;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The mean direction and the centroids of an index. Immutable. Any codebook gives unbiased estimates for any vector, so
 * one that fits the data badly only makes searches slower.
 *
 * <pre>bytes = trained count (4) | 4 floats of Calibration | mean direction (float32 each) | centroid codes</pre>
 */
public final class Codebook {
    static final int MAX_CENTROID_COUNT = Short.MAX_VALUE;

    private static final int HEADER_BYTES = Integer.BYTES + 4 * Float.BYTES;

    private static final int MIN_RETRAINED_COUNT = 1024;
    private static final int MAX_GROWTH = 2;

    /** A split halves an index and keeps its codebook, so only a much smaller one gets another. */
    private static final int MAX_SHRINKAGE = 8;

    final VectorCodec codec;
    final float[] meanDirection;
    final CentroidTable centroids;
    final int trainedCount;
    final Calibration calibration;

    /**
     * Statistics of vectors that the training did not see.
     *
     * @param minSecondaryGain the gain from which an entry gets a secondary posting
     * @param outlierCosine the cosine to the nearest centroid below which an entry is an outlier
     * @param refinedShare the share of the full codes that are refined
     */
    record Calibration(float meanProjection, float minSecondaryGain, float outlierCosine, float refinedShare) {}

    Codebook(
            VectorCodec codec,
            float[] meanDirection,
            CentroidTable centroids,
            int trainedCount,
            Calibration calibration) {
        this.codec = codec;
        this.meanDirection = meanDirection;
        this.centroids = centroids;
        this.trainedCount = trainedCount;
        this.calibration = calibration;
    }

    /** Parses the result of {@link #toBytes}, or returns null if no codebook of {@code codec} has that size. */
    public static @Nullable Codebook fromBytes(VectorCodec codec, ByteBuffer bytes) {
        VectorCodec centroidCodec = createCentroidCodec(codec);
        int centroidBytes = bytes.remaining() - HEADER_BYTES - codec.getWordsPerPlane() * Long.SIZE * Float.BYTES;
        if (centroidBytes <= 0 || centroidBytes % centroidCodec.getCodeBytes() != 0) {
            return null;
        }
        int trainedCount = bytes.getInt();
        Calibration calibration =
                new Calibration(bytes.getFloat(), bytes.getFloat(), bytes.getFloat(), bytes.getFloat());
        float[] meanDirection = new float[codec.getWordsPerPlane() * Long.SIZE];
        for (int index = 0; index < meanDirection.length; index++) {
            meanDirection[index] = bytes.getFloat();
        }
        byte[][] codes = new byte[bytes.remaining() / centroidCodec.getCodeBytes()][centroidCodec.getCodeBytes()];
        for (byte[] code : codes) {
            bytes.get(code);
        }
        return new Codebook(codec, meanDirection, new CentroidTable(centroidCodec, codes), trainedCount, calibration);
    }

    static VectorCodec createCentroidCodec(VectorCodec codec) {
        return new VectorCodec(codec.getDimensions(), CentroidTable.PLANE_COUNT);
    }

    /** Returns false if the codebook was trained for a much smaller or larger index. */
    public boolean suitsEntryCount(long entryCount) {
        return Math.max(entryCount, trainedCount) <= MIN_RETRAINED_COUNT
                || (entryCount <= (long) MAX_GROWTH * trainedCount && entryCount >= trainedCount / MAX_SHRINKAGE);
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(getSizeBytes());
        bytes.putInt(trainedCount)
                .putFloat(calibration.meanProjection)
                .putFloat(calibration.minSecondaryGain)
                .putFloat(calibration.outlierCosine)
                .putFloat(calibration.refinedShare);
        for (float value : meanDirection) {
            bytes.putFloat(value);
        }
        for (int id = 0; id < centroids.getCount(); id++) {
            bytes.put(centroids.getCode(id));
        }
        return bytes.array();
    }

    /** Assigns the full code at {@code offset} to one or two centroids. This is most of the cost of adding an entry. */
    public EncodedEntry encodeEntry(byte[] code, int offset) {
        CenteredVector vector = CenteredVector.centerVector(codec.readPlanes(code, offset), meanDirection);
        int primaryId = centroids.findNearest(BitPlanes.quantizeVector(vector.remainder(), Kernels.COARSE_PLANE_COUNT));
        float[] residual = EncodingBuffers.getBuffers(meanDirection.length).firstValues();
        Posting primary = createPosting(vector, primaryId, residual);

        BitPlanes residualPlanes = BitPlanes.quantizeVector(residual, Kernels.COARSE_PLANE_COUNT);
        int secondaryId = centroids.findNearest(residualPlanes);
        float gain = centroids.scoreCentroid(centroids.createScorer(residualPlanes), secondaryId)
                * CenteredVector.computeSine(Posting.getCosine(primary.weights()));
        boolean hasSecondary = secondaryId != primaryId && gain > calibration.minSecondaryGain;
        return new EncodedEntry(
                this, primary, hasSecondary ? createPosting(vector, secondaryId, residual) : null, gain);
    }

    int getSizeBytes() {
        return HEADER_BYTES + meanDirection.length * Float.BYTES + centroids.getCount() * centroids.getCode(0).length;
    }

    /** Also writes the part of {@code vector} that the centroid does not explain to {@code residual}. */
    private Posting createPosting(CenteredVector vector, int centroidId, float[] residual) {
        float[] centroid = centroids.decodeCentroid(centroidId);
        float[] remainder = vector.remainder();
        float projection = BitPlanes.computeInnerProduct(remainder, centroid);
        for (int index = 0; index < residual.length; index++) {
            residual[index] = remainder[index] - projection * centroid[index];
        }
        float cosine = projection / vector.length();
        float residualLength = vector.length() * CenteredVector.computeSine(cosine);
        BitPlanes signs = BitPlanes.quantizeVector(residual, 1);
        // The residual is orthogonal to the centroid but its signs are not, which is a known part of their error.
        float signError = residualLength * centroids.scoreCentroid(centroids.createScorer(signs), centroidId);
        float signWeight = residualLength * signs.scale() * (float) Math.sqrt(residual.length);
        return new Posting(
                centroidId,
                signs.words(),
                Posting.packWeights(vector.meanProjection(), projection - signError, signWeight, cosine));
    }
}
