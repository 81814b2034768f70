package com.worthwise.testkit.fault;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.runtime.rpc.Frame;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Records the feed batches that one store node receives, and later answers its fetches with them. A late response to an
 * expired call would be dropped by the RPC layer, so only this reaches the store's own guards. Thread-safe.
 */
public final class FeedReplay {
    private static final int MAX_BATCHES_PER_RANGE = 20;

    private final Map<KeyRange, Queue<FetchChangesResponse>> batchesByRange = new HashMap<>();
    private boolean replaying;
    private long replayedCount;

    public synchronized void startReplaying() {
        replaying = true;
    }

    public synchronized long getReplayedCount() {
        return replayedCount;
    }

    public synchronized int countRemainingBatches() {
        return batchesByRange.values().stream().mapToInt(Queue::size).sum();
    }

    synchronized Frame filterResponse(Frame frame) {
        boolean poll = frame.code() == LogMethods.POLL_CHANGES.id();
        if (frame.type() != Frame.Type.RESPONSE || (!poll && frame.code() != LogMethods.FETCH_CHANGES.id())) {
            return frame;
        }
        try {
            MessageLite response = poll
                    ? filterPoll(PollChangesResponse.parseFrom(frame.payload()))
                    : filterBatch(FetchChangesResponse.parseFrom(frame.payload()));
            return new Frame(frame.type(), frame.code(), frame.callId(), response.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("malformed feed batch", e);
        }
    }

    private PollChangesResponse filterPoll(PollChangesResponse poll) {
        return poll.toBuilder()
                .clearBatches()
                .addAllBatches(
                        poll.getBatchesList().stream().map(this::filterBatch).toList())
                .build();
    }

    private FetchChangesResponse filterBatch(FetchChangesResponse batch) {
        Queue<FetchChangesResponse> batches = batchesByRange.computeIfAbsent(batch.getRange(), _ -> new ArrayDeque<>());
        if (replaying && !batches.isEmpty()) {
            replayedCount++;
            return batches.remove();
        }
        if (!replaying && batch.getChangesCount() > 0 && batches.size() < MAX_BATCHES_PER_RANGE) {
            batches.add(batch);
        }
        return batch;
    }
}
