package com.worthwise.system.simulation;

import java.util.stream.LongStream;

/** The seeds of a simulation test, which system properties can override. */
public final class SimulationSeeds {
    private SimulationSeeds() {}

    public static LongStream listSeeds(int defaultSeedCount) {
        long firstSeed = Long.getLong("simulation.first_seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seed_count", defaultSeedCount));
    }
}
