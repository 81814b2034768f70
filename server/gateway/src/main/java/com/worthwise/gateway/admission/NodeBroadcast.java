package com.worthwise.gateway.admission;

import com.google.protobuf.MessageLite;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends a message to every registered node, this one included. Thread-safe. */
public final class NodeBroadcast {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final NodeEnvironment environment;
    private final DirectoryCache directory;

    /** {@code partial} is true if a node is missing from {@code responses}. */
    public record Result<R>(List<R> responses, boolean partial) {}

    public NodeBroadcast(NodeEnvironment environment, DirectoryCache directory) {
        this.environment = environment;
        this.directory = directory;
    }

    /** Returns the responses that arrive within 2 s. The future never fails. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Result<R>> callNodes(
            RpcMethod<Q, R> method, Q request) {
        return callNodes(method, request, TIMEOUT);
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<Result<R>> callNodes(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        return Futures.collectResults(directory.listNodeAddresses().stream()
                        .map(address -> environment
                                .getTransport()
                                .call(address, method, request, timeout)
                                .thenApply(Optional::of)
                                .exceptionally(_ -> Optional.empty()))
                        .toList())
                .thenApply(outcomes -> new Result<>(
                        outcomes.stream().flatMap(Optional::stream).toList(),
                        outcomes.stream().anyMatch(Optional::isEmpty)));
    }

    List<String> listOtherAddresses() {
        return directory.listNodeAddresses().stream()
                .filter(address -> !address.equals(environment.getAddress()))
                .toList();
    }

    int countNodes() {
        return directory.listNodeAddresses().size();
    }
}
