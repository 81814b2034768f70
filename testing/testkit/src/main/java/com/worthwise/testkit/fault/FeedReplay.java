package com.worthwise.testkit.fault;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.KeyRange;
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

    private final Map<KeyRange, Queue<byte[]>> batchesByRange = new HashMap<>();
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
        if (frame.type() != Frame.Type.RESPONSE || frame.code() != LogMethods.FETCH_CHANGES.id()) {
            return frame;
        }
        FetchChangesResponse batch;
        try {
            batch = FetchChangesResponse.parseFrom(frame.payload());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("malformed feed batch", e);
        }
        Queue<byte[]> batches = batchesByRange.computeIfAbsent(batch.getRange(), _ -> new ArrayDeque<>());
        if (replaying && !batches.isEmpty()) {
            replayedCount++;
            return new Frame(frame.type(), frame.code(), frame.callId(), batches.remove());
        }
        if (!replaying && batch.getChangesCount() > 0 && batches.size() < MAX_BATCHES_PER_RANGE) {
            batches.add(frame.payload());
        }
        return frame;
    }
}
