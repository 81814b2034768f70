package com.worthwise.vector.embedding;

import com.worthwise.index.VectorCodec;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.ModelIdentity;
import java.time.Duration;

/**
 * What the replicas of one embedder on one node share in order to obtain vectors.
 *
 * @param ownerTimeout how long a silent peer is waited for before its chunks are embedded without it
 */
public record EmbeddingContext(
        NodeContext node,
        EmbeddingScheduler scheduler,
        BackfillGate backfillGate,
        BackfillSignals backfillSignals,
        PullBatcher pullBatcher,
        VectorCodec codec,
        ModelIdentity model,
        Duration ownerTimeout,
        Duration coalescingInterval,
        VectorMetrics metrics) {}
