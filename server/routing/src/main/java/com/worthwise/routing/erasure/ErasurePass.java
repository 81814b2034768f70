package com.worthwise.routing.erasure;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.timing.RetryPolicy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Erases each target of a node once, those that appear later included. A target that fails is retried and delays no
 * other. It runs on {@code loop}, and its getters are thread-safe.
 */
final class ErasurePass {
    /** An attempt can flush databases, so a lasting failure is not retried often. */
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(100, 3000);

    /** An attempt can scan a replica and retrain its codebooks before it finds that the disk lacks space. */
    private static final RetryPolicy SPACE_RETRY_POLICY = RetryPolicy.ofMillis(1000, 30_000);

    private final Clock clock;
    private final EventLoop loop;
    private final Supplier<List<ErasureTarget>> targetSource;
    private final KeyRange range;
    private final Predicate<ErasureTarget> startPermit;
    private final long startWallClockMillis;
    private final Set<ErasureTarget> erasedTargets = ConcurrentHashMap.newKeySet();
    /** Erased targets that are due again, because another one has blocked the pass. */
    private final Set<ErasureTarget> repeatedTargets = new HashSet<>();

    private final Set<ErasureTarget> runningTargets = new HashSet<>();
    private final Map<ErasureTarget, Failure> failures = new ConcurrentHashMap<>();
    private List<ErasureTarget> knownTargets = List.of();
    /** Counts the events after which the shared targets must be erased again. */
    private long changeCount;

    private int maxRunningCount;
    private boolean cancelled;

    private record Failure(String reason, int count, long wallClockMillis, long retryMillis) {}

    /** {@code startPermit} can defer the first attempt of a target. */
    ErasurePass(
            Clock clock,
            EventLoop loop,
            Supplier<List<ErasureTarget>> targetSource,
            KeyRange range,
            int maxRunningCount,
            Predicate<ErasureTarget> startPermit) {
        this.startPermit = startPermit;
        this.clock = clock;
        this.loop = loop;
        this.targetSource = targetSource;
        this.range = range;
        this.maxRunningCount = maxRunningCount;
        startWallClockMillis = clock.getWallClockMillis();
    }

    long getStartWallClockMillis() {
        return startWallClockMillis;
    }

    boolean coversAllKeys() {
        return range.equals(KeyRanges.ALL_KEYS);
    }

    boolean isComplete() {
        return targetSource.get().stream().noneMatch(this::needsErasure);
    }

    boolean hasErased(ErasureTarget target) {
        return erasedTargets.contains(target);
    }

    float getProgress() {
        long remainingCount =
                targetSource.get().stream().filter(this::needsErasure).count();
        return 1 - (float) remainingCount / Math.max(1, remainingCount + erasedTargets.size());
    }

    /** Returns the last failure of a target that is not erased yet, or an empty string. */
    String getWaitReason() {
        for (ErasureTarget target : targetSource.get()) {
            Failure failure = failures.get(target);
            if (failure != null && needsErasure(target)) {
                return "cannot erase " + target.getName() + ": " + failure.reason();
            }
        }
        return "";
    }

    /**
     * Returns true if each remaining replica has been attempted, and a target has failed at or after {@code wallClockMillis}. An earlier
     * failure says nothing about its running retry.
     */
    boolean isBlockedSince(long wallClockMillis) {
        List<ErasureTarget> remaining =
                targetSource.get().stream().filter(this::needsErasure).toList();
        return remaining.stream().allMatch(target -> target.isShared() || failures.containsKey(target))
                && remaining.stream()
                        .map(failures::get)
                        .anyMatch(failure -> failure != null && failure.wallClockMillis() >= wallClockMillis);
    }

    void setMaxRunningCount(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    /** Erases the erased replicas again, and then the shared files. The remaining replicas keep their progress. */
    void repeatErasures() {
        erasedTargets.stream().filter(target -> !target.isShared()).forEach(repeatedTargets::add);
    }

    void cancelPass() {
        cancelled = true;
    }

    /** Starts the erasures that are due. Call it periodically. */
    void startErasures() {
        List<ErasureTarget> targets = targetSource.get();
        if (!targets.equals(knownTargets)) {
            knownTargets = targets;
            Set<ErasureTarget> current = new HashSet<>(targets);
            erasedTargets.retainAll(current);
            repeatedTargets.retainAll(current);
            failures.keySet().retainAll(current);
            invalidateSharedTargets();
        }
        targets.stream().filter(target -> !target.isShared()).forEach(this::startIfDue);
        if (runningTargets.stream().allMatch(failures::containsKey)
                && targets.stream()
                        .noneMatch(target -> !target.isShared() && isDue(target) && !failures.containsKey(target))) {
            targets.stream().filter(ErasureTarget::isShared).forEach(this::startIfDue);
        }
    }

    boolean needsErasure(ErasureTarget target) {
        return !erasedTargets.contains(target) && target.mayHoldKeys(range);
    }

    private boolean isDue(ErasureTarget target) {
        return needsErasure(target) || repeatedTargets.contains(target);
    }

    private void startIfDue(ErasureTarget target) {
        Failure previous = failures.get(target);
        // Retries have slots of their own, because each can take a whole timeout.
        long runningCount = runningTargets.stream()
                .filter(running -> failures.containsKey(running) == (previous != null))
                .count();
        if (cancelled
                || runningCount >= maxRunningCount
                || !isDue(target)
                || (previous != null && clock.getMonotonicMillis() < previous.retryMillis())
                || runningTargets.contains(target)
                || (previous == null && needsErasure(target) && !startPermit.test(target))) {
            return;
        }
        runningTargets.add(target);
        long changeCountAtStart = changeCount;
        Futures.handleOnLoop(
                target.eraseRemovedContent(),
                loop,
                _ -> {
                    runningTargets.remove(target);
                    failures.remove(target);
                    if (!target.isShared()) {
                        invalidateSharedTargets();
                        repeatedTargets.remove(target);
                        if (erasedTargets.add(target)
                                && knownTargets.stream().noneMatch(other -> !other.isShared() && needsErasure(other))) {
                            // Nothing blocks the pass any more, and the next one follows at once.
                            repeatedTargets.clear();
                        }
                    } else if (changeCount == changeCountAtStart) {
                        erasedTargets.add(target);
                    }
                    startErasures();
                },
                failure -> {
                    runningTargets.remove(target);
                    int count = previous == null ? 1 : previous.count() + 1;
                    boolean lacksSpace = failure instanceof DiskException diskFailure && diskFailure.isSpaceRefusal();
                    long retryMillis = clock.getMonotonicMillis()
                            + (lacksSpace ? SPACE_RETRY_POLICY : RETRY_POLICY)
                                    .getDelay(count)
                                    .toMillis();
                    failures.put(
                            target,
                            new Failure(
                                    String.valueOf(failure.getMessage()),
                                    count,
                                    clock.getWallClockMillis(),
                                    retryMillis));
                    startErasures();
                });
    }

    private void invalidateSharedTargets() {
        changeCount++;
        erasedTargets.removeIf(ErasureTarget::isShared);
    }
}
