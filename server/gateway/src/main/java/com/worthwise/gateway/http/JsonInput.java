package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.http.JsonStrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A strict streaming reader of a request body. Each {@code read} method consumes the current value, and its {@code name}
 * parameter names that value in the {@link ApiException} for a wrong type or range. An {@link IOException} means that
 * the body is not JSON.
 */
public final class JsonInput {
    /** The largest version and source version, 2^53 - 1. */
    public static final long MAX_VERSION = (1L << 53) - 1;

    private static final int MAX_PRINCIPAL_BYTES = 1 << 10;
    /** No attribute is longer, so no longer value of a filter could match. */
    private static final int MAX_STRING_BYTES = 16 << 10;

    /** The objects that hold one name or value: a string, a message and an entry of a list or table. */
    private static final int VALUE_OVERHEAD_BYTES = 96;

    private static final int RESERVATION_STEP_BYTES = 256 << 10;

    private final BodyParser parser;
    private final LongConsumer byteReserver;
    private long heapBytes;
    private long reservedBytes;

    /** Consumes the value of the field {@code name}. */
    @FunctionalInterface
    public interface FieldReader {
        void readField(JsonInput input, String name) throws IOException;
    }

    private JsonInput(BodyParser parser, LongConsumer byteReserver) {
        this.byteReserver = byteReserver;
        this.parser = parser;
    }

    /** Passes each field of the object in {@code body} to {@code reader}, and the heap of its values to {@code byteReserver}. */
    public static void parseBody(byte[] body, LongConsumer byteReserver, FieldReader reader) {
        requireUtf8(body, "the request body");
        try (BodyParser parser = BodyParser.createParser(body)) {
            parser.nextToken();
            JsonInput input = new JsonInput(parser, byteReserver);
            input.readObject("the request body", reader);
            input.reserveHeap();
            if (parser.nextToken() != null) {
                throw ApiException.ofInvalidRequest("the request body has content after its JSON object");
            }
        } catch (JsonProcessingException e) {
            throw convertParserError(e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ApiException convertParserError(JsonProcessingException e) {
        String cause = e.getOriginalMessage();
        if (e instanceof StreamConstraintsException && cause.startsWith("Name length")) {
            return ApiException.ofExceededLimit("a field name", StreamReadConstraints.DEFAULT_MAX_NAME_LEN, "bytes");
        }
        return ApiException.ofInvalidRequest("the request body is not valid JSON: " + cause
                + (e.getLocation() == null ? "" : " at byte " + e.getLocation().getByteOffset()));
    }

    public static ApiException createUnknownFieldError(String name) {
        return ApiException.ofInvalidRequest("unknown field " + ApiException.quoteInput(name));
    }

    /** Returns {@code value}, or throws for the missing field {@code name}. */
    public static <T> T requireField(@Nullable T value, String name) {
        if (value == null) {
            throw ApiException.ofInvalidRequest(name + " is required");
        }
        return value;
    }

    /** Jackson accepts overlong forms and encoded surrogates, so bodies are checked before it parses them. */
    static void requireUtf8(byte[] bytes, String name) {
        if (JsonStrings.isAscii(bytes) || UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8()) {
            return;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        CharBuffer output = CharBuffer.allocate(4096);
        var decoder = UTF_8.newDecoder();
        while (decoder.decode(input, output, true).isOverflow()) {
            output.clear();
        }
        throw ApiException.ofInvalidRequest(name + " has malformed UTF-8 at byte " + input.position());
    }

    public JsonToken getToken() {
        return parser.currentToken();
    }

    public void readObject(String name, FieldReader reader) throws IOException {
        requireType(getToken() == JsonToken.START_OBJECT, name, "an object");
        Set<String> fieldNames = new HashSet<>();
        for (String fieldName = parser.nextFieldName(); fieldName != null; fieldName = parser.nextFieldName()) {
            countValue(fieldName.length());
            if (parser.hasLoneSurrogateInName()) {
                throw ApiException.ofInvalidRequest("the field name " + ApiException.quoteInput(fieldName) + " in "
                        + name + " has a lone surrogate");
            }
            if (!fieldNames.add(fieldName)) {
                throw ApiException.ofInvalidRequest(
                        "duplicate key " + ApiException.quoteInput(fieldName) + " in " + name);
            }
            parser.nextToken();
            reader.readField(this, fieldName);
        }
    }

    /** Enters a list, whose elements {@link #advanceToElement} then visits. */
    public void enterList(String name) {
        requireType(getToken() == JsonToken.START_ARRAY, name, "a list");
    }

    /** Returns false at the end of the list. */
    public boolean advanceToElement() throws IOException {
        return parser.nextToken() != JsonToken.END_ARRAY;
    }

    public int getDepth() {
        return parser.getParsingContext().getNestingDepth();
    }

    /** Skips the rest of the current element of the list at {@code depth}, after an error inside that element. */
    public void skipToDepth(int depth) throws IOException {
        while (getDepth() > depth) {
            parser.nextToken();
        }
    }

    /**
     * Skips the element at {@code startByte} of the list at {@code depth}, in which a number, a name or the nesting exceeded
     * a limit of the parser. Returns the error of that element, or throws {@code cause} if the element has no end.
     */
    public ApiException skipOversizedElement(StreamConstraintsException cause, int startByte, int depth)
            throws IOException {
        if (!parser.skipContainer(startByte, depth)) {
            throw cause;
        }
        return convertParserError(cause);
    }

    /** Returns the approximate heap of the names and values that have been read. */
    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the offset of the current token in the body. */
    public int getByteOffset() {
        return (int) parser.currentTokenLocation().getByteOffset();
    }

    public String readString(String name) throws IOException {
        return readString(name, MAX_STRING_BYTES);
    }

    public String readString(String name, int maxBytes) throws IOException {
        measureString(name, maxBytes);
        return decodeString(name);
    }

    public byte[] readUtf8(String name, int maxBytes) throws IOException {
        int length = measureString(name, maxBytes);
        return length < 0 ? decodeString(name).getBytes(UTF_8) : parser.readUtf8(length);
    }

    public String readIdentifier(String name) throws IOException {
        return Identifiers.requireValid(readString(name), name);
    }

    public List<String> readStrings(String name, int maxCount) throws IOException {
        return readStrings(name, maxCount, MAX_STRING_BYTES);
    }

    /** Reads a list of readers or principals. */
    public List<String> readPrincipals(String name, int maxCount) throws IOException {
        return readStrings(name, maxCount, MAX_PRINCIPAL_BYTES);
    }

    public List<String> readStrings(String name, int maxCount, int maxElementBytes) throws IOException {
        enterList(name);
        String elementName = "an element of " + name;
        List<String> values = new ArrayList<>();
        while (advanceToElement()) {
            if (values.size() == maxCount) {
                throw ApiException.ofExceededLimit(name, maxCount, "elements");
            }
            values.add(readString(elementName, maxElementBytes));
        }
        return values;
    }

    public long readInteger(String name, long min, long max) throws IOException {
        requireType(getToken() == JsonToken.VALUE_NUMBER_INT, name, "an integer");
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < min
                || parser.getLongValue() > max) {
            throw createRangeError(name, parser.getText(), min, max);
        }
        return parser.getLongValue();
    }

    public double readDouble(String name) throws IOException {
        requireType(getToken().isNumeric(), name, "a number");
        double value = parser.getDoubleValue();
        if (!Double.isFinite(value)) {
            throw ApiException.ofInvalidRequest(name + " is outside the range of a 64-bit float");
        }
        return value;
    }

    /** Returns a number as it was written. */
    public String readNumberLiteral(String name) throws IOException {
        String literal = parser.getText();
        countValue(literal.length());
        // A negative exponent can underflow to zero as a double and still overflow the scale of a BigDecimal.
        if (readDouble(name) == 0 && !hasSupportedScale(literal)) {
            throw ApiException.ofInvalidRequest(name + " is outside the range of a 64-bit float");
        }
        return literal;
    }

    public boolean readBoolean(String name) {
        requireType(getToken().isBoolean(), name, "true or false");
        return getToken() == JsonToken.VALUE_TRUE;
    }

    public ApiException createTypeError(String name, String expected) {
        String actual = switch (parser.currentToken()) {
            case null -> "empty";
            case VALUE_NULL -> "null";
            case VALUE_STRING -> "a string";
            case VALUE_NUMBER_INT -> "an integer";
            case VALUE_NUMBER_FLOAT -> "a number with a fraction or exponent";
            case VALUE_TRUE, VALUE_FALSE -> "a boolean";
            case START_ARRAY -> "a list";
            default -> "an object";
        };
        return ApiException.ofInvalidRequest(name + " must be " + expected + ", but is " + actual);
    }

    static ApiException createRangeError(String name, String value, long min, long max) {
        return ApiException.ofInvalidRequest(
                name + " must be an integer from " + min + " to " + max + ", but is " + ApiException.quoteInput(value));
    }

    /** Checks and charges a string before it is copied. Returns its length in UTF-8, or -1 if it is malformed. */
    private int measureString(String name, int maxBytes) {
        requireType(getToken() == JsonToken.VALUE_STRING, name, "a string");
        int length = parser.measureString();
        int minLength = length < 0 ? parser.measureToken() / JsonStrings.UNICODE_ESCAPE_BYTES : length;
        if (minLength > maxBytes) {
            throw ApiException.ofExceededLimit(name, maxBytes, "bytes");
        }
        // Jackson finds the cause of an error, for which it makes two copies in UTF-16.
        countValue(length < 0 ? 4L * parser.measureToken() : length);
        return length;
    }

    private String decodeString(String name) throws IOException {
        String value = parser.getText();
        requirePairedSurrogates(value, name);
        return value;
    }

    private void countValue(long contentBytes) {
        heapBytes += VALUE_OVERHEAD_BYTES + contentBytes;
        if (heapBytes - reservedBytes >= RESERVATION_STEP_BYTES) {
            reserveHeap();
        }
    }

    private void reserveHeap() {
        byteReserver.accept(heapBytes - reservedBytes);
        reservedBytes = heapBytes;
    }

    private void requireType(boolean matches, String name, String expected) {
        if (!matches) {
            throw createTypeError(name, expected);
        }
    }

    private static boolean hasSupportedScale(String literal) {
        try {
            return Math.abs((long) new BigDecimal(literal).scale()) <= 2000;
        } catch (NumberFormatException _) {
            return false;
        }
    }

    private static void requirePairedSurrogates(String value, String name) {
        for (int index = 0; index < value.length(); index++) {
            if (Character.isSurrogate(value.charAt(index))) {
                if (!Character.isSupplementaryCodePoint(value.codePointAt(index))) {
                    throw ApiException.ofInvalidRequest(name + " has a lone surrogate at UTF-16 index " + index);
                }
                index++;
            }
        }
    }
}
