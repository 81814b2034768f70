package com.worthwise.store.shared;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.PollChangesRequest;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.store.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Combines the fetches of a node's caught-up replicas into one long poll for each log node and {@code store.feed_linger}.
 * A fetch without a result joins the next poll, and its replica does not wake. Thread-safe.
 */
public final class FeedPoller {
    /** Bounds the linger after an empty batch, when there is nothing to collect. */
    private static final long MAX_IDLE_LINGER_MILLIS = 1000;

    private final NodeEnvironment environment;
    private final NodeBatcher<Subscription> batcher;
    private final long lingerMillis;

    FeedPoller(NodeEnvironment environment) {
        this.environment = environment;
        batcher = new NodeBatcher<>(environment, this::sendPoll);
        lingerMillis = environment.getSettings().get(StoreSettings.FEED_LINGER).toMillis();
    }

    /** One fetch, from its submission until it has a result. */
    public final class Subscription {
        /** Empty if the replica must send the fetch itself. */
        public final CompletableFuture<Optional<FetchChangesResponse>> result = new CompletableFuture<>();

        private final String address;
        private final FetchChangesRequest request;
        private final long deadlineMillis;
        private final long responseTimeoutMillis;
        private volatile boolean expedited;

        private Subscription(
                String address, FetchChangesRequest request, long deadlineMillis, long responseTimeoutMillis) {
            this.address = address;
            this.request = request;
            this.deadlineMillis = deadlineMillis;
            this.responseTimeoutMillis = responseTimeoutMillis;
        }

        /** Returns the fetch to its replica instead of letting it wait for another poll. */
        public void skipLinger() {
            expedited = true;
            if (batcher.removeMessage(address, this)) {
                result.complete(Optional.empty());
            }
        }
    }

    /** {@code idle} tells that the replica's last batch was empty. {@code responseTimeoutMillis} follows the wait. */
    public Subscription submitFetch(
            String address, FetchChangesRequest request, boolean idle, long responseTimeoutMillis) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        // The waits of all idle replicas end together.
        long deadlineMillis = idle
                ? NodeBatcher.alignToInterval(nowMillis, request.getMaxWaitMillis())
                : nowMillis + lingerMillis + request.getMaxWaitMillis();
        Subscription subscription = new Subscription(address, request, deadlineMillis, responseTimeoutMillis);
        batcher.addMessage(address, subscription, idle ? Math.min(lingerMillis, MAX_IDLE_LINGER_MILLIS) : lingerMillis);
        return subscription;
    }

    private void sendPoll(String address, List<Subscription> subscriptions) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        PollChangesRequest.Builder request = PollChangesRequest.newBuilder();
        long minWaitMillis = Long.MAX_VALUE;
        long responseTimeoutMillis = 0;
        for (Subscription subscription : subscriptions) {
            // With the added millisecond, the response follows the deadline although both clocks truncate.
            int waitMillis =
                    Math.clamp(subscription.deadlineMillis + 1 - nowMillis, 0, subscription.request.getMaxWaitMillis());
            request.addFetches(subscription.request).addWaitMillis(waitMillis);
            minWaitMillis = Math.min(minWaitMillis, waitMillis);
            responseTimeoutMillis = Math.max(responseTimeoutMillis, subscription.responseTimeoutMillis);
        }
        environment
                .getTransport()
                .call(
                        address,
                        LogMethods.POLL_CHANGES,
                        request.build(),
                        Duration.ofMillis(minWaitMillis + responseTimeoutMillis))
                .thenAccept(response -> handleResponse(subscriptions, response))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        subscriptions.forEach(subscription -> subscription.result.completeExceptionally(failure));
                    }
                });
    }

    private void handleResponse(List<Subscription> subscriptions, PollChangesResponse response) {
        for (int index = 0; index < response.getBatchesCount(); index++) {
            subscriptions.get(response.getBatchIndexes(index)).result.complete(Optional.of(response.getBatches(index)));
        }
        response.getDeferredIndexesList()
                .forEach(index -> subscriptions.get(index).result.complete(Optional.empty()));
        for (Subscription subscription : subscriptions) {
            if (!subscription.result.isDone()) {
                batcher.addMessage(subscription.address, subscription, Math.min(lingerMillis, MAX_IDLE_LINGER_MILLIS));
                if (subscription.expedited) {
                    subscription.skipLinger();
                }
            }
        }
    }
}
