package com.worthwise.index;

/** One thread's intermediate arrays for encoding and scoring vectors. New ones for each vector would evict the CPU's caches. */
record EncodingBuffers(
        float[] firstValues,
        float[] secondValues,
        float[] remainder,
        byte[] levels,
        long[] blockWords,
        long[] blockDistances) {
    /** The sign codes that {@link #blockWords} holds, and their distances in {@link #blockDistances}. */
    static final int BLOCK_SIZE = Long.SIZE;

    private static final ThreadLocal<EncodingBuffers> BUFFERS = ThreadLocal.withInitial(() -> createBuffers(0));

    /** Returns arrays for vectors of exactly {@code length} coordinates, with arbitrary contents. */
    static EncodingBuffers getBuffers(int length) {
        EncodingBuffers buffers = BUFFERS.get();
        if (buffers.levels.length != length) {
            buffers = createBuffers(length);
            BUFFERS.set(buffers);
        }
        return buffers;
    }

    private static EncodingBuffers createBuffers(int length) {
        return new EncodingBuffers(
                new float[length],
                new float[length],
                new float[length],
                new byte[length],
                new long[length],
                new long[BLOCK_SIZE]);
    }
}
