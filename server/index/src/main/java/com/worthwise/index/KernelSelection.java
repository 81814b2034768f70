package com.worthwise.index;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;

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

    /** Enough to request the compilation. Later rounds only poll for it, with pauses. */
    private static final int WARM_UP_ROUND_COUNT = 500;

    private static final int CALLS_PER_ROUND = 32;
    private static final int MAX_CODE_COUNT = 64;

    private static volatile Kernels codeKernels = SCALAR;
    private static volatile Kernels queryKernels = SCALAR;
    private static volatile Kernels postingKernels = SCALAR;
    private static volatile Kernels hammingKernels = SCALAR;
    private static volatile Kernels transformKernels = SCALAR;
    private static volatile Kernels levelKernels = SCALAR;

    private KernelSelection() {}

    /**
     * Exercises the kernels in the shapes of {@code codec} until they are optimized, which takes about a second on an
     * idle machine, and selects the faster implementation of each. Returns the names of those that now use SIMD.
     * {@code pause} should sleep for a fraction of a second.
     */
    public static List<String> selectKernels(VectorCodec codec, LongSupplier nanoClock, Runnable pause) {
        if (!SimdKernels.isSupported()) {
            return List.of();
        }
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
        int tailWordCount = Math.max(1, wordCount - CodeList.getHeadWordCount(wordCount));
        long[] tailQuery = Arrays.copyOf(coarseQuery, Kernels.COARSE_PLANE_COUNT * tailWordCount);
        long[] signCode = random.longs(wordCount).toArray();
        long[] distances = new long[MAX_CODE_COUNT];
        float[] values = new float[wordCount * Long.SIZE];
        int segmentLength = Rotation.computeSegmentLength(values.length);
        PostingQuery postingQuery = new PostingQuery(
                Arrays.copyOf(coarseQuery, Kernels.COARSE_PLANE_COUNT * CodeList.getHeadWordCount(wordCount)));
        MemorySegment groups = Arena.ofAuto()
                .allocateFrom(
                        ValueLayout.JAVA_LONG,
                        random.longs(Kernels.GROUP_SIZE * (wordCount + 1L)).toArray());
        PostingBatch batch = new PostingBatch();
        byte[] levels = new byte[values.length];
        float[] decoded = new float[values.length];
        // The calls vary as real ones do, since a path that the profile has not seen would discard the compiled code.
        List<Comparison> comparisons = List.of(
                new Comparison(
                        "code",
                        () -> codeKernels = SIMD,
                        (kernels, call) -> distances[0] += kernels.computeCodeDistance(
                                code, 0, shifts, call % 4 == 0 ? onePlaneQuery : fullQuery)),
                new Comparison(
                        "query",
                        () -> queryKernels = SIMD,
                        (kernels, call) -> kernels.computeQueryDistances(
                                codes, 2 * call, call % 4 == 1 ? tailQuery : coarseQuery, distances)),
                new Comparison(
                        "hamming",
                        () -> hammingKernels = SIMD,
                        (kernels, call) -> kernels.computeHammingDistances(codes, 2 * call, signCode, distances)),
                new Comparison(
                        "transform",
                        () -> transformKernels = SIMD,
                        (kernels, _) -> kernels.transformSegments(values, segmentLength)),
                new Comparison("levels", () -> levelKernels = SIMD, (kernels, call) -> {
                    distances[2] += kernels.convertLevels(levels, 1 + call % Byte.SIZE, decoded);
                    distances[3] += (long) kernels.computeInnerProduct(decoded, decoded);
                    kernels.quantizeValues(decoded, call, 12, 1 + call % Byte.SIZE, levels, distances);
                }),
                new Comparison("posting", () -> postingKernels = SIMD, (kernels, call) -> {
                    batch.addresses[call] = groups.address();
                    batch.groupCount = 1 + call;
                    kernels.estimatePostings(batch, postingQuery);
                }));
        List<Comparison> undecided = new ArrayList<>(comparisons);
        for (int round = 0; !undecided.isEmpty() && nanoClock.getAsLong() - deadlineNanos < 0; round++) {
            undecided.removeIf(comparison -> comparison.trySelectSimd(nanoClock));
            if (round >= WARM_UP_ROUND_COUNT) {
                pause.run();
            }
        }
        return comparisons.stream()
                .filter(comparison -> !undecided.contains(comparison))
                .map(comparison -> comparison.name)
                .toList();
    }

    static Kernels getCodeKernels() {
        return codeKernels;
    }

    static Kernels getQueryKernels() {
        return queryKernels;
    }

    static Kernels getPostingKernels() {
        return postingKernels;
    }

    static Kernels getHammingKernels() {
        return hammingKernels;
    }

    static Kernels getLevelKernels() {
        return levelKernels;
    }

    static Kernels getTransformKernels() {
        return transformKernels;
    }

    /** Compares the best round of each implementation, which is the one least disturbed by other threads. */
    private static final class Comparison {
        final String name;
        private final Runnable selectSimd;
        private final ObjIntConsumer<Kernels> call;
        private long scalarNanos = Long.MAX_VALUE;
        private long simdNanos = Long.MAX_VALUE;
        private int roundCount;

        Comparison(String name, Runnable selectSimd, ObjIntConsumer<Kernels> call) {
            this.name = name;
            this.selectSimd = selectSimd;
            this.call = call;
        }

        boolean trySelectSimd(LongSupplier nanoClock) {
            scalarNanos = Math.min(scalarNanos, measureRound(SCALAR, nanoClock));
            simdNanos = Math.min(simdNanos, measureRound(SIMD, nanoClock));
            if (++roundCount < WARM_UP_ROUND_COUNT || simdNanos >= scalarNanos) {
                return false;
            }
            selectSimd.run();
            return true;
        }

        private long measureRound(Kernels kernels, LongSupplier nanoClock) {
            long startNanos = nanoClock.getAsLong();
            for (int index = 0; index < CALLS_PER_ROUND; index++) {
                call.accept(kernels, index);
            }
            return nanoClock.getAsLong() - startNanos;
        }
    }
}
