package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.ConfirmTermRequest;
import com.worthwise.consensus.message.Member;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.HedgePolicy;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * ReadIndex. Thread-safe, and callers complete on any thread.
 *
 * <p>A read takes the next sequence number. It completes once a majority has confirmed the leader's term in response to
 * requests that were created at that number or later, and the apply that was running at its call has ended. Each
 * acknowledged append request is such a confirmation. If those do not suffice, a round asks just enough voters, and all of
 * them after the hedge delay. Their network threads answer, so a read waits for no follower's disk.
 */
public final class ReadBarrier {
    private record Read(long sequence, long applyCount, CompletableFuture<@Nullable Void> result) {}

    private static final class Round {
        final long sequence;
        long resendMillis;
        boolean hedged;

        Round(long sequence, long resendMillis) {
            this.sequence = sequence;
            this.resendMillis = resendMillis;
        }
    }

    private static final int MAX_READ_COUNT = 65_536;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final ReplicaContext context;
    private final Supplier<RpcException> notLeaderSupplier;
    private final HedgePolicy hedgePolicy = new HedgePolicy(Duration.ofMillis(10), Duration.ofMillis(40));
    private final AtomicLong sequence = new AtomicLong();
    private final List<Read> reads = new ArrayList<>();
    private final Map<Long, Long> confirmedSequencesByReplicaId = new HashMap<>();

    /** The voter that last answered a round in time is first. */
    private final List<Member> otherVoters = new ArrayList<>();

    private @Nullable Round round;
    private boolean timerScheduled;
    private long startedApplyCount;
    private long finishedApplyCount;
    private volatile int leaderTerm;

    public ReadBarrier(ReplicaContext context, Supplier<RpcException> notLeaderSupplier) {
        this.context = context;
        this.notLeaderSupplier = notLeaderSupplier;
    }

    /** Accepts reads. The replica must lead {@code term} and have applied an entry of it. */
    public synchronized void openBarrier(int term, List<Member> latestVoters) {
        leaderTerm = term;
        otherVoters.clear();
        otherVoters.addAll(latestVoters);
        otherVoters.remove(context.self());
        confirmedSequencesByReplicaId
                .keySet()
                .retainAll(otherVoters.stream().map(Member::getReplicaId).toList());
    }

    /** Refuses every read, now and until the next {@link #openBarrier}. */
    public void closeBarrier() {
        List<Read> refusedReads;
        synchronized (this) {
            leaderTerm = 0;
            round = null;
            refusedReads = List.copyOf(reads);
            reads.clear();
        }
        refusedReads.forEach(read -> read.result().completeExceptionally(notLeaderSupplier.get()));
    }

    /** The replica must have satisfied the restart rule. It need not lead. */
    public ReadConfirmation createConfirmation() {
        int term = context.getContent().getTerm();
        return ReadConfirmation.newBuilder()
                .setGroupId(context.groupId())
                .setReplicaId(context.self().getReplicaId())
                .setTerm(term)
                .setLeaderSequence(term == leaderTerm ? sequence.incrementAndGet() : 0)
                .build();
    }

    public CompletableFuture<@Nullable Void> awaitConfirmation(ReadConfirmation earlier) {
        Read read;
        synchronized (this) {
            if (leaderTerm == 0 || leaderTerm != context.getContent().getTerm()) {
                return CompletableFuture.failedFuture(notLeaderSupplier.get());
            }
            if (reads.size() >= MAX_READ_COUNT) {
                return CompletableFuture.failedFuture(new RpcException(
                        RpcStatus.OVERLOADED, MAX_READ_COUNT + " reads are waiting: " + context.describeReplica()));
            }
            read = new Read(selectSequence(earlier), startedApplyCount, new CompletableFuture<>());
            if (isComplete(read)) {
                return CompletableFuture.completedFuture(null);
            }
            reads.add(read);
            if (round != null) {
                return read.result();
            }
        }
        updateReads(() -> {});
        return read.result();
    }

    /** Returns the number to pass to {@link #recordConfirmation} for a request that is sent after this call. */
    public long getSequence() {
        return sequence.get();
    }

    /** Records that {@code voter} had seen no later term when it handled the request of {@code requestSequence}. */
    public void recordConfirmation(Member voter, long requestSequence) {
        updateReads(() -> {
            if (round != null && requestSequence >= round.sequence && otherVoters.remove(voter)) {
                otherVoters.addFirst(voter);
            }
            confirmedSequencesByReplicaId.merge(voter.getReplicaId(), requestSequence, Math::max);
        });
    }

    /** Call it before a new commit index becomes visible to anyone. */
    public synchronized void beginApply() {
        startedApplyCount++;
    }

    /** Call it once every committed entry is applied. */
    public void finishApply() {
        updateReads(() -> finishedApplyCount = startedApplyCount);
    }

    /** Returns 0 if {@code earlier} and this replica are a majority. */
    private long selectSequence(ReadConfirmation earlier) {
        if (earlier.getGroupId() == context.groupId() && earlier.getTerm() == leaderTerm) {
            if (earlier.getReplicaId() == context.self().getReplicaId() && earlier.getLeaderSequence() != 0) {
                return earlier.getLeaderSequence();
            }
            if (getRequiredVoterCount() == 1
                    && otherVoters.stream().anyMatch(voter -> voter.getReplicaId() == earlier.getReplicaId())) {
                return 0;
            }
        }
        return sequence.incrementAndGet();
    }

    /** Runs {@code update} under the lock, completes the reads that it releases, and starts a round if one is needed. */
    private void updateReads(Runnable update) {
        List<Read> completedReads = new ArrayList<>();
        List<Member> askedVoters = List.of();
        synchronized (this) {
            update.run();
            reads.removeIf(read -> isComplete(read) && completedReads.add(read));
            if (round != null && isConfirmed(round.sequence)) {
                round = null;
            }
            if (round == null && !reads.stream().allMatch(read -> isConfirmed(read.sequence()))) {
                round = new Round(sequence.get(), context.getNowMillis() + hedgePolicy.getDelayMillis());
                askedVoters = List.copyOf(otherVoters.subList(0, getRequiredVoterCount()));
                scheduleTimer(round);
            }
        }
        askedVoters.forEach(this::askVoter);
        completedReads.forEach(read -> read.result().complete(null));
    }

    private void askVoter(Member voter) {
        long requestSequence = sequence.get();
        ConfirmTermRequest request = ConfirmTermRequest.newBuilder()
                .setGroupId(context.groupId())
                .setRecipientId(voter.getReplicaId())
                .setTerm(leaderTerm)
                .build();
        long sentMillis = context.getNowMillis();
        context.getTransport()
                .call(voter.getAddress(), ConsensusMethods.CONFIRM_TERM, request, CALL_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        hedgePolicy.recordLatency(context.getNowMillis() - sentMillis);
                        recordConfirmation(voter, requestSequence);
                    } else {
                        askAllVoters(current -> !current.hedged && current.sequence <= requestSequence);
                    }
                });
    }

    private void askAllVoters(Predicate<Round> condition) {
        List<Member> askedVoters = List.of();
        synchronized (this) {
            if (round != null && condition.test(round)) {
                round.hedged = true;
                round.resendMillis = context.getNowMillis()
                        + RetryPolicy.BACKGROUND.firstDelay().toMillis();
                askedVoters = List.copyOf(otherVoters);
            }
            if (round != null) {
                scheduleTimer(round);
            }
        }
        askedVoters.forEach(this::askVoter);
    }

    /** One timer serves all rounds, because nearly all of them end before it fires. */
    private void scheduleTimer(Round current) {
        if (timerScheduled) {
            return;
        }
        timerScheduled = true;
        long delayMillis = Math.clamp(current.resendMillis - context.getNowMillis(), 1, hedgePolicy.getDelayMillis());
        context.host().environment.getTimer().schedule(Duration.ofMillis(delayMillis), () -> {
            updateReads(() -> timerScheduled = false);
            askAllVoters(running -> context.getNowMillis() >= running.resendMillis);
        });
    }

    private boolean isComplete(Read read) {
        return read.applyCount() <= finishedApplyCount && isConfirmed(read.sequence());
    }

    private boolean isConfirmed(long readSequence) {
        int confirmedCount = 0;
        for (Member voter : otherVoters) {
            confirmedCount +=
                    confirmedSequencesByReplicaId.getOrDefault(voter.getReplicaId(), 0L) >= readSequence ? 1 : 0;
        }
        return confirmedCount >= getRequiredVoterCount();
    }

    /** Returns how many other voters form a majority with the leader. */
    private int getRequiredVoterCount() {
        return (otherVoters.size() + 1) / 2;
    }
}
