package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.DocumentFilter;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Decides whether a search may see a document. The vector scan and the metadata store's final check both use it. */
public final class DocumentMatcher {
    private final Set<String> principals;
    private final List<Condition> conditions;

    public DocumentMatcher(DocumentFilter filter) {
        principals = new HashSet<>(filter.getPrincipalsList());
        conditions = filter.getConditionsList().stream().map(Condition::new).toList();
    }

    public boolean matchesDocument(List<String> readers, List<Attribute> attributes) {
        return matchesReaders(readers) && matchesAttributes(attributes);
    }

    public boolean matchesReaders(List<String> readers) {
        for (String reader : readers) {
            if (principals.contains(reader)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if {@link #matchesAttributes} holds for every document. */
    public boolean hasConditions() {
        return !conditions.isEmpty();
    }

    public boolean matchesAttributes(List<Attribute> attributes) {
        for (Condition condition : conditions) {
            if (!condition.matchesAttributes(attributes)) {
                return false;
            }
        }
        return true;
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

        boolean matchesAttributes(List<Attribute> attributes) {
            for (Attribute attribute : attributes) {
                if (attribute.getName().equals(condition.getName())) {
                    return matchesValue(attribute.getValue());
                }
            }
            return false;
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
