package com.worthwise.testkit.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Named figures in the order of their report. A figure that could not be measured is null. */
final class Figures {
    private final Map<String, @Nullable Number> valuesByName = new LinkedHashMap<>();

    /** Returns null for NaN and infinities, which a division by a count of 0 gives. */
    static @Nullable Double roundValue(double value) {
        return Double.isFinite(value) ? Math.round(value * 1e6) / 1e6 : null;
    }

    Figures addCount(String name, long count) {
        valuesByName.put(name, count);
        return this;
    }

    Figures addValue(String name, double value) {
        valuesByName.put(name, roundValue(value));
        return this;
    }

    Map<String, @Nullable Number> toMap() {
        return valuesByName;
    }
}
