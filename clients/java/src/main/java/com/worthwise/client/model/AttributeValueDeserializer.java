package com.worthwise.client.model;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import java.io.IOException;
import java.math.BigDecimal;

/** Reads a fraction as a {@code Double} unless that rounds it. With {@code USE_BIG_DECIMAL_FOR_FLOATS}, numbers keep their notation. */
final class AttributeValueDeserializer extends JsonDeserializer<Object> {
    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        boolean exact = parser.currentToken().isNumeric()
                && (context.isEnabled(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                        || (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && isRoundedAsDouble(parser.getText())));
        return exact ? NumberLiteral.readExactNumber(parser) : context.readValue(parser, Object.class);
    }

    private static boolean isRoundedAsDouble(String literal) {
        return BigDecimal.valueOf(Double.parseDouble(literal)).compareTo(new BigDecimal(literal)) != 0;
    }
}
