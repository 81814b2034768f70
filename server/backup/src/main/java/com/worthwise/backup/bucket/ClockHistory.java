package com.worthwise.backup.bucket;

import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.ClockStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Interprets the times of restore points by the {@link ClockStep}s in the newest manifest. The steps divide the sequences into
 * periods, in each of which the times rise as the monotonic clock did. If a step undoes earlier ones, the periods between had
 * a wrong clock, and their times are corrected.
 */
public final class ClockHistory {
    /** A smaller difference between two clocks is ignored. */
    public static final long TOLERANCE_MILLIS = 2000;

    private static final int MAX_STEP_COUNT = 256;
    /** A step undoes earlier ones if less than this share of it remains. The rest can be a restart. */
    private static final double MAX_REMAINING_SHARE = 0.25;

    private final List<Period> periods = new ArrayList<>();

    /**
     * @param startMillis the {@code time_millis} at {@code firstSequence}
     * @param offsetMillis the sum of the steps before this period
     * @param correctionMillis is added to each time of this period
     */
    record Period(
            long firstSequence,
            long lastSequence,
            long startMillis,
            long endMillis,
            long offsetMillis,
            long correctionMillis) {
        private Period withOffsetOf(Period other) {
            return new Period(
                    firstSequence,
                    lastSequence,
                    startMillis,
                    endMillis,
                    offsetMillis,
                    other.offsetMillis - offsetMillis);
        }
    }

    public ClockHistory(BackupManifest newest) {
        long firstSequence = newest.getOldestSequence();
        long startMillis = newest.getOldestTimeMillis();
        long offsetMillis = 0;
        for (ClockStep step : newest.getClockStepsList()) {
            if (step.getSequence() > firstSequence) {
                periods.add(new Period(
                        firstSequence,
                        step.getSequence() - 1,
                        startMillis,
                        step.getPreviousTimeMillis(),
                        offsetMillis,
                        0));
                firstSequence = step.getSequence();
                startMillis = step.getTimeMillis();
                offsetMillis += step.getStepMillis();
            }
        }
        periods.add(
                new Period(firstSequence, newest.getSequence(), startMillis, newest.getTimeMillis(), offsetMillis, 0));
        correctPeriods();
    }

    /**
     * Sets the time and the steps of {@code next}, which follows {@code previous} and has its {@code oldest_sequence}.
     *
     * @param elapsedMillis the monotonic time since {@code previous}
     * @param unobservedMillis how much more can have elapsed without counting as a step
     */
    public static BackupManifest.Builder setTime(
            BackupManifest.Builder next,
            BackupManifest previous,
            long wallClockMillis,
            long elapsedMillis,
            long unobservedMillis) {
        List<ClockStep> steps = new ArrayList<>(previous.getClockStepsList());
        steps.removeIf(step -> step.getSequence() <= next.getOldestSequence());
        long stepMillis = wallClockMillis - previous.getTimeMillis() - elapsedMillis;
        boolean hasStep = previous.getSequence() > 0
                && (stepMillis < -TOLERANCE_MILLIS || stepMillis > TOLERANCE_MILLIS + unobservedMillis);
        if (hasStep) {
            if (steps.size() >= MAX_STEP_COUNT) {
                steps.remove(Collections.min(steps, Comparator.comparingLong(step -> Math.abs(step.getStepMillis()))));
            }
            steps.add(ClockStep.newBuilder()
                    .setSequence(next.getSequence())
                    .setPreviousTimeMillis(previous.getTimeMillis())
                    .setTimeMillis(wallClockMillis)
                    .setStepMillis(stepMillis)
                    .build());
        }
        return next.setTimeMillis(hasStep ? wallClockMillis : Math.max(previous.getTimeMillis() + 1, wallClockMillis))
                .clearClockSteps()
                .addAllClockSteps(steps);
    }

    /** Returns the monotonic time from the manifest with {@code sequence} and {@code timeMillis} to the newest one. */
    public long getAgeMillis(long sequence, long timeMillis) {
        Period last = periods.getLast();
        return last.endMillis()
                - last.offsetMillis()
                - timeMillis
                + findPeriod(sequence).offsetMillis();
    }

    /** Returns {@code manifest} with corrected times. */
    BackupManifest correctTimes(BackupManifest manifest) {
        long correctionMillis = findPeriod(manifest.getSequence()).correctionMillis();
        BackupManifest.Builder corrected =
                manifest.toBuilder().setTimeMillis(manifest.getTimeMillis() + correctionMillis);
        corrected
                .getPartitionsBuilderList()
                .forEach(chain -> chain.setCompleteMillis(chain.getCompleteMillis() + correctionMillis));
        return corrected.build();
    }

    /**
     * Returns the period with the last restore point up to {@code timeMillis}. Periods overlap after a step back that undoes no
     * recorded one. The later one then counts, and one that ends after {@code nowMillis} had a wrong clock.
     */
    Optional<Period> selectPeriod(long timeMillis, long nowMillis) {
        List<Period> started = periods.reversed().stream()
                .filter(period -> period.startMillis() + period.correctionMillis() <= timeMillis)
                .toList();
        return started.stream()
                .filter(period -> {
                    long endMillis = period.endMillis() + period.correctionMillis();
                    return timeMillis <= endMillis
                            && (endMillis <= nowMillis + TOLERANCE_MILLIS
                                    || timeMillis > nowMillis + TOLERANCE_MILLIS
                                    || period.equals(periods.getLast()));
                })
                .findFirst()
                .or(() -> started.stream().findFirst());
    }

    private Period findPeriod(long sequence) {
        return periods.stream()
                .filter(period -> sequence <= period.lastSequence())
                .findFirst()
                .orElse(periods.getLast());
    }

    /** It starts at the newest period, because a clock that is wrong is corrected later. */
    private void correctPeriods() {
        int index = periods.size() - 1;
        while (index > 0) {
            Period trusted = periods.get(index);
            int earlierIndex = findUndoneOffset(index);
            for (int wrongIndex = earlierIndex + 1; wrongIndex < index; wrongIndex++) {
                periods.set(wrongIndex, periods.get(wrongIndex).withOffsetOf(trusted));
            }
            index = earlierIndex;
        }
    }

    /** Returns the index of the last period to whose offset the one at {@code index} has returned, or {@code index - 1}. */
    private int findUndoneOffset(int index) {
        long offsetMillis = periods.get(index).offsetMillis();
        long stepMillis = Math.abs(offsetMillis - periods.get(index - 1).offsetMillis());
        for (int earlierIndex = index - 2; earlierIndex >= 0; earlierIndex--) {
            if (Math.abs(offsetMillis - periods.get(earlierIndex).offsetMillis()) < stepMillis * MAX_REMAINING_SHARE) {
                return earlierIndex;
            }
        }
        return index - 1;
    }
}
