package com.worthwise.client;

import java.time.Duration;

/** The size of batch requests. A proxy's limit is permanent, and that of a slow link lasts until requests are fast again. Thread-safe. */
final class BatchSizeLimit {
    private static final int MAX_BYTES = 4 << 20;
    private static final int MIN_REFUSED_BYTES = 64 << 10;
    private static final int MIN_TIMED_OUT_BYTES = 256 << 10;

    private final Duration maxFastDuration;
    private long proxyMaxBytes = MAX_BYTES;
    private long maxBytes = MAX_BYTES;

    BatchSizeLimit(Duration requestTimeout) {
        maxFastDuration = requestTimeout.dividedBy(16);
    }

    synchronized long getMaxBytes() {
        return maxBytes;
    }

    synchronized void recordTooLarge(long requestBytes) {
        if (requestBytes > MIN_REFUSED_BYTES) {
            proxyMaxBytes = Math.min(proxyMaxBytes, Math.max(MIN_REFUSED_BYTES, requestBytes / 2));
            maxBytes = Math.min(maxBytes, proxyMaxBytes);
        }
    }

    synchronized void recordTimeout(long requestBytes) {
        if (requestBytes > MIN_TIMED_OUT_BYTES) {
            maxBytes = Math.min(maxBytes, Math.max(MIN_TIMED_OUT_BYTES, requestBytes / 2));
        }
    }

    synchronized void recordSuccess(long requestBytes, Duration elapsed) {
        if (elapsed.compareTo(maxFastDuration) < 0) {
            maxBytes = Math.max(maxBytes, Math.min(proxyMaxBytes, 2 * requestBytes));
        }
    }
}
