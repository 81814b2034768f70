package com.worthwise.index;

import java.util.SplittableRandom;

/**
 * Runs the SIMD kernels until the JIT compiler has optimized them. Before that, the Vector API allocates an object for
 * every operation, and a node's first large search would miss its deadline.
 */
public final class KernelWarmUp {
    private static final int VECTOR_COUNT = 2048;
    private static final int QUERY_COUNT = 256;
    private static final int SCORED_COUNT = 128;

    private KernelWarmUp() {}

    public static void runKernels(int dimensions) {
        VectorCodec codec = new VectorCodec(dimensions);
        CodeIndex index = new CodeIndex(codec, Integer.MAX_VALUE);
        SplittableRandom random = new SplittableRandom(0);
        float[] vector = new float[dimensions];
        for (int count = 0; count < VECTOR_COUNT; count++) {
            vector[random.nextInt(dimensions)] = random.nextFloat(-1, 1);
            byte[] code = codec.encodeVector(vector);
            index.addEntry(codec.readSignCode(code, 0));
            if (count % (VECTOR_COUNT / QUERY_COUNT) == 0) {
                QueryVector query = codec.prepareQuery(vector);
                index.findCandidates(query, 10, _ -> true);
                for (int repetition = 0; repetition < SCORED_COUNT; repetition++) {
                    query.scoreCode(code, 0);
                }
            }
        }
    }
}
