package com.worthwise.control.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.ShardTransition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitBackoffTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final StepTarget TARGET = new StepTarget(1, 7);
    private static final ShardDescriptor SHARD = ShardDescriptor.getDefaultInstance();
    private static final Step SPLIT = new Step.SplitShard(TARGET, SHARD, List.of());

    private final SplitBackoff backoff = new SplitBackoff();

    @Test
    void doublesTheDelayAfterEachSplitThatRunsOutOfSpace() {
        List<Long> attemptMinutes = new ArrayList<>();
        for (long minute = 0; minute < 60; minute++) {
            if (backoff.admitStep(SPLIT, minute * MINUTE_MILLIS)) {
                attemptMinutes.add(minute);
                // The planner repeats a step until its view shows the effect.
                for (int repetition = 0; repetition < 2; repetition++) {
                    assertThat(backoff.admitStep(
                                    createAbort(minute, ShardRules.LOW_DISK_PROBLEM), minute * MINUTE_MILLIS))
                            .isTrue();
                }
            }
        }
        assertThat(attemptMinutes).containsExactly(0L, 1L, 3L, 7L, 15L, 31L, 47L);
    }

    @Test
    void delaysNeitherRepairsNorOtherShards() {
        backoff.admitStep(createAbort(1, ShardRules.LOW_DISK_PROBLEM), 0);

        assertThat(backoff.admitStep(new Step.MoveShard(TARGET, SHARD, List.of(), List.of("b"), "repair"), 0))
                .isTrue();
        assertThat(backoff.admitStep(new Step.SplitShard(new StepTarget(1, 8), SHARD, List.of()), 0))
                .isTrue();
    }

    @Test
    void repeatsASplitAtOnceAfterAnotherFailure() {
        backoff.admitStep(createAbort(1, "is lost"), 0);

        assertThat(backoff.admitStep(SPLIT, 0)).isTrue();
    }

    private static Step createAbort(long transitionId, String problem) {
        ShardTransition transition = ShardTransition.newBuilder()
                .setTransitionId(transitionId)
                .addTargets(SHARD)
                .addTargets(SHARD)
                .build();
        return new Step.AbortTransition(TARGET, transition, "target a " + problem);
    }
}
