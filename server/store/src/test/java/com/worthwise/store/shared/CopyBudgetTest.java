package com.worthwise.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyBudgetTest {
    private static final CopyRowsResponse RESPONSE = CopyRowsResponse.newBuilder()
            .setNextKey(ByteString.copyFrom(new byte[997]))
            .build();
    private static final int BASE_RESPONSES_PER_SECOND = 100;

    private final Simulation simulation = new Simulation(1);
    private final Clock clock = simulation.startNode("a:1", Settings.DEFAULTS).getClock();
    private final Throttle throttle =
            new Throttle(clock, (long) BASE_RESPONSES_PER_SECOND * RESPONSE.getSerializedSize());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void automaticRateRisesUntilReadsAreSlowOnEitherNode(boolean slowAtSource) {
        CopyBudget budget = new CopyBudget(clock, true);
        assertThat(measureSpeedup(budget, RESPONSE, 1)).isBetween(30.0, 33.0);

        CopyRowsResponse response =
                RESPONSE.toBuilder().setSourceCongested(slowAtSource).build();
        assertThat(measureSpeedup(budget, response, slowAtSource ? 1 : 50)).isBetween(0.22, 0.28);
    }

    @Test
    void configuredRateIsNeverExceeded() {
        assertThat(measureSpeedup(new CopyBudget(clock, false), RESPONSE, 1)).isBetween(0.9, 1.02);
    }

    /** Copies for 7 s of virtual time, and returns the rate of the last second as a multiple of the base rate. */
    private double measureSpeedup(CopyBudget budget, CopyRowsResponse response, long readDelayMillis) {
        long endMillis = clock.getMonotonicMillis() + 7000;
        int responseCount = 0;
        while (clock.getMonotonicMillis() < endMillis) {
            responseCount += clock.getMonotonicMillis() >= endMillis - 1000 ? 1 : 0;
            budget.recordRead(readDelayMillis);
            simulation.runFor(budget.chargeResponse(throttle, response, clock.getMonotonicNanos()));
        }
        return (double) responseCount / BASE_RESPONSES_PER_SECOND;
    }
}
