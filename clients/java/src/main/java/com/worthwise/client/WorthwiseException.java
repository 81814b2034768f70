package com.worthwise.client;

import com.worthwise.client.model.Problem;
import org.jspecify.annotations.Nullable;

/** A request that failed after all permitted retries. Network failures have status 503 or 504, like the API's own. */
public final class WorthwiseException extends RuntimeException {
    private final transient Problem problem;

    public WorthwiseException(Problem problem, @Nullable Throwable cause) {
        super(problem.detail() + " (" + problem.status() + " " + problem.code() + ")", cause);
        this.problem = problem;
    }

    public Problem getProblem() {
        return problem;
    }

    public int getStatus() {
        return problem.status();
    }
}
