package com.worthwise.consensus;

import com.worthwise.consensus.message.ConfirmTermRequest;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * ReadIndex. Thread-safe. A round asks the voters to confirm the leader's term, and callers that arrive meanwhile share
 * the next round. The leader applies an entry in the task that commits it, so a round also waits for one task of the event
 * loop, which it queues when it starts. Callers complete on any thread.
 *
 * <p>MicroRaft's own ReadIndex travels with append requests, and so waits for the followers' fsync and apply. These
 * requests are answered on the followers' network threads.
 */
final class ReadBarrier {
    private static final class Round {
        final int term;
        final List<CompletableFuture<@Nullable Void>> callers;
        final List<Member> confirmedVoters = new ArrayList<>();
        boolean applied;
        boolean overdue;

        Round(int term, List<CompletableFuture<@Nullable Void>> callers) {
            this.term = term;
            this.callers = callers;
        }
    }

    private static final int MAX_CALLER_COUNT = 65_536;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final ReplicaContext context;
    private final Supplier<RpcException> notLeaderSupplier;
    private List<CompletableFuture<@Nullable Void>> waitingCallers = new ArrayList<>();
    private @Nullable Round round;

    /** Rounds that have a majority and still wait for the loop. They do not delay the next round. */
    private final Queue<Round> confirmedRounds = new ArrayDeque<>();

    private int callerCount;
    private List<Member> voters = List.of();
    private int leaderTerm;

    ReadBarrier(ReplicaContext context, Supplier<RpcException> notLeaderSupplier) {
        this.context = context;
        this.notLeaderSupplier = notLeaderSupplier;
    }

    /** Accepts callers. The replica must lead {@code term} and have applied an entry of it. */
    synchronized void openBarrier(int term, List<Member> latestVoters) {
        leaderTerm = term;
        voters = latestVoters;
    }

    /** Refuses every caller, now and until the next {@link #openBarrier}. */
    void closeBarrier() {
        List<CompletableFuture<@Nullable Void>> callers = new ArrayList<>();
        synchronized (this) {
            leaderTerm = 0;
            callerCount = 0;
            confirmedRounds.forEach(confirmed -> callers.addAll(confirmed.callers));
            confirmedRounds.clear();
            if (round != null) {
                callers.addAll(round.callers);
            }
            callers.addAll(waitingCallers);
            waitingCallers.clear();
            round = null;
        }
        callers.forEach(caller -> caller.completeExceptionally(notLeaderSupplier.get()));
    }

    CompletableFuture<@Nullable Void> awaitConfirmation() {
        CompletableFuture<@Nullable Void> caller = new CompletableFuture<>();
        Round started;
        synchronized (this) {
            if (leaderTerm == 0) {
                return CompletableFuture.failedFuture(notLeaderSupplier.get());
            }
            if (callerCount >= MAX_CALLER_COUNT) {
                return CompletableFuture.failedFuture(new RpcException(
                        RpcStatus.OVERLOADED, MAX_CALLER_COUNT + " reads are waiting: " + context.describeReplica()));
            }
            waitingCallers.add(caller);
            callerCount++;
            started = round == null ? startRound() : null;
        }
        if (started != null) {
            runRound(started);
        }
        return caller;
    }

    /** Asks again if the round was already running at the previous call. */
    void resendIfOverdue() {
        Round current;
        synchronized (this) {
            current = round;
            if (current == null) {
                return;
            }
            if (!current.overdue) {
                current.overdue = true;
                return;
            }
        }
        askVoters(current);
    }

    private Round startRound() {
        Round started = new Round(leaderTerm, waitingCallers);
        waitingCallers = new ArrayList<>();
        round = started;
        return started;
    }

    private void runRound(Round started) {
        context.loop().execute(() -> updateRounds(() -> started.applied = true));
        askVoters(started);
    }

    private void askVoters(Round asked) {
        List<Member> currentVoters;
        synchronized (this) {
            currentVoters = voters;
        }
        for (Member voter : currentVoters) {
            if (voter.equals(context.self())) {
                recordConfirmation(asked, voter);
                continue;
            }
            ConfirmTermRequest request = ConfirmTermRequest.newBuilder()
                    .setGroupId(context.groupId())
                    .setRecipientId(voter.getReplicaId())
                    .setTerm(asked.term)
                    .build();
            context.getTransport()
                    .call(voter.getAddress(), ConsensusMethods.CONFIRM_TERM, request, CALL_TIMEOUT)
                    .thenRun(() -> recordConfirmation(asked, voter));
        }
    }

    private void recordConfirmation(Round asked, Member voter) {
        updateRounds(() -> asked.confirmedVoters.add(voter));
    }

    /** Runs {@code update} under the lock, and completes the callers of each round that has nothing outstanding. */
    private void updateRounds(Runnable update) {
        List<CompletableFuture<@Nullable Void>> callers = new ArrayList<>();
        Round next = null;
        synchronized (this) {
            update.run();
            if (round != null && hasMajority(round)) {
                confirmedRounds.add(round);
                round = null;
                next = waitingCallers.isEmpty() ? null : startRound();
            }
            while (!confirmedRounds.isEmpty() && confirmedRounds.element().applied) {
                callers.addAll(confirmedRounds.remove().callers);
            }
            callerCount -= callers.size();
        }
        if (next != null) {
            runRound(next);
        }
        callers.forEach(caller -> caller.complete(null));
    }

    private boolean hasMajority(Round asked) {
        int confirmedCount = 0;
        for (Member voter : voters) {
            confirmedCount += asked.confirmedVoters.contains(voter) ? 1 : 0;
        }
        return confirmedCount > voters.size() / 2;
    }
}
