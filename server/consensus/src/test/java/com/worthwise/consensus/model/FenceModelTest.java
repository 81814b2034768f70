package com.worthwise.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For a long run, set {@code -Dmodel.restart_count=3}. */
final class FenceModelTest {
    private static final int RESTART_COUNT = Integer.getInteger("model.restart_count", 2);

    @Test
    void losesNoWriteInAnyState() {
        FenceModel model = new FenceModel(FenceModel.Omission.NONE, RESTART_COUNT);

        assertThat(model.canLoseWrite()).isFalse();
        assertThat(model.getStateCount()).isGreaterThan(1_000_000);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void losesAWriteWithoutACondition(FenceModel.Omission omission) {
        assertThat(new FenceModel(omission, RESTART_COUNT).canLoseWrite()).isTrue();
    }
}
