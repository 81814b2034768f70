package com.worthwise.routing;

import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.relay.LinkMethods;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Tells a node that is cut off from one whose controller is down. From a failed heartbeat until the next response, it
 * pings the members of every partition. Thread-safe.
 */
public final class LogReachability implements ControllerLink.Participant {
    /** A member is silent once a ping has taken this much longer than its last answered one. */
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
    /** An answer within this time still ends the silence. */
    private static final Duration LATE_ANSWER_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration PING_INTERVAL = Duration.ofMillis(500);

    private final NodeEnvironment environment;
    private final Supplier<List<List<String>>> memberSource;
    private final Set<String> pingedAddresses = new HashSet<>();
    private final Set<String> silentAddresses = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> latencyMillisByAddress = new HashMap<>();
    private long responseCount;

    /** {@code memberSource} returns the member addresses of each partition. */
    LogReachability(NodeEnvironment environment, Supplier<List<List<String>>> memberSource) {
        this.environment = environment;
        this.memberSource = memberSource;
    }

    /** Returns true if the controller does not answer, and a majority of each partition is silent. */
    public boolean isCutOff() {
        return !silentAddresses.isEmpty() && memberSource.get().stream().allMatch(this::isMajoritySilent);
    }

    public int countPartitions() {
        return memberSource.get().size();
    }

    /** Returns 0 while the controller answers. */
    public int countPartitionsWithoutMajority() {
        return (int) memberSource.get().stream().filter(this::isMajoritySilent).count();
    }

    private boolean isMajoritySilent(List<String> members) {
        return 2 * members.stream().filter(this::isSilent).count() > members.size();
    }

    public List<String> listMemberAddresses() {
        return memberSource.get().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    boolean isSilent(String address) {
        return silentAddresses.contains(address);
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        responseCount++;
        pingedAddresses.clear();
        silentAddresses.clear();
        latencyMillisByAddress.clear();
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
        long sentMillis = environment.getClock().getMonotonicMillis();
        CompletableFuture<Boolean> answeredInTime = new CompletableFuture<>();
        answeredInTime.thenAccept(answered -> recordPing(address, initialResponseCount, answered));
        environment.getTimer().schedule(computeSilenceTimeout(address), () -> answeredInTime.complete(false));
        environment
                .getTransport()
                .call(address, LinkMethods.ECHO, LinkMethods.LARGE_PROBE, LATE_ANSWER_TIMEOUT)
                // A node that is starting answers UNAVAILABLE.
                .handle((_, failure) ->
                        failure == null || RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE)
                .thenAccept(answered -> {
                    answeredInTime.complete(answered);
                    if (answered) {
                        recordAnswer(address, initialResponseCount, sentMillis);
                    }
                });
    }

    private synchronized Duration computeSilenceTimeout(String address) {
        return PING_TIMEOUT.plusMillis(latencyMillisByAddress.getOrDefault(address, 0L));
    }

    private synchronized void recordAnswer(String address, long initialResponseCount, long sentMillis) {
        if (responseCount == initialResponseCount) {
            latencyMillisByAddress.put(address, environment.getClock().getMonotonicMillis() - sentMillis);
            silentAddresses.remove(address);
        }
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
