package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.JsonStrings;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request that was matched to a route, with its path and query parameters decoded. */
public final class ApiRequest {
    public static final String IF_MATCH = "If-Match";

    /** It is a header because a gateway of release 0.2.0 ignores an unknown one, so clients can send it to any release. */
    private static final AsciiString MAX_OVERWRITTEN_VERSION = AsciiString.cached("Worthwise-Max-Overwritten-Version");

    /** The path as the client sent it. A proxy that decodes {@code %2F} and resolves {@code ..} makes an ID address another one. */
    private static final AsciiString SENT_PATH = AsciiString.cached("Worthwise-Path");

    /** An {@link AsciiString} caches its hash, whereas a header lookup hashes a String each time. */
    private static final AsciiString IF_MATCH_NAME = AsciiString.cached(IF_MATCH);

    private static final List<AsciiString> CONDITIONAL_HEADERS = Stream.of(
                    IF_MATCH, "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", "If-Range")
            .map(AsciiString::cached)
            .toList();

    private final HttpRequest request;
    private final Map<String, String> parameters = new HashMap<>();
    private final RequestTiming timing = new RequestTiming();
    private @Nullable AuditFields auditFields;
    private @Nullable ByteString workspaceKey;
    private RequestTrace trace;
    private @Nullable Admission admission;

    /**
     * @param encodedPathParameters the percent-encoded IDs in the path, by name
     * @param acceptedInputs the query parameters and conditional headers that the route supports
     */
    public ApiRequest(HttpRequest request, Map<String, String> encodedPathParameters, List<String> acceptedInputs) {
        this.request = request;
        trace = RequestTrace.parseHeaders(request.headers());
        encodedPathParameters.forEach((name, encoded) ->
                parameters.put(name, Identifiers.requireValid(decodeComponent(encoded, name), name)));
        for (AsciiString header : CONDITIONAL_HEADERS) {
            if (request.headers().contains(header) && !acceptedInputs.contains(header.toString())) {
                throw ApiException.ofInvalidRequest("this request does not support the conditional header " + header);
            }
        }
        int queryStart = request.uri().indexOf('?');
        String sentPath = request.headers().get(SENT_PATH);
        if (sentPath != null) {
            requireSentPath(queryStart < 0 ? request.uri() : request.uri().substring(0, queryStart), sentPath);
        }
        if (queryStart >= 0) {
            parseQuery(request.uri().substring(queryStart + 1), acceptedInputs);
        }
    }

    /** Returns the request for a {@code body} whose path and headers another gateway has checked. */
    public static ApiRequest ofForwardedBody(String workspaceId, byte[] body, RequestTrace trace) {
        ApiRequest request =
                new ApiRequest(new HttpRequest("POST", "", EmptyHttpHeaders.INSTANCE, body), Map.of(), List.of());
        request.parameters.put("workspace_id", workspaceId);
        request.trace = trace;
        return request;
    }

    public void setAdmission(Admission admission) {
        this.admission = admission;
    }

    public Admission getAdmission() {
        return Objects.requireNonNull(admission, "admission");
    }

    /** Returns the ID in the response: the caller's, or one that the server has generated. */
    public String getRequestId() {
        return request.requestId().isEmpty() ? trace.requestId() : request.requestId();
    }

    public RequestTrace getTrace() {
        return trace;
    }

    public RequestTiming getTiming() {
        return timing;
    }

    /** The first call precedes the handler of an audited route. */
    public AuditFields getAuditFields() {
        if (auditFields == null) {
            auditFields = new AuditFields();
        }
        return auditFields;
    }

    public String getUri() {
        return request.uri();
    }

    public byte[] getBody() {
        return request.body();
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(parameters.get(name), name);
    }

    public @Nullable String findParameter(String name) {
        return parameters.get(name);
    }

    public @Nullable Long findIntegerParameter(String name, long min, long max) {
        String text = parameters.get(name);
        return text == null ? null : parseInteger(text, name, min, max);
    }

    public ByteString createWorkspaceKey() {
        if (workspaceKey == null) {
            workspaceKey = Keys.createWorkspaceKey(getPathParameter("workspace_id"));
        }
        return workspaceKey;
    }

    public ByteString createDocumentKey() {
        return Keys.createDocumentKey(createWorkspaceKey(), getPathParameter("document_id"));
    }

    /** Returns the version in the If-Match header, or null without one. */
    public @Nullable Long findIfMatchVersion() {
        if (!request.headers().contains(IF_MATCH_NAME)) {
            return null;
        }
        String value = String.join(", ", request.headers().getAll(IF_MATCH)).strip();
        if (!value.startsWith("\"") || value.indexOf('"', 1) != value.length() - 1) {
            throw ApiException.ofInvalidRequest(
                    "If-Match must be one version in double quotes, but is " + ApiException.quoteInput(value));
        }
        return parseInteger(
                value.substring(1, value.length() - 1), "the version in If-Match", 1, JsonInput.MAX_VERSION);
    }

    /** Returns the default {@code max_overwritten_version} of the request's writes that have {@code if_deleted_version}, or null. */
    public @Nullable Long findMaxOverwrittenVersion() {
        String value = request.headers().get(MAX_OVERWRITTEN_VERSION);
        return value == null ? null : parseInteger(value, MAX_OVERWRITTEN_VERSION.toString(), 0, JsonInput.MAX_VERSION);
    }

    /** Charges the values as {@code reader} consumes them. */
    public void parseBody(JsonInput.FieldReader reader) {
        JsonInput.parseBody(request.body(), getAdmission()::reserveBytes, reader);
    }

    /** Accepts no body, or an object without fields. */
    public void requireEmptyBody() {
        if (request.body().length > 0) {
            parseBody((_, name) -> {
                throw JsonInput.createUnknownFieldError(name);
            });
        }
    }

    private static void requireSentPath(String path, String sentPath) {
        if (!decodeSegments(path).equals(decodeSegments(sentPath))) {
            throw ApiException.ofInvalidRequest("a proxy has changed the path " + ApiException.quoteInput(sentPath)
                    + " to " + ApiException.quoteInput(path) + "; it must pass %2F on without decoding it");
        }
    }

    private static List<String> decodeSegments(String path) {
        return Stream.of(path.split("/", -1))
                .map(segment -> decodeComponent(segment, "the path"))
                .toList();
    }

    private void parseQuery(String query, List<String> acceptedInputs) {
        for (String pair : query.replace('+', ' ').split("&", -1)) {
            if (pair.isEmpty()) {
                continue;
            }
            String[] parts = pair.split("=", 2);
            String name = decodeComponent(parts[0], "the name of a query parameter");
            if (!acceptedInputs.contains(name) || name.equals(IF_MATCH)) {
                throw ApiException.ofInvalidRequest("unknown query parameter " + ApiException.quoteInput(name));
            }
            if (parameters.put(name, parts.length == 2 ? decodeComponent(parts[1], name) : "") != null) {
                throw ApiException.ofInvalidRequest("duplicate query parameter " + ApiException.quoteInput(name));
            }
        }
    }

    private static long parseInteger(String text, String name, long min, long max) {
        boolean digitsOnly =
                !text.isEmpty() && text.length() <= 18 && text.chars().allMatch(digit -> digit >= '0' && digit <= '9');
        long value = digitsOnly ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw JsonInput.createRangeError(name, text, min, max);
        }
        return value;
    }

    /** Unlike the library decoders, this one refuses malformed UTF-8 instead of substituting U+FFFD. */
    public static String decodeComponent(String encoded, String name) {
        // The server maps each byte of the request line to one char.
        byte[] bytes = encoded.getBytes(StandardCharsets.ISO_8859_1);
        if (encoded.indexOf('%') < 0 && JsonStrings.isAscii(bytes)) {
            return encoded;
        }
        int length = 0;
        for (int index = 0; index < bytes.length; index++) {
            byte value = bytes[index];
            if (value == '%') {
                if (index + 2 >= bytes.length
                        || !HexFormat.isHexDigit(bytes[index + 1])
                        || !HexFormat.isHexDigit(bytes[index + 2])) {
                    throw ApiException.ofInvalidRequest(name + " has malformed percent-encoding at index " + index);
                }
                value = (byte)
                        (HexFormat.fromHexDigit(bytes[index + 1]) << 4 | HexFormat.fromHexDigit(bytes[index + 2]));
                index += 2;
            }
            bytes[length++] = value;
        }
        byte[] decoded = Arrays.copyOf(bytes, length);
        JsonInput.requireUtf8(decoded, name);
        return new String(decoded, UTF_8);
    }
}
