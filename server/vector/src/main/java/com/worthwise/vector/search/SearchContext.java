package com.worthwise.vector.search;

import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.vector.metrics.VectorMetrics;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/**
 * What the replicas of one node share for searching.
 *
 * @param cacheThreshold the chunk count from which a search gives a workspace an index
 * @param clusteringThreshold the chunk count from which a search reads only the nearest lists of an index
 * @param refinementThreshold the chunk count from which new vectors get refined codes
 * @param encodingExecutor encodes new vectors for the loaded indexes, and applies their changes
 * @param restoreExecutor loads indexes from their checkpoints, which takes seconds and so may use every core
 * @param warmUpStarted see {@link IndexWarmUp}
 * @param defectReporter see {@link com.worthwise.runtime.NodeEnvironment#reportDefect}
 */
public record SearchContext(
        VectorCodec codec,
        IndexCache cache,
        int cacheThreshold,
        int clusteringThreshold,
        int refinementThreshold,
        Duration maxErasureDelay,
        BuildQueue rebuildQueue,
        BuildQueue loadQueue,
        Executor encodingExecutor,
        Executor restoreExecutor,
        AtomicBoolean warmUpStarted,
        Disk disk,
        Transport transport,
        Clock clock,
        BiConsumer<String, RuntimeException> defectReporter,
        VectorMetrics metrics) {
    /** Returns the context of another model, which shares the caches and the threads. */
    public SearchContext withCodec(VectorCodec otherCodec) {
        return new SearchContext(
                otherCodec,
                cache,
                cacheThreshold,
                clusteringThreshold,
                refinementThreshold,
                maxErasureDelay,
                rebuildQueue,
                loadQueue,
                encodingExecutor,
                restoreExecutor,
                warmUpStarted,
                disk,
                transport,
                clock,
                defectReporter,
                metrics);
    }
}
