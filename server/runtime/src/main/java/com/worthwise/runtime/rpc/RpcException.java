package com.worthwise.runtime.rpc;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.Futures;

/** The failure of a call. It has no stack trace, because refusals are frequent under overload. */
public final class RpcException extends RuntimeException {
    private final RpcStatus status;
    private final ByteString details;

    public RpcException(RpcStatus status, String message) {
        this(status, message, ByteString.EMPTY);
    }

    public RpcException(RpcStatus status, String message, ByteString details) {
        super(message, null, false, false);
        this.status = status;
        this.details = details;
    }

    /** Returns the exception inside {@code failure}, or one with {@link RpcStatus#INTERNAL} that describes it. */
    public static RpcException fromFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof RpcException exception
                ? exception
                : new RpcException(RpcStatus.INTERNAL, cause.toString());
    }

    public RpcStatus getStatus() {
        return status;
    }

    /** Returns the payload that {@link RpcStatus} defines for the status. */
    public ByteString getDetails() {
        return details;
    }
}
