package com.worthwise.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The link between the caller and the target is cut, and both reach two relays. */
final class RelayingTransportTest {
    private static final RpcMethod<StringValue, StringValue> ECHO =
            new RpcMethod<>(201, "echo", StringValue.parser(), StringValue.parser());
    private static final List<String> RELAY_ADDRESSES = List.of("first:1", "second:1");
    private static final String TARGET = "target:1";

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedNode> relays =
            RELAY_ADDRESSES.stream().map(this::startNode).toList();
    private final SimulatedNode caller = startNode("caller:1");
    private final SimulatedNode target = startNode(TARGET);
    private final List<String> receivedValues = new ArrayList<>();

    RelayingTransportTest() {
        target.getTransport().registerHandler(ECHO, request -> {
            receivedValues.add(request.getValue());
            if (request.getValue().equals("refuse")) {
                throw new RpcException(RpcStatus.NOT_LEADER, "refused", ByteString.copyFromUtf8("leader:1"));
            }
            return CompletableFuture.completedFuture(request);
        });
        simulation.getNetwork().blockLink(caller.getAddress(), TARGET);
        assertThat(getFailure("lost").getStatus()).isEqualTo(RpcStatus.TIMEOUT);
        simulation.runFor(Duration.ofMillis(500));
    }

    @Test
    void deliversEachMessageOnceWithItsResponseOrFailure() {
        assertThat(simulation.waitForResult(callTarget("call")).getValue()).isEqualTo("call");
        caller.getTransport().send(TARGET, ECHO, StringValue.of("one-way"));
        RpcException refusal = getFailure("refuse");

        assertThat(refusal.getStatus()).isEqualTo(RpcStatus.NOT_LEADER);
        assertThat(refusal.getDetails().toStringUtf8()).isEqualTo("leader:1");
        assertThat(receivedValues).containsExactly("call", "one-way", "refuse");
    }

    @Test
    void relayWithoutATimelineDoesNotJoinTwoOthers() {
        caller.getTransport().setTimelineId(1);
        target.getTransport().setTimelineId(2);

        assertThat(getFailure("call")).hasMessageContaining("timeline");
        assertThat(receivedValues).isEmpty();
    }

    @Test
    void replacesAPausedRelayAndReturnsToTheDirectRoute() {
        for (SimulatedNode relay : relays) {
            relay.pause();
            simulation.runFor(Duration.ofSeconds(3));
            assertThat(simulation.waitForResult(callTarget("call")).getValue()).isEqualTo("call");
            relay.resume();
        }
        assertThat(countRelayedPeers()).isOne();

        simulation.getNetwork().healPartitions();
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(countRelayedPeers()).isZero();
    }

    /** The empty string also marks the direct route. */
    @Test
    void callToAnEmptyAddressOnlyFails() {
        SimulatedNode node = simulation.startNode("single:1", Settings.DEFAULTS);
        node.getTransport().startRelaying(node, List::of);
        CompletableFuture<StringValue> call =
                node.getTransport().call("", ECHO, StringValue.of("call"), Duration.ofSeconds(1));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(call).isCompletedExceptionally();
        assertThat(simulation.findRunningNode("single:1")).isSameAs(node);
    }

    private SimulatedNode startNode(String address) {
        SimulatedNode node = simulation.startNode(address, Settings.DEFAULTS);
        node.getTransport().startRelaying(node, () -> RELAY_ADDRESSES);
        return node;
    }

    private CompletableFuture<StringValue> callTarget(String value) {
        return caller.getTransport().call(TARGET, ECHO, StringValue.of(value), Duration.ofSeconds(1));
    }

    private RpcException getFailure(String value) {
        return simulation.waitForResult(callTarget(value).handle((_, failure) -> RpcException.fromFailure(failure)));
    }

    private double countRelayedPeers() {
        return caller.getMeterRegistry()
                .get("worthwise.rpc.relayed.peers")
                .gauge()
                .value();
    }
}
