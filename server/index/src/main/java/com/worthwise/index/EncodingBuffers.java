package com.worthwise.index;

/** One thread's intermediate arrays for encoding vectors. New ones for each vector would evict the CPU's caches. */
record EncodingBuffers(float[] firstValues, float[] secondValues, byte[] levels) {
    private static final ThreadLocal<EncodingBuffers> BUFFERS = ThreadLocal.withInitial(() -> createBuffers(0));

    /** Returns arrays of exactly {@code length} elements, with arbitrary contents. */
    static EncodingBuffers getBuffers(int length) {
        if (BUFFERS.get().levels.length != length) {
            BUFFERS.set(createBuffers(length));
        }
        return BUFFERS.get();
    }

    private static EncodingBuffers createBuffers(int length) {
        return new EncodingBuffers(new float[length], new float[length], new byte[length]);
    }
}
