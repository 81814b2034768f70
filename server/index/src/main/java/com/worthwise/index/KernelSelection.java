package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Chooses the implementation of each kernel for this process.
 *
 * <p>Until the optimizing compiler has reached it, Vector API code allocates an object for every operation and is
 * about a thousand times slower, and on a busy machine that can last minutes. So every kernel starts as scalar code,
 * and {@link #selectKernels} switches to SIMD once it has measured that to be faster.
 */
public final class KernelSelection {
    private static final Kernels SCALAR = new ScalarKernels();
    private static final Kernels SIMD = new SimdKernels();
    private static final long MAX_SELECTION_NANOS = 120_000_000_000L;

    /** SIMD code that is at most this many times slower than scalar code has been optimized. */
    private static final int OPTIMIZED_RATIO = 3;

    private static final int CONFIRMATION_ROUND_COUNT = 200;
    private static final int CALLS_PER_ROUND = 32;
    private static final int MAX_CODE_COUNT = 64;

    private static volatile Kernels codeKernels = SCALAR;
    private static volatile Kernels queryKernels = SCALAR;
    private static volatile Kernels hammingKernels = SCALAR;
    private static volatile Kernels transformKernels = SCALAR;

    private KernelSelection() {}

    /**
     * Exercises the kernels in the shapes of {@code codec} until they are optimized, which takes about a second on an
     * idle machine, and selects the faster implementation of each. Returns the names of those that now use SIMD.
     */
    public static List<String> selectKernels(VectorCodec codec, LongSupplier nanoClock) {
        long deadlineNanos = nanoClock.getAsLong() + MAX_SELECTION_NANOS;
        SplittableRandom random = new SplittableRandom(0);
        int wordCount = codec.getWordsPerPlane();
        byte[] code = new byte[codec.getCodeBytes()];
        long[] shifts = new long[wordCount * codec.getBitsPerDimension()];
        long[] fullQuery = random.longs((long) Byte.SIZE * shifts.length).toArray();
        long[] onePlaneQuery = random.longs(shifts.length).toArray();
        long[] codes = random.longs((long) MAX_CODE_COUNT * wordCount).toArray();
        long[] coarseQuery =
                random.longs((long) Kernels.COARSE_PLANE_COUNT * wordCount).toArray();
        long[] signCode = random.longs(wordCount).toArray();
        long[] distances = new long[MAX_CODE_COUNT];
        float[] values = new float[wordCount * Long.SIZE];
        int segmentLength = Rotation.computeSegmentLength(values.length);
        // The calls vary as real ones do, since a path that the profile has not seen would discard the compiled code.
        Comparison comparison = new Comparison(nanoClock, deadlineNanos, new ArrayList<>());
        codeKernels = comparison.findFaster(
                "code",
                kernels -> distances[0] += kernels.computeCodeDistance(
                        code, 0, shifts, random.nextInt(4) == 0 ? onePlaneQuery : fullQuery));
        queryKernels = comparison.findFaster(
                "query",
                kernels ->
                        kernels.computeQueryDistances(codes, random.nextInt(MAX_CODE_COUNT), coarseQuery, distances));
        hammingKernels = comparison.findFaster(
                "hamming",
                kernels -> kernels.computeHammingDistances(codes, random.nextInt(MAX_CODE_COUNT), signCode, distances));
        transformKernels =
                comparison.findFaster("transform", kernels -> kernels.transformSegments(values, segmentLength));
        return comparison.simdNames;
    }

    static Kernels getCodeKernels() {
        return codeKernels;
    }

    static Kernels getQueryKernels() {
        return queryKernels;
    }

    static Kernels getHammingKernels() {
        return hammingKernels;
    }

    static Kernels getTransformKernels() {
        return transformKernels;
    }

    private record Comparison(LongSupplier nanoClock, long deadlineNanos, List<String> simdNames) {
        /** Compares the best round of each, which is the one least disturbed by other threads. */
        Kernels findFaster(String name, Consumer<Kernels> call) {
            long scalarNanos = Long.MAX_VALUE;
            long simdNanos = Long.MAX_VALUE;
            int optimizedRoundCount = 0;
            while (optimizedRoundCount < CONFIRMATION_ROUND_COUNT && nanoClock.getAsLong() - deadlineNanos < 0) {
                scalarNanos = Math.min(scalarNanos, measureRound(call, SCALAR));
                simdNanos = Math.min(simdNanos, measureRound(call, SIMD));
                optimizedRoundCount += simdNanos <= OPTIMIZED_RATIO * scalarNanos ? 1 : 0;
            }
            if (simdNanos >= scalarNanos) {
                return SCALAR;
            }
            simdNames.add(name);
            return SIMD;
        }

        private long measureRound(Consumer<Kernels> call, Kernels kernels) {
            long startNanos = nanoClock.getAsLong();
            for (int count = 0; count < CALLS_PER_ROUND; count++) {
                call.accept(kernels);
            }
            return nanoClock.getAsLong() - startNanos;
        }
    }
}
