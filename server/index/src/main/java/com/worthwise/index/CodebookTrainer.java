package com.worthwise.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Computes a {@link Codebook}: offer it every vector, run its tasks, and call {@link #createCodebook}. */
public final class CodebookTrainer implements StagedComputation {
    /** The share of the calibration vectors that count as outliers. */
    static final double OUTLIER_SHARE = 0.05;

    static final double SECONDARY_SHARE = 0.45;

    static final int ENTRIES_PER_CENTROID = 512;
    private static final int SAMPLES_PER_CENTROID = 64;

    /** For a codebook that anticipates growth. The sample is on the heap, so it should not grow with the centroids. */
    private static final int MIN_SAMPLES_PER_CENTROID = 32;

    private static final int ITERATION_COUNT = 8;
    private static final int MEAN_SAMPLE_COUNT = 4096;
    private static final int CALIBRATION_COUNT = 1024;

    private final VectorCodec codec;
    private final int growthFactor;
    private final long maxOfferedCount;
    private final int maxSampleCount;
    private final int sampleInterval;
    private final SplittableRandom random = new SplittableRandom(0);
    private final float[] meanDirection;

    /** The first sampled vectors, until the mean direction has been computed from them. */
    private final List<BitPlanes> uncenteredSample = new ArrayList<>();

    private final List<long[]> sample = new ArrayList<>();
    private final List<byte[]> calibrationCodes = new ArrayList<>();
    private int offeredCount;
    private int sampledCount;
    private int refinedCount;
    private @Nullable KMeans clustering;

    /** {@code expectedCount} is an estimate of the number of vectors that will be offered. */
    public CodebookTrainer(VectorCodec codec, long expectedCount) {
        this(codec, expectedCount, 1);
    }

    /** Trains a codebook for an index of {@code growthFactor} times the vectors that will be offered. */
    public CodebookTrainer(VectorCodec codec, long expectedCount, int growthFactor) {
        this.codec = codec;
        this.growthFactor = growthFactor;
        int expectedSampleCount = Math.max(
                computeCentroidCount(expectedCount) * SAMPLES_PER_CENTROID,
                computeCentroidCount(growthFactor * expectedCount) * MIN_SAMPLES_PER_CENTROID);
        maxSampleCount = 2 * expectedSampleCount;
        sampleInterval = (int) Math.max(2, expectedCount / expectedSampleCount);
        maxOfferedCount = (long) maxSampleCount * sampleInterval;
        meanDirection = new float[codec.getWordsPerPlane() * Long.SIZE];
    }

    /** Offers the full code from {@code offset} to the end of {@code code} for the sample. */
    public void offerCode(byte[] code, int offset) {
        refinedCount += codec.isRefined(code, offset) ? 1 : 0;
        if (offeredCount++ > 0 && random.nextInt(sampleInterval) != 0) {
            addToReservoir(
                    calibrationCodes,
                    CALIBRATION_COUNT,
                    offeredCount - sampledCount,
                    () -> Arrays.copyOfRange(code, offset, offset + codec.getCodeBytes()));
        } else if (++sampledCount <= MEAN_SAMPLE_COUNT) {
            uncenteredSample.add(codec.readPlanes(code, offset));
        } else {
            computeMeanDirection();
            addToReservoir(sample, maxSampleCount, sampledCount, () -> computeSigns(codec.readPlanes(code, offset)));
        }
    }

    @Override
    public List<Runnable> createNextTasks() {
        if (clustering == null) {
            if (offeredCount == 0) {
                offerCode(new byte[codec.getCodeBytes()], 0);
            }
            computeMeanDirection();
            int centroidCount = computeCentroidCount(computePlannedCount());
            clustering = new KMeans(Codebook.createCentroidCodec(codec), sample, centroidCount, ITERATION_COUNT);
        }
        return clustering.createNextTasks();
    }

    public Codebook createCodebook() {
        CentroidTable centroids = Objects.requireNonNull(clustering).getCentroids();
        int trainedCount = computePlannedCount();
        Codebook uncalibrated =
                new Codebook(codec, meanDirection, centroids, trainedCount, new Codebook.Calibration(0, 1, -1, 0));
        if (calibrationCodes.isEmpty()) {
            return uncalibrated;
        }
        List<EncodedEntry> entries = calibrationCodes.stream()
                .map(code -> uncalibrated.encodeEntry(code, 0))
                .toList();
        Codebook.Calibration calibration = new Codebook.Calibration(
                computeQuantile(
                        entries, entry -> Posting.getMeanWeight(entry.primary.weights()) / Posting.WEIGHT_UNIT, 0.5),
                computeQuantile(entries, entry -> entry.secondaryGain, 1 - SECONDARY_SHARE),
                computeQuantile(entries, entry -> Posting.getCosine(entry.primary.weights()), OUTLIER_SHARE),
                (float) refinedCount / (float) offeredCount);
        return new Codebook(codec, meanDirection, centroids, trainedCount, calibration);
    }

    private int computePlannedCount() {
        return (int) Math.min(
                (long) ENTRIES_PER_CENTROID * Codebook.MAX_CENTROID_COUNT,
                growthFactor * Math.min(offeredCount, maxOfferedCount));
    }

    private static int computeCentroidCount(long entryCount) {
        return Math.clamp(entryCount / ENTRIES_PER_CENTROID, 1, Codebook.MAX_CENTROID_COUNT);
    }

    private static float computeQuantile(
            List<EncodedEntry> entries, ToDoubleFunction<EncodedEntry> measure, double share) {
        return (float) entries.stream().mapToDouble(measure).sorted().toArray()[(int) (share * (entries.size() - 1))];
    }

    private <T> void addToReservoir(List<T> reservoir, int capacity, int seenCount, Supplier<T> element) {
        if (reservoir.size() < capacity) {
            reservoir.add(element.get());
        } else if (random.nextInt(seenCount) < reservoir.size()) {
            reservoir.set(random.nextInt(reservoir.size()), element.get());
        }
    }

    private void computeMeanDirection() {
        if (uncenteredSample.isEmpty()) {
            return;
        }
        for (BitPlanes planes : uncenteredSample) {
            float[] vector = planes.decodeUnitVector();
            for (int index = 0; index < vector.length; index++) {
                meanDirection[index] += vector[index];
            }
        }
        float norm = (float) Math.sqrt(BitPlanes.computeInnerProduct(meanDirection, meanDirection));
        for (int index = 0; norm > 0 && index < meanDirection.length; index++) {
            meanDirection[index] /= norm;
        }
        uncenteredSample.forEach(planes -> sample.add(computeSigns(planes)));
        uncenteredSample.clear();
    }

    private long[] computeSigns(BitPlanes planes) {
        return BitPlanes.quantizeVector(
                        CenteredVector.centerVector(planes, meanDirection).remainder(), 1)
                .words();
    }
}
