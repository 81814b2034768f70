package com.worthwise.simulator;

import com.google.protobuf.MessageLite;
import com.worthwise.runtime.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The links between machines. Without faults, a link delivers in order within half a millisecond. */
public final class SimulatedNetwork {
    private static final long MIN_LATENCY_NANOS = 50_000;
    private static final long MAX_LATENCY_NANOS = 500_000;
    private static final Interceptor PASS_THROUGH = (message, deliver) -> deliver.accept(message.payload());

    private final Simulation simulation;
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<String> isolatedAddresses = new HashSet<>();
    private final Map<Link, Long> lastDeliveryNanos = new HashMap<>();
    private Faults faults = Faults.NONE;
    private Interceptor interceptor = PASS_THROUGH;
    private long messageCount;

    /** Probabilities for each RPC message. A delayed message is overtaken, and a duplicate is delayed. */
    public record Faults(double lossRate, double duplicateRate, double delayRate, Duration maxDelay) {
        public static final Faults NONE = new Faults(0, 0, 0, Duration.ZERO);
    }

    /** A request, one-way message or successful response that is about to be sent. */
    public record Message(
            String sender, String receiver, RpcMethod<?, ?> method, boolean response, MessageLite payload) {}

    /** Lets a test drop, hold or replace chosen messages. */
    public interface Interceptor {
        /** Passes a payload to {@code deliver} now, later or never. */
        void interceptMessage(Message message, Consumer<MessageLite> deliver);
    }

    private record Link(String sender, String receiver) {}

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Silently drops what {@code sender} sends to {@code receiver}, in that direction only. */
    public void blockLink(String sender, String receiver) {
        blockedLinks.add(new Link(sender, receiver));
    }

    /** Silently drops everything between {@code address} and other machines. */
    public void isolateMachine(String address) {
        isolatedAddresses.add(address);
    }

    /** Ends all blocks and isolations. */
    public void healPartitions() {
        blockedLinks.clear();
        isolatedAddresses.clear();
    }

    public void setFaults(Faults faults) {
        this.faults = faults;
    }

    public void setInterceptor(Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    public void removeInterceptor() {
        interceptor = PASS_THROUGH;
    }

    public long getMessageCount() {
        return messageCount;
    }

    /** Sends an RPC message through the interceptor and the faults. */
    void sendMessage(Message message, boolean duplicable, Consumer<MessageLite> receiver) {
        interceptor.interceptMessage(message, payload -> {
            messageCount++;
            simulation.addToTrace(payload.getSerializedSize());
            Link link = new Link(message.sender, message.receiver);
            Runnable delivery = () -> receiver.accept(payload);
            RandomGenerator random = simulation.getRandom();
            if (faults.equals(Faults.NONE) || link.sender.equals(link.receiver)) {
                sendPacket(link.sender, link.receiver, delivery);
                return;
            }
            if (duplicable && random.nextDouble() < faults.duplicateRate) {
                sendDelayed(link, delivery);
            }
            if (random.nextDouble() < faults.delayRate) {
                sendDelayed(link, delivery);
            } else if (random.nextDouble() >= faults.lossRate) {
                sendPacket(link.sender, link.receiver, delivery);
            }
        });
    }

    /** Runs {@code delivery} after the link's latency, unless the link is blocked. */
    void sendPacket(String sender, String receiver, Runnable delivery) {
        Link link = new Link(sender, receiver);
        if (!isBlocked(link)) {
            long arrivalNanos =
                    simulation.getNowNanos() + simulation.getRandom().nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
            simulation.scheduleAt(lastDeliveryNanos.merge(link, arrivalNanos, Math::max), delivery);
        }
    }

    private void sendDelayed(Link link, Runnable delivery) {
        Duration delay = Duration.ofNanos(simulation.getRandom().nextLong(faults.maxDelay.toNanos() + 1));
        simulation.schedule(delay, () -> sendPacket(link.sender, link.receiver, delivery));
    }

    private boolean isBlocked(Link link) {
        return !link.sender.equals(link.receiver)
                && (blockedLinks.contains(link)
                        || isolatedAddresses.contains(link.sender)
                        || isolatedAddresses.contains(link.receiver));
    }
}
