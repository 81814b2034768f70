package com.worthwise.vector.pending;

import java.util.Map;
import java.util.TreeMap;

/**
 * A lower bound, in constant space, on the age of a workspace's spilled documents, which leave in version order.
 *
 * <p>Log time does not follow version order, because a chunk can inherit the time of one that it replaces. So each
 * step maps a version to the earliest time of the documents up to it that no earlier step covers. Times increase with
 * versions, and merging two steps can only make the bound earlier.
 */
final class SpilledAges {
    private static final int MAX_STEP_COUNT = 32;

    private final TreeMap<Long, Long> timesByLastVersion = new TreeMap<>();
    private long firstVersion = Long.MAX_VALUE;

    void addAge(PendingAge age) {
        firstVersion = Math.min(firstVersion, age.version());
        Map.Entry<Long, Long> covering = timesByLastVersion.ceilingEntry(age.version());
        if (covering != null && covering.getValue() <= age.logTimeMillis()) {
            return;
        }
        timesByLastVersion.headMap(age.version()).values().removeIf(time -> time >= age.logTimeMillis());
        timesByLastVersion.put(age.version(), age.logTimeMillis());
        if (timesByLastVersion.size() > MAX_STEP_COUNT) {
            mergeClosestSteps();
        }
    }

    /** Records that no spilled document has a version below {@code version}. */
    void advanceToVersion(long version) {
        firstVersion = version;
        timesByLastVersion.headMap(version).clear();
    }

    PendingAge getAge() {
        Map.Entry<Long, Long> first = timesByLastVersion.firstEntry();
        return first == null ? PendingAge.NONE : new PendingAge(firstVersion, first.getValue());
    }

    private void mergeClosestSteps() {
        Long[] versions = timesByLastVersion.keySet().toArray(new Long[0]);
        Long[] times = timesByLastVersion.values().toArray(new Long[0]);
        int best = 0;
        for (int index = 1; index + 2 < times.length; index++) {
            if (times[index + 2] - times[index] < times[best + 2] - times[best]) {
                best = index;
            }
        }
        timesByLastVersion.remove(versions[best]);
        timesByLastVersion.put(versions[best + 1], times[best]);
    }
}
