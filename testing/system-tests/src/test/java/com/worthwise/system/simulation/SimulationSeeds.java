package com.worthwise.system.simulation;

import java.util.List;
import java.util.stream.LongStream;

/** The seeds of a simulation test, which system properties can override. */
public final class SimulationSeeds {
    private SimulationSeeds() {}

    public static LongStream listSeeds(int defaultSeedCount) {
        long firstSeed = Long.getLong("simulation.first_seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seed_count", defaultSeedCount));
    }

    /** Every seed runs on idle nodes. A third also run on saturated ones, whose timers and batches differ. */
    static List<Integer> listCpuUtilizations(long seed) {
        return seed % 3 == 2 ? List.of(0, 1) : List.of(0);
    }
}
