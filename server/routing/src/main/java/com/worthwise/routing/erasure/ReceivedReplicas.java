package com.worthwise.routing.erasure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tracks the replicas that a node has received and not erased since. Their content, as files, rows or log entries,
 * includes what the sources had yet to erase, which can be older than this node's last pass. Not thread-safe.
 */
final class ReceivedReplicas {
    /** The targets that existed at the start and have not been seen open. Any other opening may follow a file copy. */
    private final Set<String> unopenedNames = new HashSet<>();

    private Map<ErasureTarget, Long> receiptMillisByTarget = new HashMap<>();
    private List<ErasureTarget> knownTargets;

    /** Unless {@code receiptMillis} is 0, an earlier process received some of {@code targets} then. */
    ReceivedReplicas(List<ErasureTarget> targets, long receiptMillis, long nowMillis) {
        knownTargets = targets;
        for (ErasureTarget target : targets) {
            if (target instanceof ClosedReplica) {
                unopenedNames.add(target.getName());
            }
            if (receiptMillis != 0 || target.wasOpenedIncomplete()) {
                receiptMillisByTarget.put(target, receiptMillis != 0 ? receiptMillis : nowMillis);
            }
        }
    }

    void updateTargets(List<ErasureTarget> targets, long nowMillis) {
        // The wall clock can have been set back.
        receiptMillisByTarget.replaceAll((_, millis) -> Math.min(millis, nowMillis));
        if (targets.equals(knownTargets)) {
            return;
        }
        Set<ErasureTarget> previousTargets = new HashSet<>(knownTargets);
        Map<String, Long> receiptMillisByName = new HashMap<>();
        receiptMillisByTarget.forEach(
                (target, millis) -> receiptMillisByName.merge(target.getName(), millis, Math::min));
        knownTargets = targets;
        receiptMillisByTarget = new HashMap<>();
        for (ErasureTarget target : targets) {
            boolean opened = !previousTargets.contains(target) && !(target instanceof ClosedReplica);
            if ((opened && (!unopenedNames.remove(target.getName()) || target.wasOpenedIncomplete()))
                    || receiptMillisByName.containsKey(target.getName())) {
                receiptMillisByTarget.put(target, receiptMillisByName.getOrDefault(target.getName(), nowMillis));
            }
        }
    }

    OptionalLong findOldestReceiptMillis() {
        return receiptMillisByTarget.values().stream()
                .mapToLong(Long::longValue)
                .min();
    }

    /** Returns the replicas that were received up to {@code maxReceiptMillis}, and the shared targets. */
    List<ErasureTarget> listTargets(long maxReceiptMillis) {
        return knownTargets.stream()
                .filter(target -> target.isShared()
                        || receiptMillisByTarget.getOrDefault(target, Long.MAX_VALUE) <= maxReceiptMillis)
                .toList();
    }

    /** {@code pass} is complete. */
    void removeErasedTargets(ErasurePass pass) {
        receiptMillisByTarget.keySet().removeIf(pass::hasErased);
    }
}
