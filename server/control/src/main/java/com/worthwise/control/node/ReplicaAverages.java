package com.worthwise.control.node;

import com.worthwise.control.planner.ClusterView.ReplicaRates;
import com.worthwise.protocol.message.StoreReplicaStatus;

/** The moving averages of a store replica's reports since it entered its current state. */
public final class ReplicaAverages {
    private final MovingAverage loopTime;
    private final MovingAverage readTime;
    private final MovingAverage growth;
    private long chunkCount;
    private long sampleMillis;

    ReplicaAverages(StoreReplicaStatus status, long windowMillis, long nowMillis) {
        loopTime = new MovingAverage(windowMillis, nowMillis);
        readTime = new MovingAverage(windowMillis, nowMillis);
        growth = new MovingAverage(windowMillis, nowMillis);
        chunkCount = status.getChunkCount();
        sampleMillis = nowMillis;
    }

    void addSample(StoreReplicaStatus status, long nowMillis) {
        if (nowMillis == sampleMillis) {
            return;
        }
        loopTime.addSample(status.getLoopMicrosPerSecond(), nowMillis);
        readTime.addSample(status.getReadMicrosPerSecond(), nowMillis);
        growth.addSample((status.getChunkCount() - chunkCount) * 1000 / (nowMillis - sampleMillis), nowMillis);
        chunkCount = status.getChunkCount();
        sampleMillis = nowMillis;
    }

    public ReplicaRates getRates() {
        return new ReplicaRates(
                loopTime.getUnbiasedValue(), readTime.getUnbiasedValue(), Math.max(0, growth.getUnbiasedValue()));
    }
}
