package com.worthwise.vector.extent;

import com.worthwise.extent.SegmentContext;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.vector.metrics.VectorMetrics;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What the extents of all vector replicas of one node share. Thread-safe. */
public final class ExtentContext extends SegmentContext {
    final VectorCodec codec;
    final VectorMetrics vectorMetrics;
    final DistanceArrays distanceArrays;

    /** {@code indexThreshold} is the vector count from which a workspace gets an index. */
    public ExtentContext(
            Disk disk,
            Executor backgroundExecutor,
            Executor loadExecutor,
            VectorCodec codec,
            LongSupplier cacheBytes,
            long maxBufferBytes,
            int indexThreshold,
            VectorMetrics metrics) {
        super(
                disk,
                backgroundExecutor,
                loadExecutor,
                new VectorFormat(codec, indexThreshold),
                new SectionCache(cacheBytes, metrics),
                maxBufferBytes,
                metrics);
        this.codec = codec;
        vectorMetrics = metrics;
        distanceArrays = new DistanceArrays();
    }

    /** Creates a context for the vectors of another {@code codec}, with the cache and the buffers of {@code shared}. */
    public ExtentContext(ExtentContext shared, VectorCodec codec, int indexThreshold) {
        super(shared, new VectorFormat(codec, indexThreshold));
        this.codec = codec;
        vectorMetrics = shared.vectorMetrics;
        distanceArrays = shared.distanceArrays;
    }
}
