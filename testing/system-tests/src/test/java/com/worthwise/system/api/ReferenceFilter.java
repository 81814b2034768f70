package com.worthwise.system.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;

/** Evaluates a filter on its JSON, as the manual defines it. It shares no code with the server. */
final class ReferenceFilter {
    private ReferenceFilter() {}

    static boolean matchesAttributes(JsonNode filter, JsonNode attributes) {
        return filter.propertyStream().allMatch(member -> switch (member.getKey()) {
            case "$and" -> member.getValue().valueStream().allMatch(operand -> matchesAttributes(operand, attributes));
            case "$or" -> member.getValue().valueStream().anyMatch(operand -> matchesAttributes(operand, attributes));
            case "$not" -> !matchesAttributes(member.getValue(), attributes);
            default -> matchesCondition(member.getValue(), attributes.path(member.getKey()));
        });
    }

    private static boolean matchesCondition(JsonNode condition, JsonNode attribute) {
        if (!condition.isObject()) {
            return streamElements(attribute)
                    .anyMatch(value -> streamElements(condition)
                            .anyMatch(expected -> value.getNodeType() == expected.getNodeType()
                                    && compareValues(value, expected) == 0));
        }
        if (condition.has("exists") && condition.get("exists").asBoolean() == attribute.isMissingNode()) {
            return false;
        }
        return (condition.has("exists") && condition.size() == 1)
                || streamElements(attribute)
                        .anyMatch(value -> condition.propertyStream().allMatch(test -> passesTest(value, test)));
    }

    private static boolean passesTest(JsonNode value, Map.Entry<String, JsonNode> test) {
        JsonNode operand = test.getValue();
        return test.getKey().equals("exists")
                || (value.getNodeType() == operand.getNodeType()
                        && switch (test.getKey()) {
                            case "prefix" -> value.asText().startsWith(operand.asText());
                            case "gt" -> compareValues(value, operand) > 0;
                            case "gte" -> compareValues(value, operand) >= 0;
                            case "lt" -> compareValues(value, operand) < 0;
                            case "lte" -> compareValues(value, operand) <= 0;
                            default -> throw new IllegalArgumentException("unknown test " + test.getKey());
                        });
    }

    private static int compareValues(JsonNode left, JsonNode right) {
        return left.isNumber()
                ? left.decimalValue().compareTo(right.decimalValue())
                : Arrays.compareUnsigned(
                        left.asText().getBytes(UTF_8), right.asText().getBytes(UTF_8));
    }

    private static Stream<JsonNode> streamElements(JsonNode value) {
        return value.isArray() ? value.valueStream() : Stream.of(value);
    }
}
