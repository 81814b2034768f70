package com.worthwise.consensus.host;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The entries that this replica appended as leader and whose outcome a caller awaits. They outlive the leadership for a
 * while, since the next leader's log usually settles them. Confined to the replica's event loop.
 */
final class Proposals {
    private record Proposal(long index, int term, long appendMillis, CompletableFuture<Object> outcome) {}

    private static final long TIMEOUT_MILLIS = 10_000;
    private static final long TIMEOUT_WITHOUT_LEADERSHIP_MILLIS = 2000;

    private final ReplicaContext context;
    private final Supplier<RpcException> notLeaderSupplier;
    private final Deque<Proposal> pending = new ArrayDeque<>();
    private long lastContactMillis = Long.MIN_VALUE;

    Proposals(ReplicaContext context, Supplier<RpcException> notLeaderSupplier) {
        this.context = context;
        this.notLeaderSupplier = notLeaderSupplier;
    }

    /** Registers the last entry of the log. */
    void awaitLastEntry(CompletableFuture<Object> outcome) {
        LogContent content = context.getContent();
        pending.add(new Proposal(content.getLastIndex(), content.getTerm(), context.getNowMillis(), outcome));
    }

    /** Completes the proposal of {@code applied}, and refuses those of earlier terms, which can no longer commit. */
    void settleProposals(Entry applied, Object result) {
        while (!pending.isEmpty() && pending.getFirst().term() < applied.getTerm()) {
            pending.removeFirst().outcome().completeExceptionally(notLeaderSupplier.get());
        }
        Proposal first = pending.peekFirst();
        if (first != null && first.index() == applied.getIndex() && first.term() == applied.getTerm()) {
            pending.removeFirst().outcome().complete(result);
        }
    }

    /** Abandons old proposals. The shorter timeout applies only if the replica has neither known a leader, which would settle
     * them, nor heard of an election for as long. {@code contactMillis} is a time at which it did. */
    void expireProposals(long contactMillis) {
        lastContactMillis = Math.max(lastContactMillis, contactMillis);
        long timeoutMillis = lastContactMillis > context.getNowMillis() - TIMEOUT_WITHOUT_LEADERSHIP_MILLIS
                ? TIMEOUT_MILLIS
                : TIMEOUT_WITHOUT_LEADERSHIP_MILLIS;
        while (!pending.isEmpty() && context.getNowMillis() - pending.getFirst().appendMillis() >= timeoutMillis) {
            abandonProposal(pending.removeFirst(), "it did not commit within " + timeoutMillis + " ms");
        }
    }

    void abandonAllProposals(String reason) {
        while (!pending.isEmpty()) {
            abandonProposal(pending.removeFirst(), reason);
        }
    }

    private void abandonProposal(Proposal proposal, String reason) {
        context.host().metrics.unknownOutcomes.increment();
        proposal.outcome()
                .completeExceptionally(new RpcException(
                        RpcStatus.OUTCOME_UNKNOWN,
                        "the outcome of entry " + proposal.index() + " is unknown, since " + reason + ": "
                                + context.describeReplica()));
    }
}
