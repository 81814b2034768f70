package com.worthwise.client.model;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;

/** A JSON number whose notation no standard type keeps, such as {@code 1e5} or {@code -0.0}. It is encoded as it was read. */
public final class NumberLiteral extends Number {
    private static final long serialVersionUID = 1;

    private final String literal;

    private NumberLiteral(String literal) {
        this.literal = literal;
    }

    /** Returns the current number as an integer type or a {@code BigDecimal} if that prints as written, or else as a literal. */
    public static Number readExactNumber(JsonParser parser) throws IOException {
        String literal = parser.getText();
        Number value = parser.hasToken(JsonToken.VALUE_NUMBER_INT) ? parser.getNumberValue() : parser.getDecimalValue();
        return value.toString().equals(literal) ? value : new NumberLiteral(literal);
    }

    @Override
    public int intValue() {
        return (int) longValue();
    }

    @Override
    public long longValue() {
        return new BigDecimal(literal).longValue();
    }

    @Override
    public float floatValue() {
        return Float.parseFloat(literal);
    }

    @Override
    public double doubleValue() {
        return Double.parseDouble(literal);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof NumberLiteral number && literal.equals(number.literal);
    }

    @Override
    public int hashCode() {
        return literal.hashCode();
    }

    @Override
    public String toString() {
        return literal;
    }
}
