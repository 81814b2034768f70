package com.worthwise.testkit.bench;

import com.worthwise.runtime.Futures;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.http.NettyHttpClient;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.testkit.fault.ClusterAccess;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Spreads requests over the gateways as a load balancer would: each goes to the less busy of two random gateways, and
 * to the next one if it could not be sent. A request that was sent is never resent. Thread-safe.
 */
final class GatewayBalancer implements AutoCloseable {
    /** Keeps the connections of one burst for the next, as a load balancer does. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(50);

    /** An unreachable gateway is the least busy one, so without this every request would first try to connect to it. */
    private static final long AVOIDANCE_NANOS = 100_000_000;

    private final List<Gateway> gateways;
    private final String authorization;

    private record Gateway(String url, HttpClient client, AtomicInteger activeCount, AtomicLong avoidanceEndNanos) {
        int getLoad() {
            return System.nanoTime() - avoidanceEndNanos.get() < 0 ? Integer.MAX_VALUE : activeCount.get();
        }
    }

    GatewayBalancer(ClusterAccess access, NetworkThreads threads) {
        gateways = access.gatewayUrls().stream()
                .map(url -> new Gateway(
                        url,
                        new NettyHttpClient(
                                URI.create(url),
                                threads,
                                ProcessResources.getMaxConnectionCount()
                                        / access.gatewayUrls().size(),
                                access.caFile(),
                                IDLE_TIMEOUT),
                        new AtomicInteger(),
                        new AtomicLong(System.nanoTime())))
                .toList();
        authorization = "Bearer " + access.apiKey();
    }

    CompletableFuture<HttpResponse> sendRequest(String method, String uri, byte[] body, Duration timeout) {
        return sendRequest(method, uri, body, timeout, _ -> {});
    }

    /** {@code onGateway} gets the URL of each attempt's gateway. */
    CompletableFuture<HttpResponse> sendRequest(
            String method, String uri, byte[] body, Duration timeout, Consumer<String> onGateway) {
        HttpHeaders headers =
                new DefaultHttpHeaders().add("authorization", authorization).add("content-type", "application/json");
        int first = ThreadLocalRandom.current().nextInt(gateways.size());
        int second =
                (first + 1 + ThreadLocalRandom.current().nextInt(Math.max(1, gateways.size() - 1))) % gateways.size();
        int index = gateways.get(first).getLoad() <= gateways.get(second).getLoad() ? first : second;
        return sendAttempt(
                new HttpRequest(method, uri, headers, body),
                System.nanoTime() + timeout.toNanos(),
                index,
                1,
                onGateway);
    }

    @Override
    public void close() {
        gateways.forEach(gateway -> gateway.client.close());
    }

    private CompletableFuture<HttpResponse> sendAttempt(
            HttpRequest request, long deadlineNanos, int index, int attemptCount, Consumer<String> onGateway) {
        Gateway gateway = gateways.get(index);
        onGateway.accept(gateway.url);
        gateway.activeCount.incrementAndGet();
        return gateway.client
                .sendRequest(request, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())))
                .whenComplete((_, _) -> gateway.activeCount.decrementAndGet())
                .exceptionallyCompose(failure -> {
                    if (attemptCount < gateways.size()
                            && Futures.unwrapFailure(failure) instanceof RpcException cause
                            && cause.getStatus() == RpcStatus.UNREACHABLE) {
                        gateway.avoidanceEndNanos.set(System.nanoTime() + AVOIDANCE_NANOS);
                        return sendAttempt(
                                request, deadlineNanos, (index + 1) % gateways.size(), attemptCount + 1, onGateway);
                    }
                    return CompletableFuture.failedFuture(failure);
                });
    }
}
