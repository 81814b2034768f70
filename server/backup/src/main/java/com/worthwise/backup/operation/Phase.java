package com.worthwise.backup.operation;

import com.worthwise.protocol.message.OperationStatus;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Turns the progress of the concurrent parts of one step into that of its operation. */
final class Phase {
    private final OperationStatus.Builder status;
    private final double startProgress;
    private final double endProgress;
    private long totalUnitCount;
    private long doneUnitCount;

    Phase(OperationStatus.Builder status, double startProgress, double endProgress) {
        this.status = status;
        this.startProgress = startProgress;
        this.endProgress = endProgress;
    }

    /** Adds a part of {@code unitCount}, such as bytes, and returns the consumer of the count that it has done so far. */
    LongConsumer addPart(long unitCount) {
        totalUnitCount += unitCount;
        AtomicLong reportedCount = new AtomicLong();
        return count -> {
            long newCount = Math.clamp(count, reportedCount.get(), unitCount);
            doneUnitCount += newCount - reportedCount.getAndSet(newCount);
            status.setProgress((float) (startProgress
                    + (endProgress - startProgress) * (double) doneUnitCount / (double) Math.max(1, totalUnitCount)));
        };
    }
}
