package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.DocumentFilter;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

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

    private static final class Condition {
        private final AttributeCondition condition;
        private final boolean bounded;
        private final Set<Object> acceptedValues = new HashSet<>();

        Condition(AttributeCondition condition) {
            this.condition = condition;
            bounded = condition.hasGt() || condition.hasGte() || condition.hasLt() || condition.hasLte();
            condition.getAnyOfList().forEach(value -> acceptedValues.add(normalizeValue(value)));
        }

        private boolean matchesValue(AttributeValue value) {
            if (value.hasListValue()) {
                return value.getListValue().getValuesList().stream()
                        .anyMatch(element -> matchesValue(AttributeValue.newBuilder()
                                .setStringValue(element)
                                .build()));
            }
            if (!bounded) {
                return acceptedValues.contains(normalizeValue(value));
            }
            return (!condition.hasGt() || satisfiesBound(value, condition.getGt(), order -> order > 0))
                    && (!condition.hasGte() || satisfiesBound(value, condition.getGte(), order -> order >= 0))
                    && (!condition.hasLt() || satisfiesBound(value, condition.getLt(), order -> order < 0))
                    && (!condition.hasLte() || satisfiesBound(value, condition.getLte(), order -> order <= 0));
        }

        private static boolean satisfiesBound(AttributeValue value, AttributeValue bound, IntPredicate acceptsOrder) {
            if (value.hasNumberValue() && bound.hasNumberValue()) {
                return acceptsOrder.test(
                        new BigDecimal(value.getNumberValue()).compareTo(new BigDecimal(bound.getNumberValue())));
            }
            return value.hasStringValue()
                    && bound.hasStringValue()
                    && acceptsOrder.test(Keys.compareKeys(value.getStringValueBytes(), bound.getStringValueBytes()));
        }

        /** Returns an object that is equal for equal values of one type, such as the numbers 1 and 1.0. */
        private static Object normalizeValue(AttributeValue value) {
            return value.hasNumberValue() ? new BigDecimal(value.getNumberValue()).stripTrailingZeros() : value;
        }
    }
}
