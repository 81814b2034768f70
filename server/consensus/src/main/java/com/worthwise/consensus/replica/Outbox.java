package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.RaftBatch;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Sends the Raft messages of all groups. The groups of a node propose on the same tick, so the messages for a peer that
 * shares several groups are collected briefly and sent as one frame. Thread-safe.
 */
public final class Outbox {
    private static final class PendingBatch {
        final RaftBatch.Builder envelopes = RaftBatch.newBuilder();
        long sizeBytes;
    }

    private static final Duration BATCH_DELAY = Duration.ofNanos(500_000);
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** A follower gets every second entry at once, so with fewer groups most batches would hold one message. */
    private static final int MIN_SHARED_GROUP_COUNT = 4;

    private final NodeEnvironment environment;
    private final EventLoop timer;
    private final Map<String, PendingBatch> batchesByAddress = new HashMap<>();
    private volatile Set<String> batchedAddresses = Set.of();

    Outbox(NodeEnvironment environment) {
        this.environment = environment;
        // The shared timer would round the delay up to 2 ms.
        timer = environment.createDedicatedLoop("raft-outbox");
    }

    /** Batches for the peers that follow, or that lead, enough of the groups in their keepalive. */
    public void selectBatchedPeers(Map<String, Keepalive.Builder> keepalivesByAddress) {
        Set<String> addresses = new HashSet<>();
        keepalivesByAddress.forEach((address, keepalive) -> {
            long ledCount = keepalive.getGroupsList().stream()
                    .filter(Keepalive.Group::getFromLeader)
                    .count();
            if (Math.max(ledCount, keepalive.getGroupsCount() - ledCount) >= MIN_SHARED_GROUP_COUNT) {
                addresses.add(address);
            }
        });
        batchedAddresses = addresses;
    }

    void sendEnvelope(String address, RaftEnvelope envelope) {
        if (!batchedAddresses.contains(address) || !addToBatch(address, envelope)) {
            environment.getTransport().send(address, ConsensusMethods.RAFT_MESSAGE, envelope);
        }
    }

    /** Returns false if {@code envelope} does not fit. It then overtakes the batch, which Raft tolerates. */
    private synchronized boolean addToBatch(String address, RaftEnvelope envelope) {
        PendingBatch batch = batchesByAddress.get(address);
        if (envelope.getSerializedSize() + (batch == null ? 0 : batch.sizeBytes) > MAX_BATCH_BYTES) {
            return false;
        }
        if (batch == null) {
            batch = new PendingBatch();
            batchesByAddress.put(address, batch);
            timer.schedule(
                    BATCH_DELAY,
                    () -> environment.getTransport().send(address, ConsensusMethods.RAFT_BATCH, takeBatch(address)));
        }
        batch.envelopes.addEnvelopes(envelope);
        batch.sizeBytes += envelope.getSerializedSize();
        return true;
    }

    private synchronized RaftBatch takeBatch(String address) {
        return Objects.requireNonNull(batchesByAddress.remove(address))
                .envelopes
                .build();
    }
}
