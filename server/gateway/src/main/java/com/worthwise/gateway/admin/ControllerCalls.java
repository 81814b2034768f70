package com.worthwise.gateway.admin;

import com.google.protobuf.MessageLite;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Calls the controller's leader for the administration API. Thread-safe. */
final class ControllerCalls {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private final ReplicaGroupClient controller;
    private final RandomGenerator random;

    ControllerCalls(NodeContext context) {
        controller = context.controllerLink().getController();
        random = context.environment().createRandom();
    }

    synchronized String generateId() {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    /** Reads from the controller. A rejection becomes {@code rejectionCode}. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readState(
            RpcMethod<Q, R> method, Q request, ErrorCode rejectionCode) {
        return controller.callLeader(method, request, ATTEMPT_TIMEOUT, TIMEOUT).exceptionally(failure -> {
            RpcException exception = RpcException.fromFailure(failure);
            throw exception.getStatus() == RpcStatus.REJECTED
                    ? new ApiException(rejectionCode, String.valueOf(exception.getMessage()))
                    : exception;
        });
    }

    /** Makes an idempotent change. Any attempt can have taken effect, so a failure to get an answer is a 504. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> changeState(RpcMethod<Q, R> method, Q request) {
        return readState(method, request, ErrorCode.INVALID_REQUEST).exceptionally(failure -> {
            throw Futures.unwrapFailure(failure) instanceof ApiException rejection
                    ? rejection
                    : ApiException.ofUnknownOutcome(
                            "the controller did not answer: "
                                    + RpcException.fromFailure(failure).getMessage(),
                            false);
        });
    }
}
