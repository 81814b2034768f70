package com.worthwise.control.state;

import com.google.protobuf.MessageLite;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.planner.PlannerLimits;
import com.worthwise.protocol.message.Replica;
import com.worthwise.routing.node.NodeHealth;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The resources of one term of controller leadership. Its futures complete on the controller's event loop, so their
 * dependent stages run there, and once the term has ended they fail.
 */
public final class LeaderContext {
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The most that one interval between two readings of the clock counts for. */
    private static final long MAX_CLOCK_STEP_MILLIS = 500;
    /** Replica IDs stay below this, so that JSON numbers represent them exactly. */
    private static final long REPLICA_ID_BOUND = 1L << 53;

    public final RaftGroup group;
    public final ControllerState state;
    public final ControlMetrics metrics;

    // A reload replaces these two.
    public Settings settings;
    public PlannerLimits limits;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final RandomGenerator random;
    private boolean active = true;
    private long lastMonotonicMillis;
    private long observedMillis;

    public LeaderContext(
            NodeEnvironment environment,
            EventLoop loop,
            RaftGroup group,
            ControllerState state,
            ControlMetrics metrics) {
        this.environment = environment;
        this.loop = loop;
        this.group = group;
        this.state = state;
        this.metrics = metrics;
        settings = environment.getSettings();
        limits = ControlSettings.readLimits(settings);
        random = environment.createRandom();
        lastMonotonicMillis = environment.getClock().getMonotonicMillis();
    }

    /** Adopts the node's current settings, and returns true if a reload has replaced them. */
    public boolean refreshSettings() {
        Settings current = environment.getSettings();
        boolean changed = !current.equals(settings);
        if (changed) {
            settings = current;
            limits = ControlSettings.readLimits(current);
        }
        return changed;
    }

    public boolean isClusterVersionActive(int version) {
        return environment.getDisk().getClusterVersion().isActive(version);
    }

    public String getAddress() {
        return environment.getAddress();
    }

    /**
     * Returns the time for which this leader has been running. It starts at 0 and leaves out pauses of the process, during
     * which no heartbeat could have been received, so neither an election nor a pause makes nodes look dead.
     */
    public long getNowMillis() {
        long monotonicMillis = environment.getClock().getMonotonicMillis();
        observedMillis += Math.min(monotonicMillis - lastMonotonicMillis, MAX_CLOCK_STEP_MILLIS);
        lastMonotonicMillis = monotonicMillis;
        return observedMillis;
    }

    public boolean isCpuSaturated() {
        return NodeHealth.isCpuSaturated(environment);
    }

    public long getWallClockMillis() {
        return environment.getClock().getWallClockMillis();
    }

    public void endTerm() {
        active = false;
    }

    /** Runs {@code task} after {@code delay}, unless the term has ended. */
    public void schedule(Duration delay, Runnable task) {
        loop.schedule(delay, () -> {
            if (active) {
                task.run();
            }
        });
    }

    /** Returns a random positive ID. */
    public long createRandomId() {
        return random.nextLong(1, REPLICA_ID_BOUND);
    }

    public List<Replica> createReplicas(List<String> addresses) {
        return addresses.stream()
                .map(address -> Replica.newBuilder()
                        .setReplicaId(createRandomId())
                        .setAddress(address)
                        .build())
                .toList();
    }

    /** Commits {@code command} to the controller's log, and returns the first ID that it allocated. */
    public CompletableFuture<Long> proposeCommand(ControllerCommand.Builder command) {
        return runInTerm(() -> group.proposeCommand(command.build().toByteString(), Long.class));
    }

    /** Returns the first of {@code count} consecutive partition or shard IDs above {@code highestKnownId}. */
    public CompletableFuture<Long> allocateIds(int count, long highestKnownId) {
        return proposeCommand(
                ControllerCommand.newBuilder().setAllocatedIdCount(count).setHighestKnownId(highestKnownId));
    }

    /** Returns the result of {@code read}, which sees every command that was committed before this call. */
    public <R> CompletableFuture<R> readLinearizably(Supplier<R> read) {
        return runInTerm(() -> group.awaitReadBarrier().thenApply(_ -> true)).thenApply(_ -> read.get());
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callNode(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return runInTerm(() -> environment.getTransport().call(address, method, request, timeout));
    }

    public <Q extends MessageLite> void sendToNode(String address, RpcMethod<Q, ?> method, Q message) {
        environment.getTransport().send(address, method, message);
    }

    /** Calls the presumed leader of a partition at {@code address}, and follows one redirect. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
            String address, RpcMethod<Q, R> method, Q request) {
        return callNode(address, method, request, CALL_TIMEOUT).exceptionallyCompose(failure -> {
            RpcException exception = RpcException.fromFailure(failure);
            return exception.getStatus() == RpcStatus.NOT_LEADER
                            && !exception.getDetails().isEmpty()
                    ? callNode(exception.getDetails().toStringUtf8(), method, request, CALL_TIMEOUT)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** Starts {@code action} unless the term has ended, and returns its outcome on the loop. */
    public <R> CompletableFuture<R> runInTerm(Supplier<CompletableFuture<R>> action) {
        if (!active) {
            return CompletableFuture.failedFuture(group.createNotLeaderException());
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        Futures.handleOnLoop(action.get(), loop, result::complete, result::completeExceptionally);
        return result;
    }

    /** Ends a chain of stages. A failure other than an {@link RpcException} is a bug, which halts the node. */
    public <R> void handleOutcome(
            CompletableFuture<R> future, Consumer<R> onSuccess, Consumer<RpcException> onFailure) {
        Futures.handleOnLoop(
                future,
                loop,
                result -> {
                    if (active) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    if (!(failure instanceof RpcException exception)) {
                        throw new IllegalStateException("a controller task failed unexpectedly", failure);
                    }
                    if (active) {
                        onFailure.accept(exception);
                    }
                });
    }
}
