package com.worthwise.store.feed;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.shared.FeedPoller;
import com.worthwise.store.shared.FetchPermits;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Obtains one feed batch for a replica, on its loop: through the node's shared poll, or with a call of its own.
 *
 * <p>A paused source looks like an idle partition. So when a read waits for a version and the fetch has not returned, a
 * second member gets the same request, and the first response counts.
 */
final class FeedFetch {
    private final StoreContext context;
    private final ReplicaLoop loop;
    private final PartitionRoute route;
    private final FetchChangesRequest request;
    private final String firstAddress;
    private final long responseTimeoutMillis;
    private final Listener listener;
    private final AtomicBoolean expedited = new AtomicBoolean();
    private volatile FeedPoller.@Nullable Subscription subscription;
    private volatile long startMillis;
    private FetchPermits.@Nullable Permit permit;
    private int callCount = 1;
    private boolean finished;

    /** Receives the one outcome of a fetch, on the replica's loop. */
    interface Listener {
        void handleResponse(FeedFetch fetch, String address, FetchChangesResponse response);

        void handleFailure(FeedFetch fetch, String address, RpcException failure);
    }

    /** {@code responseTimeoutMillis} follows the wait of {@code request}. */
    FeedFetch(
            StoreContext context,
            ReplicaLoop loop,
            PartitionRoute route,
            FetchChangesRequest request,
            String firstAddress,
            long responseTimeoutMillis,
            Listener listener) {
        this.context = context;
        this.loop = loop;
        this.route = route;
        this.request = request;
        this.firstAddress = firstAddress;
        this.responseTimeoutMillis = responseTimeoutMillis;
        this.listener = listener;
        startMillis = context.getNowMillis();
    }

    PartitionRoute getRoute() {
        return route;
    }

    String getFirstAddress() {
        return firstAddress;
    }

    /** Returns when the fetch joined the shared poll or was sent. The wait for a permit precedes that. */
    long getStartMillis() {
        return startMillis;
    }

    boolean hasJoinedPoll() {
        return subscription != null;
    }

    /** Starts the fetch of a caught-up replica. {@code idle} tells that its last batch was empty. */
    void joinPoll(boolean idle) {
        FeedPoller.Subscription submitted =
                context.resources().feedPoller().submitFetch(firstAddress, request, idle, responseTimeoutMillis);
        subscription = submitted;
        Futures.handleOnLoop(
                submitted.result,
                loop,
                batch -> {
                    if (batch.isPresent()) {
                        handleResponse(firstAddress, batch.get());
                    } else if (!finished) {
                        sendWithPermit();
                    }
                },
                failure -> handleFailure(firstAddress, failure));
    }

    /** Starts the fetch of a replica that is behind. Its large batch is slow for a good reason, so it is not hedged. */
    void fetchBacklog() {
        sendWithPermit();
    }

    /** Ends the linger, and hedges the fetch unless it returns soon. Thread-safe. */
    void skipLinger() {
        FeedPoller.Subscription submitted = subscription;
        if (submitted == null || !expedited.compareAndSet(false, true)) {
            return;
        }
        submitted.skipLinger();
        loop.schedule(Duration.ofMillis(context.resources().feedHedging().getDelayMillis()), () -> {
            List<String> members = route.getClient().getMemberAddresses();
            if (!finished && members.size() > 1) {
                callCount++;
                callSource(members.get((members.indexOf(firstAddress) + 1) % members.size()));
            }
        });
    }

    /** Releases the permit of a fetch whose replica has closed. */
    void close() {
        finished = true;
        if (permit != null) {
            permit.release();
        }
    }

    private void sendWithPermit() {
        if (expedited.get()) {
            // A read waits, and must not queue behind the backlogs of other replicas.
            callSource(firstAddress);
            return;
        }
        permit = context.resources().fetchPermits().requestPermit(granted -> {
            if (subscription == null) {
                startMillis = context.getNowMillis();
            }
            callSource(firstAddress).thenRun(granted::recordResponse);
        });
    }

    /** Thread-safe. */
    private CompletableFuture<FetchChangesResponse> callSource(String address) {
        Duration timeout = Duration.ofMillis(request.getMaxWaitMillis() + responseTimeoutMillis);
        CompletableFuture<FetchChangesResponse> call =
                context.environment().getTransport().call(address, LogMethods.FETCH_CHANGES, request, timeout);
        Futures.handleOnLoop(
                call, loop, response -> handleResponse(address, response), failure -> handleFailure(address, failure));
        return call;
    }

    private void handleResponse(String address, FetchChangesResponse response) {
        if (!finished) {
            finished = true;
            try {
                listener.handleResponse(this, address, response);
            } finally {
                close();
            }
        }
    }

    private void handleFailure(String address, Throwable failure) {
        if (!finished && --callCount == 0) {
            close();
            listener.handleFailure(this, address, RpcException.fromFailure(failure));
        }
    }
}
