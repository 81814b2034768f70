package com.worthwise.log.write;

import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.Clock;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** What the writers of all partitions of a node share. */
public record WriteContext(
        Clock clock,
        DoubleSupplier cpuUtilization,
        BackgroundBudget backgroundBudget,
        Executor workers,
        Supplier<RuleSet> rules,
        WriteLimits limits,
        WriteMemory memory,
        long minFreeDiskBytes,
        Metrics metrics) {
    /** The events of the write path that are counted. */
    public interface Metrics {
        void recordEntry(int operationCount, int deltaCount);

        void recordOutcome(WriteResult.Outcome outcome);
    }
}
