package com.worthwise.testkit.load;

import com.worthwise.runtime.timing.RetryPolicy;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;

/** Sends the batches of a bulk load, as an importer does. */
public final class BulkWrites {
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(50, 1000);

    private BulkWrites() {}

    /** Blocks until {@code sendBatch}, which returns the writes that were not acknowledged, returns none. */
    public static <T> void sendUntilAcknowledged(List<T> writes, UnaryOperator<List<T>> sendBatch) {
        List<T> remaining = sendBatch.apply(writes);
        for (int failureCount = 1; !remaining.isEmpty(); failureCount++) {
            try {
                Thread.sleep(RETRY_POLICY.getDelay(failureCount));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("the bulk load was interrupted");
            }
            remaining = sendBatch.apply(remaining);
        }
    }
}
