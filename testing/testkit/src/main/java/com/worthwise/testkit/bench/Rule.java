package com.worthwise.testkit.bench;

import org.jspecify.annotations.Nullable;

/** One condition of a passing run. A {@code value} that could not be measured is null, and fails. */
public record Rule(String name, @Nullable Double value, String comparison, double limit, double goal, boolean passed) {
    static Rule requireAtMost(String name, double value, double limit, double goal) {
        return new Rule(name, Figures.roundValue(value), "<=", limit, goal, Double.isFinite(value) && value <= limit);
    }

    static Rule requireEqual(String name, int value, int expected) {
        return new Rule(name, (double) value, "=", expected, expected, value == expected);
    }

    static Rule requireAtLeast(String name, double value, double limit, double goal) {
        return new Rule(name, Figures.roundValue(value), ">=", limit, goal, Double.isFinite(value) && value >= limit);
    }
}
