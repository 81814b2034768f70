package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The embedder calls in flight. The lock of the {@link EmbeddingScheduler} guards it.
 *
 * <p>A call is blocking if it is suspect or overdue, and one page can fill every shared slot with such calls. Workspaces without a
 * blocking call then get reserved slots. Those at most double the calls of a server that hangs on every input.
 */
final class CallSlots {
    private static final int RESERVED_SHARE_DIVISOR = 32;

    private final ConcurrencyLimit concurrencyLimit;
    private final int maxCallCount;
    private final List<EmbedderCall> calls = new ArrayList<>();

    CallSlots(ConcurrencyLimit concurrencyLimit, int maxCallCount) {
        this.concurrencyLimit = concurrencyLimit;
        this.maxCallCount = maxCallCount;
    }

    int getCallCount() {
        return calls.size();
    }

    void addCall(EmbedderCall call) {
        calls.add(call);
    }

    /**
     * Call it before {@link #removeCall}. The later calls may have waited for {@code call} in the server's queue, so they do not
     * hang. Returns true if one of them is expected to succeed.
     */
    boolean recordSuccess(EmbedderCall call, long nowMillis) {
        List<EmbedderCall> laterCalls = calls.subList(calls.indexOf(call) + 1, calls.size());
        laterCalls.forEach(later -> later.progressMillis = nowMillis);
        return laterCalls.stream().anyMatch(EmbedderCall::isExpectedToSucceed);
    }

    void removeCall(EmbedderCall call) {
        calls.remove(call);
    }

    boolean hasSharedSlot() {
        int suspectSlotCount = calls.stream().anyMatch(EmbedderCall::isSuspect) ? 1 : 0;
        int minReservedCount = Math.max(maxCallCount / RESERVED_SHARE_DIVISOR, maxCallCount > 2 ? suspectSlotCount : 0);
        return calls.size() < Math.min(maxCallCount - minReservedCount, concurrencyLimit.getLimit() + suspectSlotCount);
    }

    boolean hasReservedSlot(long nowMillis) {
        long blockingCount =
                calls.stream().filter(call -> isBlocking(call, nowMillis)).count();
        int limit = Math.max(2, concurrencyLimit.getLimit());
        return blockingCount > 0
                && calls.size() < Math.min(maxCallCount, limit + blockingCount)
                && calls.stream().filter(call -> call.reserved).count() < limit;
    }

    Set<ByteString> listBlockingWorkspaces(long nowMillis) {
        return calls.stream()
                .filter(call -> isBlocking(call, nowMillis))
                .flatMap(call -> call.tasks.stream())
                .map(EmbeddingTask::getWorkspaceKey)
                .collect(Collectors.toSet());
    }

    /** Returns the time at which one more call becomes blocking, or {@link Long#MAX_VALUE}. */
    long findNextOverdueMillis(long nowMillis) {
        return calls.stream()
                .filter(call -> !isBlocking(call, nowMillis))
                .mapToLong(call -> call.progressMillis + concurrencyLimit.getOverdueMillis())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    boolean isOverdue(EmbedderCall call, long nowMillis) {
        return nowMillis - call.progressMillis >= concurrencyLimit.getOverdueMillis();
    }

    private boolean isBlocking(EmbedderCall call, long nowMillis) {
        return call.isSuspect() || isOverdue(call, nowMillis);
    }
}
