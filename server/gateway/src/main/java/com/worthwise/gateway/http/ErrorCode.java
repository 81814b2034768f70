package com.worthwise.gateway.http;

import java.util.Locale;

/** The error codes of the API, with their HTTP status. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    QUOTA_EXCEEDED(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    STALE_SOURCE_VERSION(409),
    SOURCE_VERSION_CONFLICT(409),
    EMBEDDER_MISMATCH(409),
    WORKSPACE_DELETED(410),
    VERSION_MISMATCH(412),
    WORKSPACE_REOPENED(412),
    DOCUMENT_OVERWRITTEN(412),
    TOO_LARGE(413),
    BACKLOG_FULL(429),
    OVERLOADED(429),
    RATE_LIMITED(429),
    INTERNAL_ERROR(500),
    DOCUMENT_DAMAGED(500),
    UNAVAILABLE(503),
    VERSION_NOT_SEARCHABLE(503),
    OUTCOME_UNKNOWN(504);

    private final int status;
    private final String code = name().toLowerCase(Locale.ROOT);

    ErrorCode(int status) {
        this.status = status;
    }

    public int getStatus() {
        return status;
    }

    /** Returns the value of the {@code code} field. */
    public String getCode() {
        return code;
    }

    /** Returns true for the refusal of a limit or of an overload. */
    public boolean isCapacityRefusal() {
        return status == 429 || this == QUOTA_EXCEEDED;
    }

    /** Returns true if the request had no effect and the same request can succeed later. */
    boolean isRetryableRefusal() {
        return status == 429 || status == 503;
    }
}
