package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error response. It has no stack trace, because refusals are frequent under overload. */
public final class ApiException extends RuntimeException {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApiException.class);
    private static final int MAX_QUOTED_CHARS = 100;

    private final ErrorCode code;
    private final boolean retryable;
    private final RefusalSource refusalSource;
    private final transient JsonOutput.FieldWriter extraFields;

    public ApiException(ErrorCode code, String detail) {
        this(code, detail, code.isRetryableRefusal(), _ -> {});
    }

    private ApiException(ErrorCode code, String detail, boolean retryable, JsonOutput.FieldWriter extraFields) {
        this(
                code,
                detail,
                retryable,
                extraFields,
                switch (code) {
                    case RATE_LIMITED -> RefusalSource.RATE_LIMIT;
                    case BACKLOG_FULL -> RefusalSource.BACKLOG;
                    default -> RefusalSource.BACKEND;
                });
    }

    private ApiException(
            ErrorCode code,
            String detail,
            boolean retryable,
            JsonOutput.FieldWriter extraFields,
            RefusalSource refusalSource) {
        super(detail, null, false, false);
        this.refusalSource = refusalSource;
        this.code = code;
        this.retryable = retryable;
        this.extraFields = extraFields;
    }

    public static ApiException ofOverload(RefusalSource source, String detail) {
        return new ApiException(ErrorCode.OVERLOADED, detail, true, _ -> {}, source);
    }

    public static ApiException ofInvalidRequest(String detail) {
        return new ApiException(ErrorCode.INVALID_REQUEST, detail);
    }

    public static ApiException ofExceededLimit(String name, long limit, String unit) {
        return new ApiException(ErrorCode.TOO_LARGE, name + " exceeds the limit of " + limit + " " + unit);
    }

    /** {@code deletedTimeMillis} is 0 if it is unknown. */
    public static ApiException ofDeletedWorkspace(long deletedVersion, long deletedTimeMillis) {
        return new ApiException(
                ErrorCode.WORKSPACE_DELETED,
                "the workspace was deleted at version " + deletedVersion
                        + "; to reopen it, PUT the workspace with that version in If-Match",
                false,
                createDeletionWriter(deletedVersion, deletedTimeMillis));
    }

    public static ApiException ofReopenedWorkspace(long expectedVersion, long deletedVersion, long deletedTimeMillis) {
        return new ApiException(
                ErrorCode.WORKSPACE_REOPENED,
                "if_deleted_version is " + expectedVersion + ", but the workspace's deleted_version is "
                        + deletedVersion,
                false,
                createDeletionWriter(deletedVersion, deletedTimeMillis));
    }

    private static JsonOutput.FieldWriter createDeletionWriter(long deletedVersion, long deletedTimeMillis) {
        return json -> {
            json.writeNumberField("deleted_version", deletedVersion);
            if (deletedTimeMillis != 0) {
                json.writeNumberField("deleted_time_ms", deletedTimeMillis);
            }
        };
    }

    /** {@code storedState} writes the values against which the condition was checked. */
    public static ApiException ofFailedCondition(ErrorCode code, String detail, JsonOutput.FieldWriter storedState) {
        return new ApiException(code, detail, false, storedState);
    }

    /** Returns a 503 with the further fields that {@code cause} writes. */
    public static ApiException ofOutage(String detail, JsonOutput.FieldWriter cause) {
        return new ApiException(ErrorCode.UNAVAILABLE, detail, ErrorCode.UNAVAILABLE.isRetryableRefusal(), cause);
    }

    /** Returns a 404 that clients can tell from that of an absent document. */
    public static ApiException ofUnknownEndpoint(String detail) {
        return new ApiException(
                ErrorCode.NOT_FOUND, detail, false, json -> json.writeBooleanField("unknown_endpoint", true));
    }

    public static ApiException ofUnknownOutcome(String cause, boolean retryable) {
        return new ApiException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the request may have taken effect, or may later: " + cause,
                retryable,
                _ -> {});
    }

    /** Returns the error for a request that failed without effect. An unexpected exception is logged. */
    public static ApiException fromFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (cause instanceof ApiException exception) {
            return exception;
        }
        if (cause instanceof RpcException exception) {
            return exception.getStatus() == RpcStatus.OVERLOADED
                    ? new ApiException(ErrorCode.OVERLOADED, "the cluster is overloaded: " + exception.getMessage())
                    : new ApiException(ErrorCode.UNAVAILABLE, "the cluster did not answer: " + exception.getMessage());
        }
        LOGGER.error("request failed unexpectedly", cause);
        return new ApiException(
                ErrorCode.INTERNAL_ERROR, "unexpected " + cause.getClass().getName() + "; see the gateway's log");
    }

    /** Returns the code that {@link #fromFailure} would give, if that is the refusal of a limit or of an overload. */
    public static @Nullable ErrorCode findRefusalCode(Throwable failure) {
        return switch (Futures.unwrapFailure(failure)) {
            case ApiException exception -> exception.code.isCapacityRefusal() ? exception.code : null;
            case RpcException exception -> exception.getStatus() == RpcStatus.OVERLOADED ? ErrorCode.OVERLOADED : null;
            default -> null;
        };
    }

    /** Returns client input in quotes for an error message, shortened and without lone surrogates. */
    public static String quoteInput(String input) {
        String shortened = input.length() > MAX_QUOTED_CHARS ? input.substring(0, MAX_QUOTED_CHARS) + "..." : input;
        return '"' + new String(shortened.getBytes(UTF_8), UTF_8) + '"';
    }

    public ErrorCode getCode() {
        return code;
    }

    /** The result has a meaning only for status 429. */
    public RefusalSource getRefusalSource() {
        return refusalSource;
    }

    /** Writes the fields of the problem into the current object. */
    public void writeFields(JsonGenerator json) throws IOException {
        json.writeNumberField("status", code.getStatus());
        json.writeStringField("code", code.getCode());
        JsonOutput.writeTextField(json, "detail", ByteString.copyFromUtf8(String.valueOf(getMessage())));
        json.writeBooleanField("retryable", retryable);
        extraFields.writeFields(json);
    }

    /** Returns the header that says when to retry a refusal, or no header. */
    public Map<String, String> getRetryHeaders() {
        return code.isRetryableRefusal() ? Map.of("retry-after", "1") : Map.of();
    }

    public HttpResponse toResponse() {
        Map<String, String> headers = new TreeMap<>(getRetryHeaders());
        headers.put("content-type", "application/problem+json");
        if (code == ErrorCode.UNAUTHORIZED) {
            headers.put("www-authenticate", "Bearer");
        }
        return new HttpResponse(code.getStatus(), headers, JsonOutput.encodeObject(this::writeFields));
    }
}
