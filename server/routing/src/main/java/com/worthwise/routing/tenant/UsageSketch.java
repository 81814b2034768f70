package com.worthwise.routing.tenant;

import com.worthwise.protocol.message.UsageMeasure;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sums each {@link UsageMeasure} by workspace, in bounded memory. Not thread-safe.
 *
 * <p>The sums are exact for up to {@link #CAPACITY} workspaces. When one more arrives, only the workspaces with the
 * {@link #RETAINED_COUNT} highest sums of any measure remain, so a sum is a lower bound.
 */
final class UsageSketch {
    static final int CAPACITY = 1024;
    private static final int RETAINED_COUNT = 100;
    private static final int MEASURE_COUNT = UsageMeasure.BUSY_NANOS_VALUE + 1;

    private final Map<String, long[]> sumsById = new LinkedHashMap<>();

    void addAmount(String workspaceId, UsageMeasure measure, long amount) {
        getSums(workspaceId)[measure.getNumber()] += amount;
    }

    void addSketch(UsageSketch other) {
        other.sumsById.forEach((workspaceId, amounts) -> addAmounts(getSums(workspaceId), amounts));
    }

    /** Adds the positive sums of {@code measure}, multiplied by {@code weight}, to {@code valuesById}. */
    void collectValues(UsageMeasure measure, double weight, Map<String, Double> valuesById) {
        sumsById.forEach((workspaceId, sums) -> {
            if (sums[measure.getNumber()] > 0) {
                valuesById.merge(workspaceId, weight * (double) sums[measure.getNumber()], Double::sum);
            }
        });
    }

    private static void addAmounts(long[] sums, long[] amounts) {
        Arrays.setAll(sums, index -> sums[index] + amounts[index]);
    }

    private long[] getSums(String workspaceId) {
        long[] sums = sumsById.get(workspaceId);
        if (sums == null) {
            if (sumsById.size() == CAPACITY) {
                removeSmallSums();
            }
            sums = new long[MEASURE_COUNT];
            sumsById.put(workspaceId, sums);
        }
        return sums;
    }

    private void removeSmallSums() {
        long[] thresholds = new long[MEASURE_COUNT];
        Arrays.setAll(thresholds, this::computeThreshold);
        sumsById.values().removeIf(sums -> {
            for (int index = 0; index < MEASURE_COUNT; index++) {
                if (sums[index] > thresholds[index]) {
                    return false;
                }
            }
            return true;
        });
    }

    private long computeThreshold(int measureIndex) {
        long[] values = new long[CAPACITY];
        int count = 0;
        for (long[] sums : sumsById.values()) {
            values[count++] = sums[measureIndex];
        }
        Arrays.sort(values);
        return values[CAPACITY - RETAINED_COUNT - 1];
    }
}
