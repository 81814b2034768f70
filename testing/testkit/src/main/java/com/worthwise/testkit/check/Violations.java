package com.worthwise.testkit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts violations by promise and keeps the first descriptions of each. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_PROMISE = 5;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<String> examples = new ArrayList<>();

    private final Consumer<String> listener;

    public Violations() {
        this(_ -> {});
    }

    /** {@code listener} receives each kept description at once, so that an interrupted run keeps its verdict. */
    public Violations(Consumer<String> listener) {
        this.listener = listener;
    }

    public synchronized void addViolation(Promise promise, String description) {
        if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES_PER_PROMISE) {
            examples.add(promise + ": " + description);
            listener.accept(examples.getLast());
        }
    }

    public synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized Map<Promise, Long> getCounts() {
        return new EnumMap<>(counts);
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
