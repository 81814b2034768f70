package com.worthwise.routing;

import com.google.protobuf.Empty;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Tells a gateway that is cut off from one whose controller is down. From a failed heartbeat until the next response, it
 * pings the members of every partition. Thread-safe.
 */
public final class LogReachability implements ControllerLink.Participant {
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PING_INTERVAL = Duration.ofMillis(500);

    private final NodeEnvironment environment;
    private final Supplier<List<List<String>>> memberSource;
    private final Set<String> pingedAddresses = new HashSet<>();
    private final Set<String> silentAddresses = ConcurrentHashMap.newKeySet();
    private long responseCount;

    /** {@code memberSource} returns the member addresses of each partition. */
    LogReachability(NodeEnvironment environment, Supplier<List<List<String>>> memberSource) {
        this.environment = environment;
        this.memberSource = memberSource;
    }

    /** Returns true if the controller does not answer, and a majority of each partition is silent. */
    public boolean isCutOff() {
        return !silentAddresses.isEmpty()
                && memberSource.get().stream()
                        .allMatch(members ->
                                2 * members.stream().filter(this::isSilent).count() > members.size());
    }

    boolean isSilent(String address) {
        return silentAddresses.contains(address);
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        responseCount++;
        pingedAddresses.clear();
        silentAddresses.clear();
    }

    @Override
    public synchronized void handleHeartbeatFailure() {
        for (List<String> members : memberSource.get()) {
            for (String address : members) {
                if (!address.equals(environment.getAddress()) && pingedAddresses.add(address)) {
                    sendPing(address, responseCount);
                }
            }
        }
    }

    private void sendPing(String address, long initialResponseCount) {
        environment
                .getTransport()
                .call(address, LogMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT)
                // A node that is starting answers UNAVAILABLE.
                .handle((_, failure) ->
                        failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE)
                .thenAccept(answered -> recordPing(address, initialResponseCount, answered));
    }

    private synchronized void recordPing(String address, long initialResponseCount, boolean answered) {
        if (responseCount != initialResponseCount) {
            return;
        }
        if (answered) {
            silentAddresses.remove(address);
        } else {
            silentAddresses.add(address);
        }
        environment.getTimer().schedule(PING_INTERVAL, () -> sendPing(address, initialResponseCount));
    }
}
