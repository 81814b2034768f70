package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The write rate of a partition and of its busiest workspace. The Misra-Gries summary bounds the memory, and
 * underestimates a workspace by at most 1/33 of all writes. The group's event loop writes, any thread reads.
 */
public final class WriteStatistics {
    private static final int COUNTER_COUNT = 32;
    private static final long WINDOW_MILLIS = 3000;

    private final Map<ByteString, long[]> countsByWorkspace = new LinkedHashMap<>();
    private long writeCount;
    private long windowStartMillis;
    private volatile Rates rates = new Rates(0, ByteString.EMPTY, 0);

    /** The rates of the last complete window. */
    public record Rates(int writesPerSecond, ByteString busiestWorkspaceKey, int busiestWritesPerSecond) {}

    WriteStatistics(long nowMillis) {
        windowStartMillis = nowMillis;
    }

    Rates getRates() {
        return rates;
    }

    void recordWrite(ByteString workspaceKey) {
        writeCount++;
        long[] count = countsByWorkspace.get(workspaceKey);
        if (count != null) {
            count[0]++;
        } else if (countsByWorkspace.size() < COUNTER_COUNT) {
            countsByWorkspace.put(ByteString.copyFrom(workspaceKey.asReadOnlyByteBuffer()), new long[] {1});
        } else {
            countsByWorkspace.values().removeIf(other -> --other[0] == 0);
        }
    }

    /** Publishes the rates and starts a new window, if the current one is complete at {@code nowMillis}. */
    void advanceWindow(long nowMillis) {
        long elapsedMillis = nowMillis - windowStartMillis;
        if (elapsedMillis < WINDOW_MILLIS) {
            return;
        }
        ByteString busiestKey = ByteString.EMPTY;
        long busiestCount = 0;
        for (Map.Entry<ByteString, long[]> entry : countsByWorkspace.entrySet()) {
            if (entry.getValue()[0] > busiestCount) {
                busiestKey = entry.getKey();
                busiestCount = entry.getValue()[0];
            }
        }
        rates = new Rates((int) Math.round(writeCount * 1e3 / elapsedMillis), busiestKey, (int)
                (busiestCount * 1000 / elapsedMillis));
        countsByWorkspace.clear();
        writeCount = 0;
        windowStartMillis = nowMillis;
    }
}
