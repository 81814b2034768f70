package com.worthwise.simulator;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.HandlerRegistry;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcHandler;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.TimelineFilter;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.simulator.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The RPC and HTTP endpoints of one simulated process. */
final class SimulatedTransport implements Transport {
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedNode node;
    private final HandlerRegistry handlers = new HandlerRegistry();
    private final TimelineFilter timelineFilter = new TimelineFilter();
    private final List<Consumer<String>> disconnectListeners = new ArrayList<>();
    private final Set<SimulatedTransport> connectedClients = new LinkedHashSet<>();
    private final Map<Long, Runnable> resetsByOpenCallId = new LinkedHashMap<>();
    private final Set<String> closedAddresses = new HashSet<>();
    private final Set<String> exitedAddresses = new HashSet<>();
    private long nextCallId;
    private HttpHandler httpHandler = _ -> CompletableFuture.completedFuture(HttpResponse.ofText(404, "no handler"));

    SimulatedTransport(Simulation simulation, SimulatedNode node) {
        this.simulation = simulation;
        this.network = simulation.getNetwork();
        this.node = node;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> result = startCall(address, timeout);
        long timelineId = timelineFilter.getTimelineId();
        sendMessage(
                address,
                method,
                false,
                request,
                false,
                payload -> connect(address, result, server -> {
                    server.dispatchRequest(timelineId, method, reparseMessage(method.requestParser(), payload))
                            .whenComplete((response, failure) -> {
                                if (failure != null) {
                                    server.sendFailure(this, result, failure);
                                } else {
                                    server.sendMessage(
                                            node.getAddress(),
                                            method,
                                            true,
                                            response,
                                            false,
                                            received -> node.runTask(() -> result.complete(
                                                    reparseMessage(method.responseParser(), received))));
                                }
                            });
                }));
        return result;
    }

    @Override
    public <Q extends MessageLite> void send(String address, RpcMethod<Q, ?> method, Q message) {
        long timelineId = timelineFilter.getTimelineId();
        sendMessage(address, method, false, message, true, payload -> {
            CompletableFuture<Boolean> noResponse = CompletableFuture.completedFuture(true);
            connect(
                    address,
                    noResponse,
                    server -> server.dispatchRequest(
                            timelineId, method, reparseMessage(method.requestParser(), payload)));
        });
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        // Production only logs a handler's unexpected exception. Here it fails the run, because it is a bug.
        handlers.registerHandler(
                method,
                request -> CompletableFuture.completedFuture(request)
                        .thenCompose(handler::handleRequest)
                        .whenComplete((_, failure) -> {
                            if (failure != null && node.isRunning() && HandlerRegistry.isUnexpectedFailure(failure)) {
                                simulation.reportHalt(
                                        node.getAddress(),
                                        new IllegalStateException("handler of " + method.name() + " failed", failure));
                            }
                        }));
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        disconnectListeners.add(listener);
    }

    @Override
    public boolean hasExited(String address, RpcMethod<?, ?> method) {
        return exitedAddresses.contains(address);
    }

    @Override
    public void setTimelineId(long timelineId) {
        timelineFilter.setTimelineId(timelineId);
    }

    void setHttpHandler(HttpHandler handler) {
        httpHandler = handler;
    }

    HttpClient createHttpClient(String address) {
        return new HttpClient() {
            @Override
            public CompletableFuture<HttpResponse> sendRequest(HttpRequest request, Duration timeout) {
                CompletableFuture<HttpResponse> result = startCall(address, timeout);
                sendPacket(
                        address,
                        () -> connect(
                                address, result, server -> server.serveHttp(SimulatedTransport.this, request, result)));
                return result;
            }

            @Override
            public void close() {}
        };
    }

    /** Resets the connections of a process that has ended. */
    void closeConnections() {
        resetsByOpenCallId.values().forEach(Runnable::run);
        connectedClients.forEach(client ->
                resetConnection(node.getAddress(), client, new CompletableFuture<>(), RpcStatus.CONNECTION_LOST));
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> dispatchRequest(
            long callerTimelineId, RpcMethod<Q, R> method, Q request) {
        try {
            timelineFilter.checkCaller(callerTimelineId, method.id());
        } catch (RpcException e) {
            return CompletableFuture.failedFuture(e);
        }
        return handlers.dispatchRequest(method, request);
    }

    private void serveHttp(SimulatedTransport client, HttpRequest request, CompletableFuture<HttpResponse> result) {
        httpHandler.handleRequest(request).whenComplete((response, failure) -> {
            if (failure == null) {
                sendPacket(client.node.getAddress(), () -> client.node.runTask(() -> result.complete(response)));
            } else if (node.isRunning()) {
                simulation.reportHalt(node.getAddress(), new IllegalStateException("HTTP handler failed", failure));
            }
        });
    }

    private <R> CompletableFuture<R> startCall(String address, Duration timeout) {
        return Futures.failAfterTimeout(
                new CompletableFuture<>(),
                node.getTimer(),
                timeout,
                () -> new RpcException(RpcStatus.TIMEOUT, "no response from " + address + " within " + timeout));
    }

    /** At the arrival of a request: runs {@code action} as a task of the server, or refuses the connection. */
    private void connect(String address, CompletableFuture<?> call, Consumer<SimulatedTransport> action) {
        SimulatedNode serverNode = simulation.findRunningNode(address);
        if (serverNode == null) {
            resetConnection(address, this, call, RpcStatus.UNREACHABLE);
            return;
        }
        SimulatedTransport server = serverNode.getSimulatedTransport();
        server.connectedClients.add(this);
        closedAddresses.remove(address);
        exitedAddresses.remove(address);
        long callId = server.nextCallId++;
        server.resetsByOpenCallId.put(callId, () -> resetConnection(address, this, call, RpcStatus.CONNECTION_LOST));
        call.whenComplete((_, _) -> server.resetsByOpenCallId.remove(callId));
        serverNode.runTask(() -> action.accept(server));
    }

    private void resetConnection(
            String serverAddress, SimulatedTransport client, CompletableFuture<?> call, RpcStatus status) {
        network.sendPacket(
                serverAddress,
                client.node.getAddress(),
                () -> client.node.runTask(() -> {
                    if (status == RpcStatus.CONNECTION_LOST) {
                        client.closedAddresses.add(serverAddress);
                    } else if (client.closedAddresses.contains(serverAddress)) {
                        client.exitedAddresses.add(serverAddress);
                    }
                    call.completeExceptionally(new RpcException(status, "connection to " + serverAddress + " failed"));
                    client.disconnectListeners.forEach(listener -> listener.accept(serverAddress));
                }));
    }

    private void sendFailure(SimulatedTransport client, CompletableFuture<?> call, Throwable failure) {
        sendPacket(
                client.node.getAddress(),
                () -> client.node.runTask(() -> call.completeExceptionally(RpcException.fromFailure(failure))));
    }

    private void sendPacket(String receiver, Runnable delivery) {
        if (node.isRunning()) {
            network.sendPacket(node.getAddress(), receiver, delivery);
        }
    }

    private void sendMessage(
            String receiver,
            RpcMethod<?, ?> method,
            boolean response,
            MessageLite payload,
            boolean duplicable,
            Consumer<MessageLite> delivery) {
        if (payload.getSerializedSize() > MAX_MESSAGE_BYTES) {
            node.halt("message of " + method.name() + " has " + payload.getSerializedSize() + " bytes", null);
        }
        if (node.isRunning()) {
            network.sendMessage(
                    new Message(node.getAddress(), receiver, method, response, payload), duplicable, delivery);
        }
    }

    private static <M> M reparseMessage(Parser<M> parser, MessageLite message) {
        try {
            return parser.parseFrom(message.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("cannot parse " + message.getClass().getName(), e);
        }
    }
}
