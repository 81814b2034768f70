package com.worthwise.runtime.http;

/** The errors that the server returns without its handler. */
final class HttpRefusals {
    static final HttpResponse MALFORMED = HttpResponse.ofProblem(
            400,
            "invalid_request",
            "the HTTP request is malformed, or its request line or headers exceed 32 KiB",
            false);
    static final HttpResponse MALFORMED_ENCODING = HttpResponse.ofProblem(
            400, "invalid_request", "the request body is not valid in its Content-Encoding", false);
    static final HttpResponse TOO_SLOW = HttpResponse.ofProblem(
            408,
            "request_timeout",
            "the request body must arrive at " + TransferDeadline.MIN_BYTES_PER_SECOND + " bytes/s or more, and within "
                    + TransferDeadline.MAX_SECONDS + " s",
            true);
    static final HttpResponse TOO_LARGE =
            HttpResponse.ofProblem(413, "too_large", "the request body exceeds the limit of 32 MiB", false);
    static final HttpResponse UNSUPPORTED_ENCODING = HttpResponse.ofProblem(
            415, "unsupported_encoding", "Content-Encoding must be gzip, deflate or identity", false);
    static final HttpResponse OVERLOADED =
            HttpResponse.ofProblem(429, "overloaded", "too many request bodies are in memory", true);
    static final HttpResponse TOO_MANY_HEADS =
            HttpResponse.ofProblem(429, "overloaded", "too many large request heads are in memory", true);
    static final HttpResponse TOO_MANY_CONNECTIONS =
            HttpResponse.ofProblem(429, "overloaded", "too many connections are open", true);
    static final HttpResponse STOPPING = HttpResponse.ofProblem(503, "unavailable", "the node is stopping", true);
    static final HttpResponse FAILED =
            HttpResponse.ofProblem(504, "outcome_unknown", "the server failed while it handled the request", false);

    private HttpRefusals() {}
}
