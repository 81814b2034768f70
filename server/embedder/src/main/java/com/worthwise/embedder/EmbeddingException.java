package com.worthwise.embedder;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A failed embedding call. The message never contains an input text or a key. */
public final class EmbeddingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What the caller should do about a failure. */
    public enum Kind {
        /** Overload, a timeout, a connection failure or an incomplete response: repeat the call after a delay. */
        RETRYABLE,
        /**
         * An input may be the cause (status 400, 413, 422, 424 or 500, or a vector that is zero or not finite): bisect
         * the batch, with backoff. A server that is broken for every input fails in the same way, so an input is at
         * fault only if other inputs succeed.
         */
        INPUT,
        /** The server says that an input exceeds the model's length limit: bisect the batch, and divide that input. */
        INPUT_TOO_LONG,
        /** The request exceeds a size limit or the whole token rate limit, so only a smaller one can succeed. */
        REQUEST_TOO_LARGE,
        /** A wrong URL, key, model or dimension count, or an exhausted quota: alert, keep the work and retry slowly. */
        CONFIGURATION,
        /** The server's model, or a prefix, is not that of the stored vectors: keep the work and blame no input. */
        MODEL_MISMATCH;

        /** Returns true if the same call may keep failing while calls with other inputs succeed. */
        public boolean dependsOnInput() {
            return this != RETRYABLE && this != CONFIGURATION && this != MODEL_MISMATCH;
        }
    }

    private final Kind kind;
    private final @Nullable Duration retryDelay;

    /** The HTTP status if it matters beyond the kind, and otherwise 0. */
    private final int status;

    public EmbeddingException(Kind kind, String message) {
        this(kind, message, null);
    }

    public EmbeddingException(Kind kind, String message, @Nullable Duration retryDelay) {
        this(kind, message, retryDelay, 0);
    }

    public EmbeddingException(Kind kind, String message, @Nullable Duration retryDelay, int status) {
        super(message, null, false, false);
        this.status = status;
        this.kind = kind;
        this.retryDelay = retryDelay;
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns true if the server asked for fewer calls. It may accept short inputs meanwhile, so that blames no input. */
    public boolean isThrottling() {
        return isRateLimited() || retryDelay != null;
    }

    public boolean isRateLimited() {
        return status == 429;
    }

    /** Returns true if no input can be the cause, so that all calls should pause. */
    public boolean isIndependentOfInput() {
        return isRateLimited() || kind == Kind.MODEL_MISMATCH;
    }

    /** Returns true if an overloaded or restarting server can fail in this way. Statuses 424 and 500 can also concern one input. */
    public boolean mayBeOverload() {
        return kind == Kind.RETRYABLE || status == 424 || status == 500;
    }

    /** Returns true if the response says that the input or the request is too long. */
    public boolean namesLength() {
        return kind == Kind.INPUT_TOO_LONG || kind == Kind.REQUEST_TOO_LARGE;
    }

    /** Returns the delay that the server requested, or null if it requested none. */
    public @Nullable Duration getRetryDelay() {
        return retryDelay;
    }
}
