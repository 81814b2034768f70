package com.worthwise.gateway.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.protocol.message.ReaderLimit;
import com.worthwise.protocol.message.StringList;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The entry of {@code field_sources} for the restrictions that a row remembers, such as {@code 7:{"restrictions":[[5,["a","b"]],[7,["a"]]]}}.
 * It is a string, because clients copy only those, and starts with the highest source version, like the other entries.
 */
final class ReaderLimitsJson {
    static final String FIELD_NAME = "restrictions";

    private static final JsonFactory FACTORY = new JsonFactory();
    private static final String DESCRIPTION = FIELD_NAME + " in field_sources";

    /** As in a row. */
    private static final int MAX_LIMIT_COUNT = 4;

    private ReaderLimitsJson() {}

    /** {@code limits} must not be empty, and must be sorted by source version. */
    static String formatLimits(List<ReaderLimit> limits) throws IOException {
        StringWriter output = new StringWriter();
        output.append(Long.toString(limits.getLast().getSourceVersion())).append(':');
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            json.writeStartObject();
            json.writeArrayFieldStart(FIELD_NAME);
            for (ReaderLimit limit : limits) {
                json.writeStartArray();
                json.writeNumber(limit.getSourceVersion());
                json.writeArray(
                        limit.getReaders().getValuesList().toArray(String[]::new),
                        0,
                        limit.getReaders().getValuesCount());
                json.writeEndArray();
            }
            json.writeEndArray();
            json.writeEndObject();
        }
        return output.toString();
    }

    static List<ReaderLimit> readLimits(JsonInput input) throws IOException {
        String value = input.readString(DESCRIPTION, Integer.MAX_VALUE);
        int separatorIndex = value.indexOf(':');
        List<ReaderLimit> limits = new ArrayList<>();
        // The string is charged to the request, and the counts of its values are bounded.
        JsonInput.parseBody(value.substring(separatorIndex + 1).getBytes(UTF_8), _ -> {}, (nested, name) -> {
            requireExportedValue(name.equals(FIELD_NAME), value);
            nested.enterList(DESCRIPTION);
            while (nested.advanceToElement()) {
                nested.enterList(DESCRIPTION);
                requireExportedValue(limits.size() < MAX_LIMIT_COUNT && nested.advanceToElement(), value);
                long minVersion = limits.isEmpty() ? 0 : limits.getLast().getSourceVersion();
                long sourceVersion = nested.readInteger(DESCRIPTION, minVersion, JsonInput.MAX_VERSION);
                requireExportedValue(nested.advanceToElement(), value);
                List<String> readers = nested.readPrincipals(DESCRIPTION, OperationFields.MAX_READER_COUNT);
                requireExportedValue(!nested.advanceToElement(), value);
                limits.add(ReaderLimit.newBuilder()
                        .setSourceVersion(sourceVersion)
                        .setReaders(StringList.newBuilder().addAllValues(readers))
                        .build());
            }
        });
        requireExportedValue(
                !limits.isEmpty() && value.startsWith(limits.getLast().getSourceVersion() + ":"), value);
        return limits;
    }

    private static void requireExportedValue(boolean isValid, String value) {
        if (!isValid) {
            throw ApiException.ofInvalidRequest(
                    DESCRIPTION + " must be a value from an export, but is " + ApiException.quoteInput(value));
        }
    }
}
