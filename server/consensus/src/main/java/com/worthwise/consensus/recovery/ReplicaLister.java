package com.worthwise.consensus.recovery;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.ReplicaSummaries;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks nodes for their replicas in the rounds of one recovery. Only one round waits for a node that is paused or cut off. The later ones
 * still call it, and wait for it again once it has answered any call. Thread-safe.
 */
final class ReplicaLister {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
    /** A faster failure is a refusal, which costs a round nothing. */
    private static final long MIN_SILENCE_MILLIS = 1500;

    private final HostContext host;
    private final Set<String> silentAddresses = ConcurrentHashMap.newKeySet();

    ReplicaLister(HostContext host) {
        this.host = host;
    }

    CompletableFuture<ReplicaSummaries> listReplicas(String address) {
        long startMillis = host.getNowMillis();
        boolean silent = silentAddresses.contains(address);
        CompletableFuture<ReplicaSummaries> call = host.environment
                .getTransport()
                .call(address, ConsensusMethods.LIST_REPLICAS, Empty.getDefaultInstance(), CALL_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE) {
                        silentAddresses.remove(address);
                    } else if (!silent && host.getNowMillis() - startMillis >= MIN_SILENCE_MILLIS) {
                        silentAddresses.add(address);
                    }
                });
        return silent
                ? CompletableFuture.failedFuture(new RpcException(RpcStatus.TIMEOUT, "node " + address + " is silent"))
                : call;
    }
}
