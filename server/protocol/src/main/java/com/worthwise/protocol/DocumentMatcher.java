package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.DocumentFilter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a search may see a document. The vector scan and the metadata store's final check both use it. */
public final class DocumentMatcher {
    private final Set<String> principals;
    private final Map<String, List<Condition>> conditionsByName;

    public DocumentMatcher(DocumentFilter filter) {
        principals = new HashSet<>(filter.getPrincipalsList());
        conditionsByName = filter.getConditionsList().stream()
                .collect(Collectors.groupingBy(
                        AttributeCondition::getName, Collectors.mapping(Condition::new, Collectors.toList())));
    }

    public boolean matchesDocument(List<String> readers, List<Attribute> attributes) {
        return matchesReaders(readers) && matchesAttributes(attributes);
    }

    public boolean isPrincipal(String reader) {
        return principals.contains(reader);
    }

    public boolean matchesReaders(List<String> readers) {
        for (String reader : readers) {
            if (isPrincipal(reader)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if {@link #matchesAttributes} holds for every document. */
    public boolean hasConditions() {
        return !conditionsByName.isEmpty();
    }

    /** The names of {@code attributes} must be distinct. */
    public boolean matchesAttributes(List<Attribute> attributes) {
        int remainingCount = conditionsByName.size();
        for (int index = 0; index < attributes.size() && remainingCount > 0; index++) {
            Attribute attribute = attributes.get(index);
            List<Condition> conditions = conditionsByName.get(attribute.getName());
            if (conditions == null) {
                continue;
            }
            for (Condition condition : conditions) {
                if (!condition.matchesValue(attribute.getValue())) {
                    return false;
                }
            }
            remainingCount--;
        }
        return remainingCount == 0;
    }

    /** {@code limitNumber} is the parsed {@code limit}, or null if that is no number. */
    private record Bound(AttributeValue limit, @Nullable BigDecimal limitNumber, IntPredicate acceptsOrder) {
        boolean acceptsValue(AttributeValue value, @Nullable BigDecimal number) {
            if (number != null && limitNumber != null) {
                return acceptsOrder.test(number.compareTo(limitNumber));
            }
            return value.hasStringValue()
                    && limit.hasStringValue()
                    && acceptsOrder.test(Keys.compareKeys(value.getStringValueBytes(), limit.getStringValueBytes()));
        }
    }

    private static final class Condition {
        private final List<Bound> bounds = new ArrayList<>();
        private final Set<Object> acceptedValues = new HashSet<>();

        Condition(AttributeCondition condition) {
            addBound(condition.hasGt(), condition.getGt(), order -> order > 0);
            addBound(condition.hasGte(), condition.getGte(), order -> order >= 0);
            addBound(condition.hasLt(), condition.getLt(), order -> order < 0);
            addBound(condition.hasLte(), condition.getLte(), order -> order <= 0);
            condition.getAnyOfList().forEach(value -> acceptedValues.add(normalizeValue(value)));
        }

        private boolean matchesValue(AttributeValue value) {
            if (value.hasListValue()) {
                return value.getListValue().getValuesList().stream()
                        .anyMatch(element -> matchesValue(AttributeValue.newBuilder()
                                .setStringValue(element)
                                .build()));
            }
            if (bounds.isEmpty()) {
                return acceptedValues.contains(normalizeValue(value));
            }
            BigDecimal number = parseNumber(value);
            for (Bound bound : bounds) {
                if (!bound.acceptsValue(value, number)) {
                    return false;
                }
            }
            return true;
        }

        private void addBound(boolean present, AttributeValue limit, IntPredicate acceptsOrder) {
            if (present) {
                bounds.add(new Bound(limit, parseNumber(limit), acceptsOrder));
            }
        }

        private static @Nullable BigDecimal parseNumber(AttributeValue value) {
            return value.hasNumberValue() ? new BigDecimal(value.getNumberValue()) : null;
        }

        /** Returns an object that is equal for equal values of one type, such as the numbers 1 and 1.0. */
        private static Object normalizeValue(AttributeValue value) {
            return value.hasNumberValue() ? new BigDecimal(value.getNumberValue()).stripTrailingZeros() : value;
        }
    }
}
