package com.worthwise.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** For a long run, set {@code -Dmodel.seed_count}. */
final class RestartModelTest {
    private static final long SEED_COUNT = Long.getLong("model.seed_count", 500);

    @ParameterizedTest(name = "controller={0} voterCount={1} membershipChanges={2}")
    @CsvSource({
        "true,3,false",
        "true,3,true",
        "true,5,false",
        "true,5,true",
        "false,3,false",
        "false,3,true",
        "false,5,false",
        "false,5,true"
    })
    void losesNoCommittedEntryAndSkipsAnyMinority(boolean controller, int voterCount, boolean membershipChanges) {
        long minoritySkipCount = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .map(seed -> {
                    RestartModel model =
                            new RestartModel(seed, controller, voterCount, membershipChanges, Weakening.NONE);
                    assertThat(model.findViolation()).as("seed %d", seed).isEmpty();
                    return model.recoveryCounts[voterCount / 2];
                })
                .sum();

        assertThat(minoritySkipCount).isGreaterThan(SEED_COUNT / 100);
    }

    @Test
    void controllerRunsUseSealsAndExits() {
        List<RestartModel> models = LongStream.rangeClosed(1, 500)
                .mapToObj(seed -> new RestartModel(seed, true, 3, false, Weakening.NONE))
                .toList();

        assertThat(models).allMatch(model -> model.findViolation().isEmpty());
        assertThat(models).anyMatch(model -> model.sealedRecoveryCount > 0);
        assertThat(models).anyMatch(model -> model.exitRevocationCount > 0);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void losesACommittedEntryWithoutACondition(Weakening weakening) {
        OptionalLong violatingSeed = LongStream.range(
                        weakening.firstSeed, weakening.firstSeed + Math.max(2000, SEED_COUNT))
                .filter(seed ->
                        !createModel(seed, weakening, weakening).findViolation().isEmpty())
                .findFirst();

        assertThat(violatingSeed).isPresent();
        assertThat(createModel(violatingSeed.getAsLong(), weakening, Weakening.NONE)
                        .findViolation())
                .as("seed %d with every condition in force", violatingSeed.getAsLong())
                .isEmpty();
    }

    /** Returns a model that omits {@code omitted}, in the group that {@code groupSource} names. */
    private static RestartModel createModel(long seed, Weakening groupSource, Weakening omitted) {
        return new RestartModel(
                seed, groupSource.controller, groupSource.voterCount, groupSource.needsMembershipChanges(), omitted);
    }
}
