package com.worthwise.simulator;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A bucket in memory, with faults. It outlives simulations, so that one cluster can restore the backup of another. */
public final class SimulatedObjectStore {
    private final NavigableMap<String, ByteString> objects = new TreeMap<>();
    private Faults faults = Faults.NONE;
    private boolean conditional = true;

    /**
     * @param failureRate the share of requests that fail. Unless it is 1, half of them take effect first
     * @param full true if the creation of an object fails
     */
    public record Faults(double failureRate, Duration maxLatency, boolean full) {
        public static final Faults NONE = new Faults(0, Duration.ofMillis(20), false);
        public static final Faults UNREACHABLE = new Faults(1, Duration.ofSeconds(5), false);
        public static final Faults FULL = new Faults(0, Duration.ofMillis(20), true);
    }

    public void setFaults(Faults faults) {
        this.faults = faults;
    }

    /** With false, the creation of an existing object replaces it, as at a server that ignores {@code If-None-Match}. */
    public void setConditional(boolean conditional) {
        this.conditional = conditional;
    }

    /** Returns the objects by name. A test may change them. */
    public NavigableMap<String, ByteString> getObjects() {
        return objects;
    }

    /** Returns a client whose requests take the time of {@code environment}, and end with its process. */
    public ObjectStore createClient(NodeEnvironment environment) {
        return new Client(environment.getTimer(), environment.createRandom());
    }

    private final class Client implements ObjectStore {
        private final EventLoop timer;
        private final RandomGenerator random;

        Client(EventLoop timer, RandomGenerator random) {
            this.timer = timer;
            this.random = random;
        }

        @Override
        public CompletableFuture<Boolean> createObject(String name, ByteString content) {
            return sendRequest(() -> {
                if (faults.full()) {
                    throw createFailure("the simulated bucket is full");
                }
                if (!conditional) {
                    objects.remove(name);
                }
                return objects.putIfAbsent(name, content) == null;
            });
        }

        @Override
        public CompletableFuture<Optional<ByteString>> readObject(String name) {
            return sendRequest(() -> Optional.ofNullable(objects.get(name)));
        }

        @Override
        public CompletableFuture<Boolean> hasObject(String name) {
            return sendRequest(() -> objects.containsKey(name));
        }

        @Override
        public CompletableFuture<List<String>> listNames(String prefix, String afterName, int maxCount) {
            return sendRequest(() ->
                    objects.tailMap(afterName.compareTo(prefix) > 0 ? afterName : prefix, false).keySet().stream()
                            .takeWhile(name -> name.startsWith(prefix))
                            .limit(maxCount)
                            .toList());
        }

        @Override
        public CompletableFuture<?> deleteObjects(List<String> names) {
            return sendRequest(() -> objects.keySet().removeAll(new TreeSet<>(names)));
        }

        private <T> CompletableFuture<T> sendRequest(Supplier<T> request) {
            Duration latency =
                    Duration.ofNanos(random.nextLong(faults.maxLatency().toNanos()));
            return Futures.createDelay(timer, latency).thenApply(_ -> {
                if (random.nextDouble() >= faults.failureRate()) {
                    return request.get();
                }
                if (faults.failureRate() < 1 && random.nextBoolean()) {
                    var _ = request.get();
                }
                throw createFailure("the simulated bucket did not respond");
            });
        }
    }

    private static UncheckedIOException createFailure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
