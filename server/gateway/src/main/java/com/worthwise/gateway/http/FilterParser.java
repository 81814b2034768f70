package com.worthwise.gateway.http;

import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.ConditionGroup;
import com.worthwise.protocol.message.DocumentFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the field {@code filter} of a search or a listing. It flattens redundant nesting, and merges the equalities that a
 * disjunction has on one attribute, so that such an expression costs as much as the equivalent plain condition.
 */
public final class FilterParser {
    private static final int MAX_BYTES = 8 << 20;

    /** An operator becomes at most two nested messages, and protobuf parses 100 levels. */
    private static final int MAX_DEPTH = 32;

    /** No 16 KiB of attributes comes near it, and it bounds the memory of a request. */
    private static final int MAX_VALUE_COUNT = 100_000;

    /** Each clause inside an operator can cost a test of every document, whereas the others are found by attribute name. */
    private static final int MAX_NESTED_CLAUSE_COUNT = 1024;

    private final JsonInput input;
    private int valueCount;
    private int topLevelClauseCount;

    private FilterParser(JsonInput input) {
        this.input = input;
    }

    /** Sets the conditions and groups of {@code filter}, which must have none, from the current value of {@code input}. */
    public static void readFilter(JsonInput input, DocumentFilter.Builder filter) throws IOException {
        int startByte = input.getByteOffset();
        FilterParser parser = new FilterParser(input);
        ConditionGroup.Builder root = parser.readConjunction("filter", 0);
        if (input.getByteOffset() - startByte >= MAX_BYTES) {
            throw ApiException.ofExceededLimit("filter", MAX_BYTES, "bytes");
        }
        filter.addAllConditions(root.getConditionsList()).addAllGroups(root.getGroupsList());
        if (DocumentMatcher.countClauses(filter.build()) - parser.topLevelClauseCount > MAX_NESTED_CLAUSE_COUNT) {
            throw ApiException.ofExceededLimit(
                    "filter", MAX_NESTED_CLAUSE_COUNT, "conditions and groups in $and, $or and $not");
        }
    }

    /** {@code depth} is the number of operators around the object. */
    private ConditionGroup.Builder readConjunction(String name, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw ApiException.ofExceededLimit("filter", MAX_DEPTH, "levels of $and, $or and $not");
        }
        ConditionGroup.Builder conjunction = ConditionGroup.newBuilder();
        input.readObject(name, (_, key) -> {
            countValue();
            switch (key) {
                case "$and", "$or" -> addOperand(conjunction, readOperands(key, depth + 1));
                case "$not" -> addOperand(conjunction, negateGroup(readConjunction("$not in filter", depth + 1)));
                default -> {
                    int previousCount = conjunction.getConditionsCount();
                    readCondition(key, conjunction);
                    topLevelClauseCount += depth == 0 ? conjunction.getConditionsCount() - previousCount : 0;
                }
            }
        });
        return conjunction;
    }

    private ConditionGroup.Builder readOperands(String operator, int depth) throws IOException {
        ConditionGroup.Builder group = ConditionGroup.newBuilder().setDisjunction(operator.equals("$or"));
        input.enterList(operator + " in filter");
        while (input.advanceToElement()) {
            ConditionGroup.Builder operand = readConjunction("an element of " + operator + " in filter", depth);
            if (countMembers(operand) == 0) {
                countValue();
            }
            addOperand(group, operand);
        }
        return group.getDisjunction() ? mergeEqualities(group) : group;
    }

    private static void addOperand(ConditionGroup.Builder parent, ConditionGroup.Builder operand) {
        ConditionGroup.Builder group = unwrapGroup(operand);
        if (!group.getNegated() && (group.getDisjunction() == parent.getDisjunction() || countMembers(group) == 1)) {
            parent.addAllConditions(group.getConditionsList()).addAllGroups(group.getGroupsList());
        } else {
            parent.addGroups(group);
        }
    }

    private static ConditionGroup.Builder negateGroup(ConditionGroup.Builder operand) {
        ConditionGroup.Builder group = unwrapGroup(operand);
        return group.setNegated(!group.getNegated());
    }

    /** Returns the only member of {@code group} if that is an equivalent group. */
    private static ConditionGroup.Builder unwrapGroup(ConditionGroup.Builder group) {
        return !group.getNegated() && group.getConditionsCount() == 0 && group.getGroupsCount() == 1
                ? group.getGroups(0).toBuilder()
                : group;
    }

    private static int countMembers(ConditionGroup.Builder group) {
        return group.getConditionsCount() + group.getGroupsCount();
    }

    private static ConditionGroup.Builder mergeEqualities(ConditionGroup.Builder disjunction) {
        Map<String, AttributeCondition.Builder> equalitiesByName = new LinkedHashMap<>();
        List<AttributeCondition> otherConditions = new ArrayList<>();
        for (AttributeCondition condition : disjunction.getConditionsList()) {
            if (condition.getAnyOfCount() == 0) {
                otherConditions.add(condition);
            } else {
                equalitiesByName
                        .computeIfAbsent(
                                condition.getName(),
                                name -> AttributeCondition.newBuilder().setName(name))
                        .addAllAnyOf(condition.getAnyOfList());
            }
        }
        disjunction.clearConditions();
        equalitiesByName.values().forEach(disjunction::addConditions);
        return disjunction.addAllConditions(otherConditions);
    }

    private void readCondition(String attributeName, ConditionGroup.Builder conjunction) throws IOException {
        String name = "the filter on " + ApiException.quoteInput(attributeName);
        AttributeCondition.Builder condition = AttributeCondition.newBuilder().setName(attributeName);
        switch (input.getToken()) {
            case START_OBJECT -> {
                readTests(name, condition, conjunction);
                return;
            }
            case START_ARRAY -> {
                while (input.advanceToElement()) {
                    countValue();
                    condition.addAnyOf(AttributeJson.readScalar(
                            input, "an element of " + name, "a string, a number or a boolean"));
                }
            }
            default ->
                condition.addAnyOf(AttributeJson.readScalar(input, name, "a value, a list or an object of tests"));
        }
        conjunction.addConditions(condition);
    }

    /** Reads an object of bounds, {@code prefix} and {@code exists}, and adds its conditions to {@code conjunction}. */
    private void readTests(String filterName, AttributeCondition.Builder condition, ConditionGroup.Builder conjunction)
            throws IOException {
        List<Boolean> existenceTests = new ArrayList<>(0);
        input.readObject(filterName, (_, operator) -> {
            String name = operator + " in " + filterName;
            switch (operator) {
                case "gt" -> condition.setGt(readBound(name));
                case "gte" -> condition.setGte(readBound(name));
                case "lt" -> condition.setLt(readBound(name));
                case "lte" -> condition.setLte(readBound(name));
                case "prefix" -> condition.setPrefix(input.readString(name));
                case "exists" -> existenceTests.add(input.readBoolean(name));
                default ->
                    throw ApiException.ofInvalidRequest("unknown field " + ApiException.quoteInput(operator) + " in "
                            + filterName + ": expected gt, gte, lt, lte, prefix or exists");
            }
        });
        List<AttributeValue> bounds =
                List.of(condition.getGt(), condition.getGte(), condition.getLt(), condition.getLte());
        boolean hasNumber = bounds.stream().anyMatch(AttributeValue::hasNumberValue);
        boolean hasString = condition.hasPrefix() || bounds.stream().anyMatch(AttributeValue::hasStringValue);
        if (hasNumber && hasString) {
            throw ApiException.ofInvalidRequest(filterName + " has a number bound and a "
                    + (condition.hasPrefix() ? "prefix" : "string bound") + ": expected bounds of one type");
        }
        if (existenceTests.contains(false)) {
            conjunction.addGroups(ConditionGroup.newBuilder()
                    .setNegated(true)
                    .addConditions(AttributeCondition.newBuilder()
                            .setName(condition.getName())
                            .setAnyValue(true)));
        }
        if (hasNumber || hasString || existenceTests.contains(true)) {
            // A bound or a prefix implies that the attribute exists.
            conjunction.addConditions(condition.setAnyValue(!hasNumber && !hasString));
        } else if (existenceTests.isEmpty()) {
            throw ApiException.ofInvalidRequest(
                    filterName + " needs at least one of gt, gte, lt, lte, prefix and exists");
        }
    }

    private AttributeValue readBound(String name) throws IOException {
        if (input.getToken().isBoolean()) {
            throw input.createTypeError(name, "a number or a string");
        }
        return AttributeJson.readScalar(input, name, "a number or a string");
    }

    private void countValue() {
        if (++valueCount > MAX_VALUE_COUNT) {
            throw ApiException.ofExceededLimit("filter", MAX_VALUE_COUNT, "conditions and list elements");
        }
    }
}
