package com.worthwise.client;

import com.worthwise.client.model.Problem;
import org.jspecify.annotations.Nullable;

/** A request that failed after all permitted retries. Network failures have status 503 or 504, like the API's own. */
public final class WorthwiseException extends RuntimeException {
    private final transient Problem problem;
    private final @Nullable String requestId;

    public WorthwiseException(Problem problem, @Nullable Throwable cause) {
        this(problem, cause, null);
    }

    WorthwiseException(Problem problem, @Nullable Throwable cause, @Nullable String requestId) {
        super(problem.detail() + " (" + problem.status() + " " + problem.code() + ")", cause);
        this.problem = problem;
        this.requestId = requestId;
    }

    /** Returns the {@code X-Request-Id} of the last attempt, or null if that got no response. */
    public @Nullable String getRequestId() {
        return requestId;
    }

    public Problem getProblem() {
        return problem;
    }

    public int getStatus() {
        return problem.status();
    }
}
