package com.worthwise.store.shared;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.Throttle;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.timing.HedgePolicy;
import com.worthwise.store.StoreSettings;
import com.worthwise.transfer.FileTransfers;
import java.time.Duration;

/** The batching and the budgets that all store replicas of a node share. */
public record SharedResources(
        FeedPoller feedPoller,
        FetchPermits fetchPermits,
        HedgePolicy feedHedging,
        ReportSender reportSender,
        Throttle recoveryThrottle,
        CopyBudget copyBudget,
        FileTransfers fileTransfers) {
    /** The heap that a batch takes as a response, as parsed changes and as mutations, for each of its bytes. */
    private static final int BATCH_HEAP_FACTOR = 3;

    public static SharedResources createResources(NodeEnvironment environment, FileTransfers fileTransfers) {
        long batchHeapBytes = (long) BATCH_HEAP_FACTOR * StoreSettings.getBatchBytes(environment.getSettings());
        int permitCount =
                Math.clamp(environment.getMemoryPlan().getBytes(HeapBudget.STORE_BATCHES) / batchHeapBytes, 4, 1024);
        // Reports take the same path as fetches, and never wait on purpose.
        HedgePolicy feedHedging = new HedgePolicy(Duration.ofMillis(20), Duration.ofMillis(60));
        return new SharedResources(
                new FeedPoller(environment),
                new FetchPermits(environment.getTimer(), permitCount),
                feedHedging,
                new ReportSender(environment, feedHedging::recordLatency),
                ClusterSettings.createRecoveryThrottle(environment),
                new CopyBudget(
                        environment.getClock(),
                        environment.getSettings().get(ClusterSettings.COPY_BYTES_PER_SECOND) == 0),
                fileTransfers);
    }
}
