package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The threads on which the step of a search on its own node completes. */
class WorkerContinuationsTest {
    private static final RpcMethod<Empty, Empty> SEARCH_STEP =
            new RpcMethod<>(601, "step", Empty.parser(), Empty.parser());
    private static final String ADDRESS = "127.0.0.1:1";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final NetworkThreads threads = new NetworkThreads(1);
    private final CompletableFuture<Empty> outcome = new CompletableFuture<>();
    private NettyTransport transport;

    @BeforeEach
    void createTransport(@TempDir Path directory) {
        transport = new NettyTransport(ADDRESS, threads, ClusterSecret.loadOrCreate(directory.resolve("secret")), null);
        transport.registerHandler(SEARCH_STEP, _ -> outcome);
    }

    @AfterEach
    void stopThreads() {
        threads.close();
    }

    @Test
    void workerRunsTheContinuationAndTwoOfItsTasksAfterItsOwnTask() {
        List<String> events = new ArrayList<>();
        callStep(TIMEOUT).thenRun(() -> {
            for (String name : List.of("metadata", "text", "third")) {
                if (!WorkerContinuations.tryDeferTask(() -> events.add(name))) {
                    events.add(name + " refused");
                }
            }
        });

        WorkerContinuations.runTask(() -> {
            outcome.complete(Empty.getDefaultInstance());
            assertThat(WorkerContinuations.tryDeferTask(() -> {})).isFalse();
            events.add("scan");
        });

        assertThat(events).containsExactly("scan", "third refused", "metadata", "text");
    }

    @Test
    void anotherThreadHandsTheContinuationToASearchThread() {
        CompletableFuture<String> threadName =
                callStep(TIMEOUT).thenApply(_ -> Thread.currentThread().getName());
        // A thread that waits for the call itself can run its dependent stages.
        CompletableFuture<String> observedName = new CompletableFuture<>();
        Futures.forwardOutcome(threadName, observedName);

        outcome.complete(Empty.getDefaultInstance());

        assertThat(observedName).succeedsWithin(TIMEOUT).asString().startsWith("network-search");
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 250})
    void onlyTheCallWhoseTimeoutHasPassedFails(int timeoutMillis) {
        CompletableFuture<Empty> longCall = callStep(TIMEOUT);

        assertThat(callStep(Duration.ofMillis(timeoutMillis)))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(RpcException.class)
                .withMessageContaining("within " + timeoutMillis + " ms");
        assertThat(longCall).isNotDone();
    }

    private CompletableFuture<Empty> callStep(Duration timeout) {
        return transport.call(ADDRESS, SEARCH_STEP, Empty.getDefaultInstance(), timeout);
    }
}
