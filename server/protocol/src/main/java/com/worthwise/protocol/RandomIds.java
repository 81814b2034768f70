package com.worthwise.protocol;

import java.util.random.RandomGenerator;

/** The partition and shard IDs of a recovery that cannot ask the controller, which allocates consecutive ones. */
public final class RandomIds {
    private static final long MIN_ID = 1L << 40;
    private static final long ID_BOUND = 1L << 52;

    private RandomIds() {}

    public static long drawId(RandomGenerator random) {
        return random.nextLong(MIN_ID, ID_BOUND);
    }
}
