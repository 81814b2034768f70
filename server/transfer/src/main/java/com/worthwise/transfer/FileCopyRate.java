package com.worthwise.transfer;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Throttle;
import java.time.Duration;

/** The rate at which a node sends files, and at which it receives them: a configured one, or the budget's. Thread-safe. */
final class FileCopyRate {
    private final BackgroundBudget budget;
    private final boolean automatic;
    private final Throttle sendThrottle;
    private final Throttle receiveThrottle;

    /** {@code configuredBytesPerSecond} is 0 for the automatic rate. */
    FileCopyRate(Clock clock, BackgroundBudget budget, long configuredBytesPerSecond) {
        this.budget = budget;
        automatic = configuredBytesPerSecond == 0;
        sendThrottle = automatic ? budget.createCopyThrottle() : new Throttle(clock, configuredBytesPerSecond);
        receiveThrottle = automatic ? budget.createCopyThrottle() : new Throttle(clock, configuredBytesPerSecond);
    }

    BackgroundBudget getBudget() {
        return budget;
    }

    /** Returns the delay after which {@code byteCount} may be sent. */
    Duration reserveSending(long byteCount) {
        return reserveBytes(sendThrottle, byteCount);
    }

    Duration reserveReceiving(long byteCount) {
        return reserveBytes(receiveThrottle, byteCount);
    }

    private Duration reserveBytes(Throttle throttle, long byteCount) {
        if (automatic) {
            return budget.reserveCopy(throttle, byteCount);
        }
        budget.chargeBytes(byteCount);
        return throttle.reserveUnits(byteCount);
    }
}
