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

    /** The eight parts of a split keep a codebook, even one that was trained for four times the entries of their source. */
    private static final int MAX_SHRINKAGE = 40;

    /** Training gives fewer than the most centroids if it dissolves clusters, and another would gain nothing. */
    private static final int MIN_FINAL_CENTROID_COUNT = MAX_CENTROID_COUNT * 3 / 4;

    final VectorCodec codec;
    final float[] meanDirection;
    final CentroidTable centroids;

    /** The entry count for which it has the right number of centroids. */
    final int trainedCount;

    final Calibration calibration;

    /**
     * Statistics of vectors that the training did not see.
     *
     * @param minSecondaryGain the gain from which an entry gets a secondary posting
     * @param outlierCosine the cosine to the nearest centroid below which an entry is an outlier
     * @param refinedShare the share of the full codes that are refined
     */
    record Calibration(float meanProjection, float minSecondaryGain, float outlierCosine, float refinedShare) {
        private static final float NOVEL_COSINE_FACTOR = 0.8f;

        /** Returns the cosine to its primary centroid below which a posting is <i>novel</i>: unlike almost all training vectors. */
        float getNovelCosine() {
            return NOVEL_COSINE_FACTOR * Math.max(0, outlierCosine);
        }
    }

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

    /** Returns false if the codebook was trained for a much smaller or larger index. One with about the most centroids suits any larger one. */
    public boolean suitsEntryCount(long entryCount) {
        return Math.max(entryCount, trainedCount) <= MIN_RETRAINED_COUNT
                || ((entryCount <= (long) MAX_GROWTH * trainedCount || centroids.getCount() >= MIN_FINAL_CENTROID_COUNT)
                        && entryCount >= trainedCount / MAX_SHRINKAGE);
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
        return bytes.put(centroids.getCodes()).array();
    }

    /** Assigns the full code at {@code offset} to one or two centroids. This is most of the cost of adding an entry. */
    public EncodedEntry encodeEntry(byte[] code, int offset) {
        CenteredVector vector = CenteredVector.centerVector(codec.readPlanes(code, offset), meanDirection);
        int primaryId = centroids.findNearest(BitPlanes.quantizeVector(vector.remainder(), Kernels.COARSE_PLANE_COUNT));
        float[] residual = EncodingBuffers.getBuffers(meanDirection.length).firstValues();
        Posting primary = createPosting(vector, primaryId, residual, ResidualCode.MAX_PLANE_COUNT);

        BitPlanes residualPlanes = BitPlanes.quantizeVector(residual, Kernels.COARSE_PLANE_COUNT);
        VectorCodec.CodeScorer residualScorer = centroids.createScorer(residualPlanes);
        int secondaryId = centroids.findNearest(residualPlanes, residualScorer);
        float gain = centroids.scoreCentroid(residualScorer, secondaryId)
                * CenteredVector.computeSine(Posting.getCosine(primary.weights()));
        boolean hasSecondary = secondaryId != primaryId && gain > calibration.minSecondaryGain;
        return new EncodedEntry(
                this, primary, hasSecondary ? createPosting(vector, secondaryId, residual, 1) : null, gain);
    }

    /** Encodes a full code for the centroids of an {@link EncodedEntry#getAssignment assignment} by this codebook. */
    public EncodedEntry encodeEntry(byte[] code, int offset, int assignment) {
        if (!isValidAssignment(assignment)) {
            throw new IllegalArgumentException(
                    "assignment=" + assignment + " is invalid for centroidCount=" + centroids.getCount());
        }
        CenteredVector vector = CenteredVector.centerVector(codec.readPlanes(code, offset), meanDirection);
        float[] residual = EncodingBuffers.getBuffers(meanDirection.length).firstValues();
        int secondaryId = InvertedFile.getSecondaryId(assignment);
        return new EncodedEntry(
                this,
                createPosting(vector, InvertedFile.getPrimaryId(assignment), residual, ResidualCode.MAX_PLANE_COUNT),
                secondaryId == InvertedFile.NO_CENTROID ? null : createPosting(vector, secondaryId, residual, 1),
                0);
    }

    public boolean isValidAssignment(int assignment) {
        int primaryId = InvertedFile.getPrimaryId(assignment);
        int secondaryId = InvertedFile.getSecondaryId(assignment);
        return assignment == InvertedFile.packAssignment(primaryId, secondaryId)
                && primaryId < centroids.getCount()
                && (secondaryId < centroids.getCount() || secondaryId == InvertedFile.NO_CENTROID);
    }

    int getSizeBytes() {
        return HEADER_BYTES + meanDirection.length * Float.BYTES + centroids.getCodes().length;
    }

    /** Also writes the part of {@code vector} that the centroid does not explain to {@code residual}. */
    private Posting createPosting(CenteredVector vector, int centroidId, float[] residual, int planeCount) {
        BitPlanes centroidPlanes = centroids.readCentroid(centroidId);
        float[] centroid = centroidPlanes.decodeUnitVector(
                EncodingBuffers.getBuffers(residual.length).secondValues());
        float[] remainder = vector.remainder();
        float projection = BitPlanes.computeInnerProduct(remainder, centroid);
        for (int index = 0; index < residual.length; index++) {
            residual[index] = remainder[index] - projection * centroid[index];
        }
        float residualLength = (float) Math.sqrt(Math.max(1e-12f, BitPlanes.computeInnerProduct(residual, residual)));
        ResidualCode code =
                ResidualCode.encodeResidual(residual, residualLength, projection, centroidPlanes, planeCount);
        long weights = Posting.packWeights(
                vector.meanProjection(),
                code.centroidWeights()[0],
                code.residualWeights()[0],
                projection / vector.length());
        return new Posting(centroidId, code, weights);
    }
}
