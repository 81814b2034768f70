package com.worthwise.runtime.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.message.RelayedRequest;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcHandler;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.TimelineFilter;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages for a peer through a third node while {@link LinkMonitor} finds that only this route works. A message takes one route
 * and at most one relay, so a call still reaches its handler at most once, and a relay's failure keeps its meaning. Thread-safe.
 */
public final class RelayingTransport implements Transport {
    private static final int MAX_RELAYED_BYTES = MAX_MESSAGE_BYTES - 1024;

    private final String ownAddress;
    private final Transport direct;
    private final TimelineFilter timelineFilter = new TimelineFilter();
    private final Map<Integer, RpcMethod<?, ?>> methodsById = new ConcurrentHashMap<>();
    private volatile @Nullable LinkMonitor monitor;

    public RelayingTransport(String ownAddress, Transport direct) {
        this.ownAddress = ownAddress;
        this.direct = direct;
    }

    /** Starts to serve as a relay, and to use those that {@code relaySource} returns. Until then, every message is direct. */
    public void startRelaying(NodeEnvironment environment, Supplier<List<String>> relaySource) {
        LinkMethods.PROBES.forEach(method -> registerHandler(method, CompletableFuture::completedFuture));
        LinkMethods.RELAYS.forEach(method -> direct.registerHandler(method, request -> relayRequest(method, request)));
        LinkMonitor started = new LinkMonitor(environment, this, relaySource);
        started.start();
        monitor = started;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        PeerLink link = findLink(address, method);
        if (link == null) {
            return direct.call(address, method, request, timeout);
        }
        String relayAddress = selectRelay(link, request);
        CompletableFuture<R> response = callThrough(relayAddress, address, method, request, timeout);
        link.recordCall(RpcMethod.getBlock(method.id()), response);
        return response;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callOnNewConnection(
            String address, RpcMethod<Q, R> method, Q request, Duration connectTimeout, Duration timeout) {
        return direct.callOnNewConnection(address, method, request, connectTimeout, timeout);
    }

    @Override
    public <Q extends MessageLite> void send(String address, RpcMethod<Q, ?> method, Q message) {
        PeerLink link = findLink(address, method);
        String relayAddress = "";
        if (link != null) {
            // Missing keepalives cause other messages, so they need no probe of their own.
            if (RpcMethod.getBlock(method.id()) != 0) {
                link.recordUse(RpcMethod.getBlock(method.id()));
            }
            relayAddress = selectRelay(link, message);
        }
        if (relayAddress.isEmpty()) {
            direct.send(address, method, message);
        } else {
            direct.send(relayAddress, getRelayMethod(method), wrapRequest(address, method, message, 0));
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        direct.registerHandler(method, handler);
        methodsById.put(method.id(), method);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        direct.addDisconnectListener(address -> {
            LinkMonitor current = monitor;
            if (current == null || !current.isRelayed(address)) {
                listener.accept(address);
            }
        });
    }

    @Override
    public boolean hasExited(String address, RpcMethod<?, ?> method) {
        return direct.hasExited(address, method);
    }

    @Override
    public void setTimelineId(long timelineId) {
        timelineFilter.setTimelineId(timelineId);
        direct.setTimelineId(timelineId);
    }

    @Override
    public void batchCalls(Runnable calls) {
        direct.batchCalls(calls);
    }

    /** An empty {@code relayAddress} selects the direct route. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callThrough(
            String relayAddress, String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (relayAddress.isEmpty()) {
            return direct.call(address, method, request, timeout);
        }
        RelayedRequest relayed = wrapRequest(address, method, request, Math.max(1, timeout.toNanos()));
        CompletableFuture<R> result = new CompletableFuture<>();
        direct.call(relayAddress, getRelayMethod(method), relayed, timeout)
                .thenApply(response -> parseMessage(method.responseParser(), response.getValue()))
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        result.complete(response);
                    } else {
                        result.completeExceptionally(RpcException.fromFailure(failure));
                    }
                });
        return result;
    }

    /** A relay can be on another timeline, so the methods that cross timelines stay direct. */
    private @Nullable PeerLink findLink(String address, RpcMethod<?, ?> method) {
        LinkMonitor current = monitor;
        return current == null
                        || address.equals(ownAddress)
                        || RpcMethod.getBlock(method.id()) == LinkMethods.EXIT_WATCH_BLOCK
                        || RpcMethod.crossesTimelines(method.id())
                ? null
                : current.getLink(address);
    }

    private static String selectRelay(PeerLink link, MessageLite message) {
        String relayAddress = link.relayAddress;
        return relayAddress.isEmpty() || message.getSerializedSize() > MAX_RELAYED_BYTES ? "" : relayAddress;
    }

    private RelayedRequest wrapRequest(String address, RpcMethod<?, ?> method, MessageLite request, long timeoutNanos) {
        return RelayedRequest.newBuilder()
                .setTargetAddress(address)
                .setMethodId(method.id())
                .setPayload(request.toByteString())
                .setTimeoutNanos(timeoutNanos)
                .setTimelineId(timelineFilter.getTimelineId())
                .build();
    }

    private CompletableFuture<BytesValue> relayRequest(
            RpcMethod<RelayedRequest, BytesValue> relayMethod, RelayedRequest request) {
        if (!request.getTargetAddress().equals(ownAddress)) {
            return forwardRequest(request, relayMethod, request);
        }
        timelineFilter.checkCaller(request.getTimelineId(), request.getMethodId());
        RpcMethod<?, ?> method = methodsById.get(request.getMethodId());
        if (method == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the node does not serve method " + request.getMethodId());
        }
        return deliverRequest(method, request);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<BytesValue> deliverRequest(
            RpcMethod<Q, R> method, RelayedRequest request) {
        return forwardRequest(request, method, parseMessage(method.requestParser(), request.getPayload()))
                .thenApply(response -> BytesValue.of(response.toByteString()));
    }

    /** The result of a one-way message is an empty response, which nobody receives. */
    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> forwardRequest(
            RelayedRequest relayed, RpcMethod<Q, R> method, Q request) {
        if (relayed.getTimeoutNanos() > 0) {
            return direct.call(
                    relayed.getTargetAddress(), method, request, Duration.ofNanos(relayed.getTimeoutNanos()));
        }
        direct.send(relayed.getTargetAddress(), method, request);
        return CompletableFuture.completedFuture(parseMessage(method.responseParser(), ByteString.EMPTY));
    }

    private static RpcMethod<RelayedRequest, BytesValue> getRelayMethod(RpcMethod<?, ?> method) {
        return LinkMethods.RELAYS.get(RpcMethod.getBlock(method.id()));
    }

    private static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new RpcException(RpcStatus.INTERNAL, "cannot parse a relayed message: " + e.getMessage());
        }
    }
}
