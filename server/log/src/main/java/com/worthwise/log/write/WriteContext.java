package com.worthwise.log.write;

import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.Clock;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** What the writers of all partitions of a node share. */
public record WriteContext(
        Clock clock, Executor workers, WriteLimits limits, BooleanSupplier diskNearlyFull, Metrics metrics) {
    /** The events of the write path that are counted. */
    public interface Metrics {
        void recordEntry(List<WriteOperation> operations);

        void recordOutcome(WriteResult.Outcome outcome);
    }
}
