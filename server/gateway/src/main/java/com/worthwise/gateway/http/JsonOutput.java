package com.worthwise.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.protobuf.ByteString;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes JSON responses directly from protocol messages, without decoding their UTF-8 text. */
public final class JsonOutput {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .build();
    private static final ThreadLocal<JsonBuffer> BUFFERS = ThreadLocal.withInitial(JsonBuffer::new);

    /** Writes the fields of one object. */
    @FunctionalInterface
    public interface FieldWriter {
        void writeFields(JsonGenerator json) throws IOException;
    }

    /** Writes the fields of the object for one element of a list. */
    @FunctionalInterface
    public interface ElementWriter<T> {
        void writeFields(JsonGenerator json, T element) throws IOException;
    }

    private JsonOutput() {}

    public static HttpResponse createResponse(int status, FieldWriter writer) {
        return HttpResponse.ofJson(status, encodeObject(null, writer));
    }

    /** Returns a 200 response with {@code version} as its ETag. */
    public static HttpResponse createVersionedResponse(long version, List<byte[]> bodySegments) {
        return new HttpResponse(
                200, Map.of("content-type", "application/json", "etag", "\"" + version + "\""), bodySegments);
    }

    public static byte[] encodeObject(FieldWriter writer) {
        return createResponse(200, writer).body();
    }

    /**
     * Returns the segments of the object, and charges a large one to {@code admission} as it grows, or throws the refusal.
     * {@code writer} must not call this method, because a thread has one buffer.
     */
    public static List<byte[]> encodeObject(@Nullable Admission admission, FieldWriter writer) {
        JsonBuffer output = BUFFERS.get();
        output.setAdmission(admission);
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            json.writeStartObject();
            writer.writeFields(json);
            json.writeEndObject();
            json.flush();
            return output.listSegments();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            output.clear();
        }
    }

    public static <T> void writeObjectsField(JsonGenerator json, String name, List<T> elements, ElementWriter<T> writer)
            throws IOException {
        json.writeArrayFieldStart(name);
        for (T element : elements) {
            json.writeStartObject();
            writer.writeFields(json, element);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    public static void writeTextField(JsonGenerator json, String name, ByteString utf8) throws IOException {
        startField(json, name).appendString(utf8);
    }

    /** Returns the buffer to which the caller must append the field's value, and may append further fields, before it uses {@code json} again. */
    public static JsonBuffer startField(JsonGenerator json, String name) throws IOException {
        json.writeFieldName(name);
        // The generator writes the separator, and then the value bypasses it.
        json.writeRawValue("");
        json.flush();
        return (JsonBuffer) json.getOutputTarget();
    }

    public static void writeStringsField(JsonGenerator json, String name, List<String> values) throws IOException {
        json.writeArrayFieldStart(name);
        for (String value : values) {
            json.writeString(value);
        }
        json.writeEndArray();
    }

    /** Writes {@code value}, or null unless it is {@code present}. */
    public static void writeOptionalField(JsonGenerator json, String name, boolean present, long value)
            throws IOException {
        if (present) {
            json.writeNumberField(name, value);
        } else {
            json.writeNullField(name);
        }
    }
}
