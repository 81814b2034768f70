package com.worthwise.gateway.search;

import com.worthwise.protocol.message.SearchDurations;
import com.worthwise.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Divides the time of one search on this node among its phases, which can recur. The steps that call it run one after another. */
final class PhaseTimer {
    enum Phase {
        /** The embedding and the analysis of the query. */
        EMBED,
        /** The scans for candidates, and any wait for {@code min_version}. */
        SCAN,
        /** The version check, during which metadata and text are read too. */
        CHECK,
        /** What remains of those reads after the check, the contexts, and the encoding of the response. */
        JOIN
    }

    private static final int PHASE_COUNT = Phase.values().length;

    private final Clock clock;
    private final long[] nanosByPhase = new long[PHASE_COUNT];
    private Phase phase = Phase.EMBED;
    private long phaseStartNanos;

    /** Starts the phase {@code EMBED}. */
    PhaseTimer(Clock clock) {
        this.clock = clock;
        phaseStartNanos = clock.getMonotonicNanos();
    }

    @SuppressWarnings("EnumOrdinal") // The index never leaves this object.
    void startPhase(Phase nextPhase) {
        long nowNanos = clock.getMonotonicNanos();
        nanosByPhase[phase.ordinal()] += nowNanos - phaseStartNanos;
        phase = nextPhase;
        phaseStartNanos = nowNanos;
    }

    /** Returns the durations up to now. A search that fails has its last wait in the phase that failed. */
    SearchDurations readDurations() {
        startPhase(phase);
        return SearchDurations.newBuilder()
                .setEmbedMicros(getMicros(Phase.EMBED))
                .setScanMicros(getMicros(Phase.SCAN))
                .setCheckMicros(getMicros(Phase.CHECK))
                .setJoinMicros(getMicros(Phase.JOIN))
                .build();
    }

    @SuppressWarnings("EnumOrdinal") // The index never leaves this object.
    private long getMicros(Phase measuredPhase) {
        return TimeUnit.NANOSECONDS.toMicros(nanosByPhase[measuredPhase.ordinal()]);
    }
}
