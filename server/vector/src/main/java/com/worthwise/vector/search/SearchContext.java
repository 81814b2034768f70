package com.worthwise.vector.search;

import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.Clock;
import com.worthwise.vector.metrics.VectorMetrics;
import java.util.concurrent.Executor;

/**
 * What the replicas of one node share for searching.
 *
 * @param cacheThreshold the chunk count from which a searched workspace's sign codes are cached without its full codes
 * @param clusteringThreshold the chunk count from which they form an inverted file
 */
public record SearchContext(
        VectorCodec codec,
        IndexCache cache,
        int cacheThreshold,
        int clusteringThreshold,
        Executor clusteringExecutor,
        Executor loadExecutor,
        Clock clock,
        VectorMetrics metrics) {}
