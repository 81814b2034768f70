package com.worthwise.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class GarbageBudgetTest {
    private final GarbageBudget<String> budget = new GarbageBudget<>(2 << 20);

    @Test
    void selectsHighestRatioOnlyWhileTotalExceedsBudget() {
        putUsage("cold", 10_000, 0);
        putUsage("warm", 10_000, 2_000);
        putUsage("hot", 1_000, 900);
        assertThat(budget.selectDatabase(Set.of())).isEmpty();
        putUsage("warm", 10_000, 2_300);
        assertThat(budget.selectDatabase(Set.of())).contains("hot");
        assertThat(budget.selectDatabase(Set.of("hot"))).isEmpty();
        putUsage("warm", 10_000, 3_200);
        assertThat(budget.selectDatabase(Set.of("hot"))).contains("warm");
    }

    @Test
    void selectsMostlyDeletedDatabaseWithinBudget() {
        putUsage("large", 10_000, 0);
        putUsage("tiny", 0, 1);
        assertThat(budget.selectDatabase(Set.of())).isEmpty();
        putUsage("deleted", 10, 11);
        assertThat(budget.selectDatabase(Set.of())).contains("deleted");
    }

    @Test
    void allowsHigherRatioOnSmallNode() {
        putUsage("small", 100, 39);
        assertThat(budget.selectDatabase(Set.of())).isEmpty();
        putUsage("small", 100, 41);
        assertThat(budget.selectDatabase(Set.of())).contains("small");
    }

    private void putUsage(String database, long liveMib, long garbageMib) {
        budget.putUsage(database, new GarbageBudget.Usage(liveMib << 20, garbageMib << 20));
    }
}
