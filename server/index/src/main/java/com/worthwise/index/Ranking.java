package com.worthwise.index;

/** Sorts values together with their indexes, as primitive longs. */
public final class Ranking {
    private Ranking() {}

    /** Returns a number that sorts by {@code value}, with {@code index} in its lower half. */
    public static long packRanked(float value, int index) {
        int bits = Float.floatToRawIntBits(value);
        return (long) (bits ^ ((bits >> 31) >>> 1)) << Integer.SIZE | index;
    }

    public static float getValue(long ranked) {
        int bits = (int) (ranked >> Integer.SIZE);
        return Float.intBitsToFloat(bits ^ ((bits >> 31) >>> 1));
    }
}
