package com.worthwise.routing;

import com.google.protobuf.MessageLite;
import com.worthwise.routing.LeaderFinder.Attempt;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the members of one Raft group, following redirects and remembering who answered. Thread-safe. */
public final class ReplicaGroupClient {
    private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofMillis(20);

    private final NodeEnvironment environment;
    private final Runnable onUnreachable;
    private final Predicate<String> isSilent;
    private final Predicate<String> isNearby;
    private final LeaderFinder leaderFinder;
    private volatile List<String> memberAddresses;
    private volatile String leaderAddress = "";
    private volatile String replicaAddress = "";

    /**
     * {@code onUnreachable} runs after each round of attempts in which no member answered. A request that must not
     * be applied twice is not sent to an address that {@code isSilent} accepts.
     */
    public ReplicaGroupClient(
            NodeEnvironment environment,
            List<String> memberAddresses,
            Runnable onUnreachable,
            Predicate<String> isSilent,
            Predicate<String> isNearby) {
        this.isNearby = isNearby;
        this.isSilent = isSilent;
        this.environment = environment;
        this.memberAddresses = List.copyOf(memberAddresses);
        this.onUnreachable = onUnreachable;
        leaderFinder = new LeaderFinder(environment, this);
    }

    public List<String> getMemberAddresses() {
        return memberAddresses;
    }

    /** Returns the member that last answered as the leader or was named as it, or an empty string. */
    public String getLeaderAddress() {
        return leaderAddress;
    }

    /** Replaces the member list, unless {@code addresses} is empty. */
    public void updateMembers(List<String> addresses) {
        if (!addresses.isEmpty() && !addresses.equals(memberAddresses)) {
            memberAddresses = List.copyOf(addresses);
        }
    }

    public void updateLeader(String address) {
        if (!address.isEmpty()) {
            leaderAddress = address;
        }
    }

    /**
     * Starts later calls at another member if {@code isSuspect} accepts the known leader. A write to a silent node would have an unknown
     * outcome, whereas a redirect to it costs one round trip.
     */
    void avoidLeaders(Predicate<String> isSuspect) {
        if (isSuspect.test(leaderAddress.isEmpty() ? memberAddresses.getFirst() : leaderAddress)) {
            memberAddresses.stream().filter(isSuspect.negate()).findFirst().ifPresent(this::updateLeader);
        }
    }

    /**
     * Calls the leader with a request that must not be applied twice. It is sent again only after a definite refusal, so
     * the status of a failure tells whether it can have taken effect.
     */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeaderOnce(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        return startLeaderCall(method, request, timeout).response();
    }

    /** A running {@link #callLeaderOnce}. {@code currentAddress} gives the member that got its latest attempt. */
    public record LeaderCall<R>(CompletableFuture<R> response, Supplier<String> currentAddress) {}

    /** Like {@link #callLeaderOnce}, for a caller that must know which member has the request. */
    public <Q extends MessageLite, R extends MessageLite> LeaderCall<R> startLeaderCall(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        Call<Q, R> call = new Call<>(method, request, Mode.LEADER_ONCE, timeout, timeout);
        return new LeaderCall<>(call.start(), () -> call.getLatestAttempt().address());
    }

    /** Calls the leader with an idempotent request, and tries another member after each {@code attemptTimeout}. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
            RpcMethod<Q, R> method, Q request, Duration attemptTimeout, Duration timeout) {
        return new Call<>(method, request, Mode.LEADER, attemptTimeout, timeout).start();
    }

    /** Like {@link #callLeader} for a read that a working leader answers at once. See {@link LeaderFinder}. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readFromLeader(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        Call<Q, R> call = new Call<>(method, request, Mode.LEADER, timeout, timeout);
        CompletableFuture<R> result = call.start();
        leaderFinder.addRead(call);
        return result.whenComplete((_, failure) -> leaderFinder.removeRead(call, failure == null));
    }

    /** Calls any member with an idempotent request: the one that last answered, at first this node, a nearby one or the leader. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callAnyReplica(
            RpcMethod<Q, R> method, Q request, Duration attemptTimeout, Duration timeout) {
        return new Call<>(method, request, Mode.ANY_REPLICA, attemptTimeout, timeout).start();
    }

    /** Makes the next {@link #callAnyReplica} start at another member, for a caller that suspects this one of lagging. */
    public void rotateReplica() {
        replicaAddress = getNextMember(replicaAddress);
    }

    /** Returns the leader that {@code failure} names, or an empty string. */
    static String getRedirectAddress(RpcException failure) {
        return failure.getStatus() == RpcStatus.NOT_LEADER
                ? failure.getDetails().toStringUtf8()
                : "";
    }

    /** Returns the member that follows {@code address} cyclically, or the first one if {@code address} is no member. */
    public String getNextMember(String address) {
        List<String> members = memberAddresses;
        return members.get((members.indexOf(address) + 1) % members.size());
    }

    private enum Mode {
        LEADER_ONCE,
        LEADER,
        ANY_REPLICA
    }

    /** The attempts of one request. MOVED, REJECTED and OVERLOADED end it. */
    private final class Call<Q extends MessageLite, R extends MessageLite> implements LeaderFinder.Read {
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private final RpcMethod<Q, R> method;
        private final Q request;
        private final Mode mode;
        private final long attemptTimeoutNanos;
        private final long deadlineNanos;

        /** Whoever replaces an attempt with null sends the next one, so only one thread at a time does. */
        private final AtomicReference<@Nullable Attempt> runningAttempt = new AtomicReference<>();

        private volatile Attempt latestAttempt = new Attempt("", 0);
        private int attemptCount;
        private @Nullable RpcException lastRefusal;

        Call(RpcMethod<Q, R> method, Q request, Mode mode, Duration attemptTimeout, Duration timeout) {
            this.method = method;
            this.request = request;
            this.mode = mode;
            attemptTimeoutNanos = attemptTimeout.toNanos();
            deadlineNanos = environment.getClock().getMonotonicNanos() + timeout.toNanos();
        }

        CompletableFuture<R> start() {
            sendAttempt(chooseFirstAddress());
            return result;
        }

        @Override
        public Attempt getLatestAttempt() {
            return latestAttempt;
        }

        @Override
        public CompletableFuture<?> sendCopy(String address) {
            if (mode == Mode.LEADER_ONCE && isSilent.test(address)) {
                // The connection can still be open, and the outcome would then be unknown.
                return CompletableFuture.failedFuture(
                        new RpcException(RpcStatus.UNREACHABLE, "cannot reach " + address + " or the controller"));
            }
            Duration timeout = Duration.ofNanos(Math.max(1, Math.min(attemptTimeoutNanos, getRemainingNanos())));
            return environment
                    .getTransport()
                    .call(address, method, request, timeout)
                    .thenAccept(response -> handleResponse(address, response));
        }

        @Override
        public void redirectTo(String address) {
            Attempt attempt = latestAttempt;
            if (!result.isDone() && !attempt.address().equals(address) && runningAttempt.compareAndSet(attempt, null)) {
                sendAttempt(address);
            }
        }

        private String chooseFirstAddress() {
            if (mode == Mode.ANY_REPLICA) {
                if (memberAddresses.contains(replicaAddress)) {
                    return replicaAddress;
                }
                if (memberAddresses.contains(environment.getAddress())) {
                    return environment.getAddress();
                }
                for (String address : memberAddresses) {
                    if (isNearby.test(address)) {
                        return address;
                    }
                }
            }
            String leader = leaderAddress;
            return leader.isEmpty() ? memberAddresses.getFirst() : leader;
        }

        private void sendAttempt(String address) {
            attemptCount++;
            Attempt attempt = new Attempt(address, environment.getClock().getMonotonicMillis());
            latestAttempt = attempt;
            runningAttempt.set(attempt);
            sendCopy(address).whenComplete((_, failure) -> {
                if (failure != null && !result.isDone() && runningAttempt.compareAndSet(attempt, null)) {
                    handleFailure(address, RpcException.fromFailure(failure));
                }
            });
        }

        private void handleResponse(String address, R response) {
            if (mode == Mode.ANY_REPLICA) {
                replicaAddress = address;
            } else {
                leaderAddress = address;
            }
            result.complete(response);
        }

        private void handleFailure(String address, RpcException failure) {
            RpcStatus status = failure.getStatus();
            if (status == RpcStatus.MOVED || status == RpcStatus.REJECTED || status == RpcStatus.OVERLOADED) {
                result.completeExceptionally(failure);
                return;
            }
            if (status == RpcStatus.UNAVAILABLE) {
                lastRefusal = failure;
            }
            String namedLeader = getRedirectAddress(failure);
            boolean redirected = !namedLeader.isEmpty();
            String nextAddress = redirected ? namedLeader : getNextMember(address);
            if (mode == Mode.ANY_REPLICA) {
                replicaAddress = nextAddress;
            } else if (redirected || address.equals(leaderAddress)) {
                leaderAddress = nextAddress;
            }
            int roundLength = memberAddresses.size() + 1;
            boolean roundEnded = attemptCount % roundLength == 0;
            long delayMillis = roundEnded
                    ? RetryPolicy.FOREGROUND
                            .getDelay(attemptCount / roundLength)
                            .toMillis()
                    : 0;
            if (roundEnded) {
                onUnreachable.run();
            }
            // An attempt with little time left would turn a definite refusal into an unknown outcome.
            Duration minTimeout =
                    mode == Mode.LEADER_ONCE ? Duration.ofNanos(attemptTimeoutNanos / 2) : MIN_ATTEMPT_TIMEOUT;
            boolean outOfTime =
                    getRemainingNanos() <= minTimeout.plusMillis(delayMillis).toNanos();
            if (outOfTime || (mode == Mode.LEADER_ONCE && !status.isDefiniteRefusal())) {
                // UNAVAILABLE names the cause, which a follower or a member that is down cannot. None applied the
                // request.
                result.completeExceptionally(
                        (status == RpcStatus.UNREACHABLE || status == RpcStatus.NOT_LEADER) && lastRefusal != null
                                ? lastRefusal
                                : failure);
            } else if (roundEnded) {
                environment.getTimer().schedule(Duration.ofMillis(delayMillis), () -> sendAttempt(nextAddress));
            } else {
                sendAttempt(nextAddress);
            }
        }

        private long getRemainingNanos() {
            return deadlineNanos - environment.getClock().getMonotonicNanos();
        }
    }
}
