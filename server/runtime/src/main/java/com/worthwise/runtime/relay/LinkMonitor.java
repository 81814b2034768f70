package com.worthwise.runtime.relay;

import com.google.protobuf.BytesValue;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.RetryPolicy;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the route to each peer. A connection that has carried messages without a response gets a probe behind them. If that fails, large
 * probes try the direct route and every relay, and the direct route wins whenever it works.
 */
final class LinkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkMonitor.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(400);
    private static final Duration RETEST_INTERVAL = Duration.ofMillis(500);
    private static final RetryPolicy SEARCH_POLICY = RetryPolicy.ofMillis(100, 3000);
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;
    private static final int PROBED_BLOCKS = ~(1 << LinkMethods.FILE_COPY_BLOCK);

    private final NodeEnvironment environment;
    private final RelayingTransport transport;
    private final Supplier<List<String>> relaySource;
    private final EventLoop loop;
    private final Map<String, PeerLink> linksByAddress = new ConcurrentHashMap<>();

    LinkMonitor(NodeEnvironment environment, RelayingTransport transport, Supplier<List<String>> relaySource) {
        this.environment = environment;
        this.transport = transport;
        this.relaySource = relaySource;
        this.loop = environment.getTimer();
    }

    void start() {
        Gauge.builder(
                        "worthwise.rpc.relayed.peers",
                        () -> linksByAddress.keySet().stream()
                                .filter(this::isRelayed)
                                .count())
                .register(environment.getMeterRegistry());
        loop.scheduleRepeatedly(
                INTERVAL,
                () -> linksByAddress.values().stream()
                        .sorted(Comparator.comparing(link -> link.address))
                        .forEach(this::checkLink));
    }

    /** Thread-safe. */
    PeerLink getLink(String address) {
        PeerLink link = linksByAddress.get(address);
        return link != null ? link : linksByAddress.computeIfAbsent(address, PeerLink::new);
    }

    /** Thread-safe. */
    boolean isRelayed(String address) {
        PeerLink link = linksByAddress.get(address);
        return link != null && !link.relayAddress.isEmpty();
    }

    private void checkLink(PeerLink link) {
        long nowMillis = getNowMillis();
        int usedMask = link.takeUsedMask();
        int unansweredMask = usedMask & PROBED_BLOCKS & ~link.takeAnsweredMask() & ~link.probedMask & ~link.failedMask;
        if (usedMask != 0) {
            link.lastUseMillis = nowMillis;
        } else if (nowMillis - link.lastUseMillis > IDLE_TIMEOUT_MILLIS) {
            linksByAddress.remove(link.address);
            return;
        }
        for (int block = 0; block < LinkMethods.BLOCK_COUNT; block++) {
            if ((unansweredMask & (1 << block)) != 0) {
                probeConnection(link, block);
            }
        }
        searchRoute(link);
    }

    private void probeConnection(PeerLink link, int block) {
        link.probedMask |= 1 << block;
        Futures.handleOnLoop(
                sendProbe(link.relayAddress, link, block, BytesValue.getDefaultInstance()),
                loop,
                _ -> link.probedMask &= ~(1 << block),
                _ -> {
                    link.probedMask &= ~(1 << block);
                    link.failedMask |= 1 << block;
                    searchRoute(link);
                });
    }

    /** Repeats until the direct route works for every block that has failed. The current relay is kept while it works. */
    private void searchRoute(PeerLink link) {
        if (link.failedMask == 0 || link.searching || getNowMillis() < link.nextSearchMillis) {
            return;
        }
        link.searching = true;
        int failedMask = link.failedMask;
        List<String> routes =
                new ArrayList<>(link.relayAddress.isEmpty() ? relaySource.get() : List.of(link.relayAddress));
        routes.removeAll(List.of(link.address, environment.getAddress()));
        // Peers start at different relays, so that those share the traffic.
        Collections.rotate(
                routes, link.address.hashCode() + environment.getAddress().hashCode());
        routes.addFirst("");
        Futures.collectResults(routes.stream()
                        .map(route -> testRoute(route, link, failedMask))
                        .toList())
                .thenAcceptAsync(
                        results -> {
                            boolean found = results.contains(true);
                            if (results.getFirst()) {
                                link.failedMask &= ~failedMask;
                            }
                            setRoute(link, found ? routes.get(results.indexOf(true)) : "");
                            link.searching = false;
                            link.failedSearchCount = found ? 0 : link.failedSearchCount + 1;
                            link.nextSearchMillis = getNowMillis()
                                    + (found ? RETEST_INTERVAL : SEARCH_POLICY.getDelay(link.failedSearchCount))
                                            .toMillis();
                        },
                        loop);
    }

    /** A small probe goes first, so that a peer that is down or paused costs no large ones. */
    private CompletableFuture<Boolean> testRoute(String relayAddress, PeerLink link, int blockMask) {
        return sendProbe(relayAddress, link, 0, BytesValue.getDefaultInstance())
                .thenCompose(_ -> Futures.collectResults(IntStream.range(0, LinkMethods.BLOCK_COUNT)
                        .filter(block -> (blockMask & (1 << block)) != 0)
                        .mapToObj(block -> sendProbe(relayAddress, link, block, LinkMethods.LARGE_PROBE))
                        .toList()))
                .handle((_, failure) -> failure == null);
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    private CompletableFuture<BytesValue> sendProbe(String relayAddress, PeerLink link, int block, BytesValue probe) {
        return transport.callThrough(relayAddress, link.address, LinkMethods.PROBES.get(block), probe, PROBE_TIMEOUT);
    }

    private static void setRoute(PeerLink link, String relayAddress) {
        if (!link.relayAddress.equals(relayAddress)) {
            LOGGER.info(
                    "sending the messages for {} {}",
                    link.address,
                    relayAddress.isEmpty() ? "directly" : "through " + relayAddress);
            link.relayAddress = relayAddress;
        }
    }
}
