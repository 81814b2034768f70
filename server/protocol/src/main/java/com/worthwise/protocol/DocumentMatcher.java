package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeCondition;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.ConditionGroup;
import com.worthwise.protocol.message.DocumentFilter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a search may see a document. The vector scan and the metadata store's final check both use it. */
public final class DocumentMatcher {
    private final Set<String> principals;
    private final Map<String, List<Condition>> conditionsByName;
    private final List<Group> groups;

    /** For each attribute that {@link #groups} test, its index in the array that {@link Group#matchesValues} takes. */
    private final Map<String, Integer> valueIndexesByName;

    public DocumentMatcher(DocumentFilter filter) {
        principals = new HashSet<>(filter.getPrincipalsList());
        conditionsByName = filter.getConditionsCount() == 0
                ? Map.of()
                : filter.getConditionsList().stream()
                        .collect(Collectors.groupingBy(
                                AttributeCondition::getName, Collectors.mapping(Condition::new, Collectors.toList())));
        valueIndexesByName = filter.getGroupsCount() == 0 ? Map.of() : new HashMap<>();
        groups = filter.getGroupsCount() == 0 ? List.of() : compileGroups(filter.getGroupsList());
    }

    /** Returns the number of conditions and groups in {@code filter}, at any depth. */
    public static int countClauses(DocumentFilter filter) {
        return filter.getConditionsCount() + countClauses(filter.getGroupsList());
    }

    /** Returns the number of {@code groups} and of their members, each of which can cost a test of every document. */
    public static int countClauses(List<ConditionGroup> groups) {
        int count = groups.size();
        for (int index = 0; index < groups.size(); index++) {
            ConditionGroup group = groups.get(index);
            count += group.getConditionsCount() + countClauses(group.getGroupsList());
        }
        return count;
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
        return !conditionsByName.isEmpty() || !groups.isEmpty();
    }

    /** Returns the names of the attributes on which the result of {@link #matchesAttributes} depends. */
    public Stream<String> streamAttributeNames() {
        return Stream.concat(conditionsByName.keySet().stream(), valueIndexesByName.keySet().stream());
    }

    /** The names of {@code attributes} must be distinct. */
    public boolean matchesAttributes(List<Attribute> attributes) {
        return matchesConditions(attributes) && (groups.isEmpty() || matchesGroups(attributes));
    }

    private boolean matchesConditions(List<Attribute> attributes) {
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

    private boolean matchesGroups(List<Attribute> attributes) {
        @Nullable AttributeValue[] values = new AttributeValue[valueIndexesByName.size()];
        for (Attribute attribute : attributes) {
            Integer index = valueIndexesByName.get(attribute.getName());
            if (index != null) {
                values[index] = attribute.getValue();
            }
        }
        for (Group group : groups) {
            if (!group.matchesValues(values)) {
                return false;
            }
        }
        return true;
    }

    private List<Group> compileGroups(List<ConditionGroup> messages) {
        List<Group> compiled = new ArrayList<>(messages.size());
        for (ConditionGroup group : messages) {
            List<IndexedCondition> conditions = new ArrayList<>(group.getConditionsCount());
            for (AttributeCondition condition : group.getConditionsList()) {
                int valueIndex =
                        valueIndexesByName.computeIfAbsent(condition.getName(), _ -> valueIndexesByName.size());
                conditions.add(new IndexedCondition(valueIndex, new Condition(condition)));
            }
            compiled.add(new Group(
                    group.getDisjunction(), group.getNegated(), conditions, compileGroups(group.getGroupsList())));
        }
        return compiled;
    }

    private record IndexedCondition(int valueIndex, Condition condition) {}

    private record Group(boolean disjunction, boolean negated, List<IndexedCondition> conditions, List<Group> groups) {
        /** An element of {@code values} is null for a missing attribute. The first member that equals {@code disjunction} decides. */
        boolean matchesValues(@Nullable AttributeValue[] values) {
            for (IndexedCondition member : conditions) {
                AttributeValue value = values[member.valueIndex];
                if ((value != null && member.condition.matchesValue(value)) == disjunction) {
                    return disjunction != negated;
                }
            }
            for (Group member : groups) {
                if (member.matchesValues(values) == disjunction) {
                    return disjunction != negated;
                }
            }
            return disjunction == negated;
        }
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
        private final @Nullable String prefix;
        private final boolean acceptsAnyValue;

        Condition(AttributeCondition condition) {
            prefix = condition.hasPrefix() ? condition.getPrefix() : null;
            acceptsAnyValue = condition.getAnyValue();
            addBound(condition.hasGt(), condition.getGt(), order -> order > 0);
            addBound(condition.hasGte(), condition.getGte(), order -> order >= 0);
            addBound(condition.hasLt(), condition.getLt(), order -> order < 0);
            addBound(condition.hasLte(), condition.getLte(), order -> order <= 0);
            condition.getAnyOfList().forEach(value -> acceptedValues.add(normalizeValue(value)));
        }

        private boolean matchesValue(AttributeValue value) {
            if (acceptsAnyValue) {
                return true;
            }
            if (value.hasListValue()) {
                return value.getListValue().getValuesList().stream()
                        .anyMatch(element -> matchesValue(AttributeValue.newBuilder()
                                .setStringValue(element)
                                .build()));
            }
            if (bounds.isEmpty() && prefix == null) {
                return acceptedValues.contains(normalizeValue(value));
            }
            if (prefix != null
                    && !(value.hasStringValue() && value.getStringValue().startsWith(prefix))) {
                return false;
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
            if (value.hasNumberValue()) {
                return new BigDecimal(value.getNumberValue()).stripTrailingZeros();
            }
            return value.hasStringValue() ? value.getStringValue() : Boolean.valueOf(value.getBooleanValue());
        }
    }
}
