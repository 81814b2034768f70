package com.worthwise.routing;

import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.HedgePolicy;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the successor of a leader that has stopped answering reads. Thread-safe.
 *
 * <p>A paused leader and a slow one look alike, and a timeout for each read is either too long for the first or resends
 * every read to the second. So the reads keep waiting, while the oldest one is also sent to the other members at a fixed
 * rate. When one of them answers it as the leader, all reads are sent there.
 */
final class LeaderFinder {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(40);
    private static final Duration MAX_STALL_DELAY = Duration.ofMillis(250);

    private final NodeEnvironment environment;
    private final ReplicaGroupClient client;
    private final Set<Read> reads = new LinkedHashSet<>();
    private final Set<String> probedAddresses = ConcurrentHashMap.newKeySet();
    private final HedgePolicy stallPolicy = new HedgePolicy(CHECK_INTERVAL, MAX_STALL_DELAY);
    private boolean scheduled;

    /** A request that waits for a response from {@code address}. */
    record Attempt(String address, long sentMillis) {}

    /** An idempotent request that only the leader answers. */
    interface Read {
        Attempt getLatestAttempt();

        /** Sends a copy to {@code address}. A response completes the read, and a failure does not affect it. */
        CompletableFuture<?> sendCopy(String address);

        /** Abandons a running attempt at another member, and sends the request to {@code address}. */
        void redirectTo(String address);
    }

    LeaderFinder(NodeEnvironment environment, ReplicaGroupClient client) {
        this.environment = environment;
        this.client = client;
    }

    synchronized void addRead(Read read) {
        reads.add(read);
        if (!scheduled) {
            scheduleCheck();
        }
    }

    synchronized void removeRead(Read read, boolean succeeded) {
        if (succeeded) {
            stallPolicy.recordCall(
                    read.getLatestAttempt().sentMillis(), environment.getClock().getMonotonicMillis());
        }
        reads.remove(read);
    }

    private synchronized List<Read> listReads() {
        return List.copyOf(reads);
    }

    private synchronized void scheduleCheck() {
        scheduled = !reads.isEmpty();
        if (scheduled) {
            environment.getTimer().schedule(CHECK_INTERVAL, this::checkReads);
        }
    }

    private void checkReads() {
        long nowMillis = environment.getClock().getMonotonicMillis();
        for (Read read : listReads()) {
            Attempt attempt = read.getLatestAttempt();
            if (stallPolicy.isDue(attempt.sentMillis(), nowMillis)) {
                client.getMemberAddresses().forEach(address -> probeMember(read, address));
                break;
            }
        }
        scheduleCheck();
    }

    private void probeMember(Read read, String address) {
        if (address.equals(read.getLatestAttempt().address()) || !probedAddresses.add(address)) {
            return;
        }
        read.sendCopy(address).whenComplete((_, failure) -> {
            probedAddresses.remove(address);
            if (failure == null) {
                redirectReads(address);
                return;
            }
            RpcException refusal = RpcException.fromFailure(failure);
            String namedLeader = ReplicaGroupClient.getRedirectAddress(refusal);
            if (refusal.getStatus() == RpcStatus.MOVED || refusal.getStatus() == RpcStatus.REJECTED) {
                // The refusal is the read's result, and proves nothing about the other reads.
                read.redirectTo(address);
            } else if (!namedLeader.isEmpty() && !client.getMemberAddresses().contains(namedLeader)) {
                redirectReads(namedLeader);
            }
        });
    }

    private void redirectReads(String address) {
        client.updateLeader(address);
        listReads().forEach(read -> read.redirectTo(address));
    }
}
