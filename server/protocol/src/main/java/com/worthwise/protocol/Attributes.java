package com.worthwise.protocol;

import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeValue;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Comparison of a document's attributes. */
public final class Attributes {
    private Attributes() {}

    /** Returns a list that depends neither on the order of {@code attributes} nor on the notation of their numbers. */
    public static List<Attribute> normalizeList(List<Attribute> attributes) {
        List<Attribute> normalized = new ArrayList<>(attributes);
        normalized.sort(Comparator.comparing(Attribute::getName));
        normalized.replaceAll(
                attribute -> attribute.getValue().hasNumberValue() ? normalizeNumber(attribute) : attribute);
        return normalized;
    }

    private static Attribute normalizeNumber(Attribute attribute) {
        BigDecimal number = new BigDecimal(attribute.getValue().getNumberValue());
        return attribute.toBuilder()
                .setValue(AttributeValue.newBuilder()
                        .setNumberValue(number.stripTrailingZeros().toString()))
                .build();
    }
}
