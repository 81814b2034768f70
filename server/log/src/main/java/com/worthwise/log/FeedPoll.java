package com.worthwise.log;

import com.worthwise.log.feed.TailReader;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.PollChangesRequest;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** Answers one {@link PollChangesRequest}: it waits once for each partition, and reads all batches in one task. */
final class FeedPoll {
    private static final long MAX_WAIT_MILLIS = 60_000;
    private static final long MAX_RESPONSE_BYTES = 2 << 20;

    private final Clock clock;
    private final PollChangesRequest request;
    private final long startMillis;
    private final Map<Long, Optional<PartitionReads>> readsByPartition = new LinkedHashMap<>();
    private final AtomicBoolean answering = new AtomicBoolean();
    private final CompletableFuture<PollChangesResponse> result = new CompletableFuture<>();

    private FeedPoll(Clock clock, PollChangesRequest request) {
        this.clock = clock;
        this.request = request;
        startMillis = clock.getMonotonicMillis();
    }

    /** {@code getReads} throws {@link RpcException} for a partition without a serving replica. */
    static CompletableFuture<PollChangesResponse> startPoll(
            Clock clock, PollChangesRequest request, LongFunction<PartitionReads> getReads) {
        if (request.getFetchesCount() == 0 || request.getFetchesCount() != request.getWaitMillisCount()) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "a poll needs at least one fetch, and one wait for each: fetchCount=" + request.getFetchesCount()
                            + " waitCount=" + request.getWaitMillisCount());
        }
        FeedPoll poll = new FeedPoll(clock, request);
        Map<Long, List<FetchChangesRequest>> fetchesByPartition = request.getFetchesList().stream()
                .collect(Collectors.groupingBy(
                        FetchChangesRequest::getPartitionId, LinkedHashMap::new, Collectors.toList()));
        for (long partitionId : fetchesByPartition.keySet()) {
            try {
                poll.readsByPartition.put(partitionId, Optional.of(getReads.apply(partitionId)));
            } catch (RpcException _) {
                poll.readsByPartition.put(partitionId, Optional.empty());
            }
        }
        long waitMillis = poll.readsByPartition.containsValue(Optional.empty())
                ? 0
                : Math.clamp(Collections.min(request.getWaitMillisList()), 0, MAX_WAIT_MILLIS);
        fetchesByPartition.forEach((partitionId, fetches) -> poll.findReads(partitionId)
                .ifPresent(reads -> reads.runWhenChanged(fetches, waitMillis, poll::answerPoll)));
        if (poll.readsByPartition.values().stream().allMatch(Optional::isEmpty)) {
            poll.answerPoll();
        }
        return poll.result;
    }

    private Optional<PartitionReads> findReads(long partitionId) {
        return readsByPartition.getOrDefault(partitionId, Optional.empty());
    }

    private void answerPoll() {
        if (answering.compareAndSet(false, true)) {
            result.completeAsync(this::readBatches, Runnable::run);
        }
    }

    private PollChangesResponse readBatches() {
        long elapsedMillis = clock.getMonotonicMillis() - startMillis;
        PollChangesResponse.Builder response = PollChangesResponse.newBuilder();
        Map<PartitionReads, TailReader> tailReaders = new HashMap<>();
        long responseBytes = 0;
        for (int index = 0; index < request.getFetchesCount(); index++) {
            FetchChangesRequest fetch = request.getFetches(index);
            PartitionReads reads = findReads(fetch.getPartitionId()).orElse(null);
            if (reads != null && elapsedMillis < request.getWaitMillis(index) && !reads.hasChanged(fetch)) {
                continue;
            }
            FetchChangesResponse batch = reads == null || responseBytes >= MAX_RESPONSE_BYTES
                    ? null
                    : reads.findRecentChanges(
                            fetch, tailReaders.computeIfAbsent(reads, PartitionReads::createTailReader));
            if (batch == null) {
                response.addDeferredIndexes(index);
            } else {
                response.addBatches(batch).addBatchIndexes(index);
                responseBytes += batch.getChangesList().stream()
                        .mapToLong(HeapSizes::estimateBytes)
                        .sum();
            }
        }
        return response.build();
    }
}
