package com.worthwise.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeValue;
import com.worthwise.protocol.message.StringList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Converts attributes and their values between JSON and protocol messages. */
public final class AttributeJson {
    private static final int MAX_ATTRIBUTES_BYTES = 16 << 10;

    private AttributeJson() {}

    /** Drops the members whose value is null. */
    public static List<Attribute> readAttributes(JsonInput input) throws IOException {
        List<Attribute> attributes = new ArrayList<>();
        // The encoded messages bound the memory while parsing: none is more than 8 times its size in JSON.
        int[] encodedBytes = {0};
        input.readObject("attributes", (_, name) -> {
            if (input.getToken() == JsonToken.VALUE_NULL) {
                return;
            }
            Attribute attribute = Attribute.newBuilder()
                    .setName(name)
                    .setValue(readValue(input, "attribute " + ApiException.quoteInput(name) + " in attributes"))
                    .build();
            attributes.add(attribute);
            encodedBytes[0] += attribute.getSerializedSize();
            requireWithinLimit(encodedBytes[0] / 8);
        });
        // No byte of a message takes more than 6 bytes in JSON, so small attributes need no exact measurement.
        if (encodedBytes[0] > MAX_ATTRIBUTES_BYTES / 8) {
            requireWithinLimit(JsonOutput.encodeObject(json -> writeEntries(json, attributes)).length);
        }
        return attributes;
    }

    /** Reads a string, number or boolean. {@code expected} describes the types that the caller accepts. */
    public static AttributeValue readScalar(JsonInput input, String name, String expected) throws IOException {
        AttributeValue.Builder value = AttributeValue.newBuilder();
        switch (input.getToken()) {
            case VALUE_STRING -> value.setStringValue(input.readString(name));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> value.setNumberValue(input.readNumberLiteral(name));
            case VALUE_TRUE, VALUE_FALSE -> value.setBooleanValue(input.readBoolean(name));
            default -> throw input.createTypeError(name, expected);
        }
        return value.build();
    }

    public static void writeAttributesField(JsonGenerator json, List<Attribute> attributes) throws IOException {
        json.writeObjectFieldStart("attributes");
        writeEntries(json, attributes);
        json.writeEndObject();
    }

    private static AttributeValue readValue(JsonInput input, String name) throws IOException {
        if (input.getToken() != JsonToken.START_ARRAY) {
            return readScalar(input, name, "a string, a number, a boolean or a list of strings");
        }
        return AttributeValue.newBuilder()
                .setListValue(StringList.newBuilder().addAllValues(input.readStrings(name, MAX_ATTRIBUTES_BYTES)))
                .build();
    }

    private static void writeEntries(JsonGenerator json, List<Attribute> attributes) throws IOException {
        for (Attribute attribute : attributes) {
            String name = attribute.getName();
            AttributeValue value = attribute.getValue();
            switch (value.getKindCase()) {
                case STRING_VALUE -> JsonOutput.writeTextField(json, name, value.getStringValueBytes());
                case NUMBER_VALUE -> {
                    json.writeFieldName(name);
                    json.writeNumber(value.getNumberValue());
                }
                case BOOLEAN_VALUE -> json.writeBooleanField(name, value.getBooleanValue());
                case LIST_VALUE ->
                    JsonOutput.writeStringsField(
                            json, name, value.getListValue().getValuesList());
                case KIND_NOT_SET -> throw new IllegalStateException("stored attribute has no value");
            }
        }
    }

    private static void requireWithinLimit(int sizeBytes) {
        if (sizeBytes > MAX_ATTRIBUTES_BYTES) {
            throw ApiException.ofExceededLimit("attributes", MAX_ATTRIBUTES_BYTES, "bytes of compact JSON");
        }
    }
}
