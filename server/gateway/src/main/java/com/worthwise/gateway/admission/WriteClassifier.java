package com.worthwise.gateway.admission;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.worthwise.runtime.http.HttpHandler;
import java.io.IOException;

/** Tells from its body whether a write revokes access, before it is admitted. It validates nothing, and keeps no value. */
public final class WriteClassifier {
    /** A network thread scans no larger body. */
    public static final int MAX_BODY_BYTES = HttpHandler.MAX_SMALL_BODY_BYTES;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private WriteClassifier() {}

    public static RequestKind classifyPatch(byte[] body) {
        // The limits of the other fields are far lower.
        if (body.length > MAX_BODY_BYTES) {
            return RequestKind.RESTRICTION;
        }
        try (JsonParser parser = FACTORY.createParser(body)) {
            parser.nextToken();
            return classifyOperation(parser, "patch") == RequestKind.RESTRICTION
                    ? RequestKind.RESTRICTION
                    : RequestKind.UPDATE;
        } catch (IOException _) {
            // The handler reports the error.
            return RequestKind.UPDATE;
        }
    }

    public static RequestKind classifyBatch(byte[] body) {
        if (body.length > MAX_BODY_BYTES) {
            return RequestKind.BATCH;
        }
        try (JsonParser parser = FACTORY.createParser(body)) {
            parser.nextToken();
            if (!"operations".equals(parser.nextFieldName()) || parser.nextToken() != JsonToken.START_ARRAY) {
                return RequestKind.BATCH;
            }
            RequestKind batchKind = RequestKind.DELETE;
            while (batchKind != RequestKind.BATCH && parser.nextToken() == JsonToken.START_OBJECT) {
                RequestKind kind = classifyOperation(parser, "");
                batchKind = kind == RequestKind.DELETE ? batchKind : kind;
            }
            return parser.currentToken() == JsonToken.END_ARRAY ? batchKind : RequestKind.BATCH;
        } catch (IOException _) {
            // The handler reports the error.
            return RequestKind.BATCH;
        }
    }

    /** Reads the current object to its end. Returns BATCH if it revokes no access. */
    private static RequestKind classifyOperation(JsonParser parser, String defaultOperation) throws IOException {
        String operation = defaultOperation;
        boolean hasReaders = false;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken value = parser.nextToken();
            operation = name.equals("op") ? parser.getText() : operation;
            hasReaders |= name.equals("readers") && value == JsonToken.START_ARRAY;
            parser.skipChildren();
        }
        return switch (operation) {
            case "delete" -> RequestKind.DELETE;
            case "patch", "restrict" -> hasReaders ? RequestKind.RESTRICTION : RequestKind.BATCH;
            default -> RequestKind.BATCH;
        };
    }
}
