package com.worthwise.system.api;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws attributes and filters from so few names and values that most filters pass some documents and fail others. */
record FilterGenerator(SplittableRandom random) {
    private static final List<String> NAMES = List.of("", "a", "ab", "$price", "n".repeat(40));
    private static final List<String> STRINGS = List.of("", "1", "a", "a/", "a/b", "a0", "b", "é", "\uFFFD", "😀");
    private static final List<Object> NUMBERS = List.of(-1, 0, 0.5, 1, 1.0, 10);

    Map<String, Object> createAttributes() {
        Map<String, Object> attributes = new TreeMap<>();
        for (String name : NAMES) {
            switch (random.nextInt(5)) {
                case 0 -> attributes.put(name, createList(() -> selectElement(STRINGS)));
                case 1, 2 -> attributes.put(name, createScalar());
                default -> {}
            }
        }
        return attributes;
    }

    Map<String, Object> createFilter(int depth) {
        Map<String, Object> filter = new TreeMap<>();
        for (int count = selectElement(List.of(0, 1, 1, 1, 1, 1, 1, 2, 2)); count > 0; count--) {
            switch (depth == 0 ? 5 : random.nextInt(7)) {
                case 0, 1 -> filter.put("$or", createList(() -> createFilter(depth - 1)));
                case 2, 3 -> filter.put("$not", createFilter(depth - 1));
                case 4 -> filter.put("$and", createList(() -> createFilter(depth - 1)));
                default -> filter.put(selectElement(NAMES), createCondition());
            }
        }
        return filter;
    }

    <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private Object createCondition() {
        String bound = selectElement(List.of("gt", "gte", "lt", "lte"));
        return switch (random.nextInt(9)) {
            case 0, 1 -> createScalar();
            case 2 -> createList(this::createScalar);
            case 3, 4 -> Map.of("exists", random.nextBoolean());
            case 5 -> Map.of("prefix", selectElement(STRINGS));
            case 6 -> Map.of("prefix", selectElement(STRINGS), bound, selectElement(STRINGS));
            case 7 -> Map.of("exists", random.nextInt(4) > 0, bound, selectElement(NUMBERS));
            default -> Map.of(bound, random.nextBoolean() ? selectElement(STRINGS) : selectElement(NUMBERS));
        };
    }

    private Object createScalar() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextBoolean();
            case 1 -> selectElement(NUMBERS);
            default -> selectElement(STRINGS);
        };
    }

    private List<Object> createList(Supplier<Object> createElement) {
        return Stream.generate(createElement).limit(random.nextInt(4)).toList();
    }
}
