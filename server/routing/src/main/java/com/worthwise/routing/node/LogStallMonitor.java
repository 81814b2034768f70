package com.worthwise.routing.node;

import com.google.protobuf.Empty;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.LogHealth;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether no request can succeed, because no partition has a leader and a replica waits for silent voters. It needs no
 * controller. While one log node reports an available partition, only that node is asked. Thread-safe.
 */
public final class LogStallMonitor {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;
    private volatile List<String> preferredAddresses = List.of();
    private volatile String stallReason = "";

    public LogStallMonitor(NodeContext context) {
        this.context = context;
    }

    public void start() {
        context.environment().getTimer().schedule(INTERVAL, this::runCheck);
    }

    /** Returns why no partition is available, or an empty string. */
    public String getStallReason() {
        return stallReason;
    }

    private void runCheck() {
        boolean askAll = preferredAddresses.isEmpty();
        List<String> addresses = askAll ? context.router().getReachability().listMemberAddresses() : preferredAddresses;
        preferredAddresses = List.of();
        Futures.collectResults(addresses.stream().map(this::fetchHealth).toList())
                .thenAccept(responses -> {
                    if (askAll && preferredAddresses.isEmpty()) {
                        stallReason = responses.stream()
                                .map(LogHealth::getStallReason)
                                .filter(reason -> !reason.isEmpty())
                                .findFirst()
                                .orElse("");
                    }
                    start();
                });
    }

    private CompletableFuture<LogHealth> fetchHealth(String address) {
        return context.environment()
                .getTransport()
                .call(address, LogMethods.GET_LOG_HEALTH, Empty.getDefaultInstance(), CALL_TIMEOUT)
                .exceptionally(_ -> LogHealth.getDefaultInstance())
                .thenApply(health -> {
                    if (health.getPartitionAvailable()) {
                        preferredAddresses = List.of(address);
                        stallReason = "";
                    }
                    return health;
                });
    }
}
