package com.worthwise.routing.erasure;

import com.worthwise.protocol.KeyRanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tracks the replicas that a node has received and not erased since. Their content, as files, rows or log entries,
 * includes what the sources had yet to erase, which can be older than this node's last pass. Not thread-safe.
 */
final class ReceivedReplicas {
    /** A received replica waits for this share of the delay, so that its rewrite avoids the load that moved it. */
    private static final int WAIT_DIVISOR = 48;

    /**
     * Each move would restart the wait of a replica that inherits no time of erasure. So the wait also ends at each multiple of this
     * share of the delay, which is the same instant on all nodes, once the replica has waited for the minimum share.
     */
    private static final int PERIOD_DIVISOR = 24;

    private static final int MIN_WAIT_DIVISOR = 288;

    /** A copy that takes longer than the interval of its source's passes would never end, and leave a shard with one replica. */
    static final int MAX_CANCEL_COUNT = 4;

    private final ErasureAges ages;

    /** The targets that existed at the start and have not been seen open. Any other opening may follow a file copy. */
    private final Set<String> unopenedNames = new HashSet<>();

    private Map<ErasureTarget, Receipt> receipts = new LinkedHashMap<>();
    private List<ErasureTarget> knownTargets;

    private final class Receipt {
        long receiptMillis;
        boolean copyCancelled;

        /** Includes the cancellations of the earlier targets with the same name. */
        int cancelCount;

        /** The lowest time that the target has reported, or 0. Its exports can hold the content until the shared targets are erased. */
        long inheritedMillis;

        Receipt(long receiptMillis, int cancelCount) {
            this.receiptMillis = receiptMillis;
            this.cancelCount = cancelCount;
        }

        /** A source that reports no time can have been about to start a pass. */
        long getErasedBeforeMillis() {
            return inheritedMillis != 0 ? inheritedMillis : receiptMillis - ages.computeIntervalMillis(0);
        }
    }

    /** Unless {@code receiptMillis} is 0, an earlier process received some of {@code targets} then. */
    ReceivedReplicas(ErasureAges ages, List<ErasureTarget> targets, long receiptMillis, long nowMillis) {
        this.ages = ages;
        knownTargets = targets;
        for (ErasureTarget target : targets) {
            if (target instanceof ClosedReplica) {
                unopenedNames.add(target.getName());
            }
            if (receiptMillis != 0 || target.wasOpenedIncomplete()) {
                receipts.put(target, new Receipt(receiptMillis != 0 ? receiptMillis : nowMillis, 0));
            }
        }
    }

    void updateTargets(List<ErasureTarget> targets, long nowMillis) {
        if (!targets.equals(knownTargets)) {
            replaceTargets(targets, nowMillis);
        }
        receipts.forEach((target, receipt) -> {
            // The wall clock can have been set back.
            receipt.receiptMillis = Math.min(receipt.receiptMillis, nowMillis);
            long reportedMillis = Math.min(target.getErasedBeforeMillis(), nowMillis);
            if (reportedMillis != 0 && (receipt.inheritedMillis == 0 || reportedMillis < receipt.inheritedMillis)) {
                receipt.inheritedMillis = reportedMillis;
            }
        });
    }

    OptionalLong findOldestReceiptMillis() {
        return receipts.values().stream()
                .mapToLong(receipt -> receipt.receiptMillis)
                .min();
    }

    /** Returns the lowest {@link ErasureTarget#getErasedBeforeMillis} of the received targets that pass {@code filter}, or MAX_VALUE. */
    long findErasedBeforeMillis(Predicate<ErasureTarget> filter) {
        return receipts.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().getErasedBeforeMillis())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    boolean isUnfinishedCopy(ErasureTarget target) {
        return receipts.containsKey(target) && target.isBeingCopied();
    }

    boolean hasDueTarget(long nowMillis) {
        return receipts.keySet().stream().anyMatch(target -> isDue(target, nowMillis));
    }

    /** Returns the received replicas whose erasure is due, and the shared targets. */
    List<ErasureTarget> listDueTargets(long nowMillis) {
        return knownTargets.stream()
                .filter(target -> target.isShared() || isDue(target, nowMillis))
                .toList();
    }

    /**
     * Cancels each copy whose content is about to miss its deadline. One that began after that limit continues, because another
     * attempt would be no better. A limit that is only assumed applies once: the source of a file copy enforces the true one, and a
     * rebuild from the log may be the shard's only replica.
     */
    void cancelExpiringCopies(long nowMillis) {
        receipts.forEach((target, receipt) -> {
            long limitMillis = receipt.getErasedBeforeMillis() + ages.getCopyLimitMillis();
            if (!receipt.copyCancelled
                    && receipt.cancelCount < (receipt.inheritedMillis == 0 ? 1 : MAX_CANCEL_COUNT)
                    && receipt.receiptMillis < limitMillis
                    && limitMillis <= nowMillis
                    && target.isBeingCopied()) {
                receipt.copyCancelled = true;
                receipt.cancelCount++;
                target.cancelCopy();
            }
        });
    }

    /** Returns a copy that was cancelled again after a whole interval between two erasures of its source. */
    Optional<ErasureTarget> findRepeatedlyCancelledCopy() {
        return receipts.entrySet().stream()
                .filter(entry ->
                        entry.getValue().cancelCount > 1 && entry.getKey().isBeingCopied())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Gives each complete replica without a time of erasure that of its receipt, or else {@code lastPassMillis}. */
    void assumeErasureTimes(long lastPassMillis) {
        for (ErasureTarget target : knownTargets) {
            if (target.getErasedBeforeMillis() == 0 && !target.isBeingCopied()) {
                Receipt receipt = receipts.get(target);
                target.assumeErasedBefore(receipt == null ? lastPassMillis : receipt.getErasedBeforeMillis());
            }
        }
    }

    /** Forgets the replicas that {@code pass} has erased, once it has erased the shared targets after them. */
    void removeErasedTargets(ErasurePass pass) {
        if (knownTargets.stream().filter(ErasureTarget::isShared).noneMatch(pass::needsErasure)) {
            receipts.keySet().removeIf(target -> pass.hasErased(target) || !target.mayHoldKeys(KeyRanges.ALL_KEYS));
        }
    }

    private boolean isDue(ErasureTarget target, long nowMillis) {
        Receipt receipt = receipts.get(target);
        if (receipt == null) {
            return false;
        }
        long maxDelayMillis = ages.maxDelayMillis();
        long maxWaitMillis = maxDelayMillis / WAIT_DIVISOR;
        long periodElapsedMillis = Math.floorMod(nowMillis, Math.max(1, maxDelayMillis / PERIOD_DIVISOR));
        return nowMillis - receipt.receiptMillis
                        >= Math.clamp(periodElapsedMillis, maxDelayMillis / MIN_WAIT_DIVISOR, maxWaitMillis)
                || nowMillis - receipt.getErasedBeforeMillis() >= ages.computeIntervalMillis(0) + maxWaitMillis;
    }

    private void replaceTargets(List<ErasureTarget> targets, long nowMillis) {
        Set<ErasureTarget> previousTargets = new HashSet<>(knownTargets);
        Map<ErasureTarget, Receipt> previousReceipts = receipts;
        Map<String, Receipt> receiptsByName = new HashMap<>();
        previousReceipts.forEach((target, receipt) -> receiptsByName.merge(
                target.getName(),
                receipt,
                (first, second) -> first.receiptMillis <= second.receiptMillis ? first : second));
        knownTargets = targets;
        receipts = new LinkedHashMap<>();
        for (ErasureTarget target : targets) {
            boolean opened = !previousTargets.contains(target) && !(target instanceof ClosedReplica);
            boolean received = opened && (!unopenedNames.remove(target.getName()) || target.wasOpenedIncomplete());
            Receipt unchanged = previousReceipts.get(target);
            Receipt predecessor = receiptsByName.get(target.getName());
            if (unchanged != null) {
                receipts.put(target, unchanged);
            } else if (predecessor != null) {
                boolean restarted = predecessor.cancelCount > 0 && target.wasOpenedIncomplete();
                receipts.put(
                        target,
                        new Receipt(restarted ? nowMillis : predecessor.receiptMillis, predecessor.cancelCount));
            } else if (received) {
                receipts.put(target, new Receipt(nowMillis, 0));
            }
        }
    }
}
