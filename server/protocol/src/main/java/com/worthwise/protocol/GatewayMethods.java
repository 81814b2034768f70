package com.worthwise.protocol;

import com.worthwise.protocol.message.RunSearchRequest;
import com.worthwise.protocol.message.RunSearchResponse;
import com.worthwise.runtime.rpc.RpcMethod;

/** The remote procedures of a gateway. */
public final class GatewayMethods {
    /** The first cluster version with {@code RunSearchRequest.prefers_plain_body}. */
    public static final int PLAIN_BODY_CLUSTER_VERSION = 5;

    /** Fails with UNAVAILABLE only on a node without a running gateway. */
    public static final RpcMethod<RunSearchRequest, RunSearchResponse> RUN_SEARCH =
            new RpcMethod<>(650, "run_search", RunSearchRequest.parser(), RunSearchResponse.parser());

    private GatewayMethods() {}
}
