package com.worthwise.extent.file;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of the segments of one store on one node. Thread-safe. */
public class ExtentMetrics {
    public final Counter extentReads;
    public final Counter extentReadBytes;
    public final Counter segmentWrittenBytes;
    public final Counter journalWrittenBytes;
    public final Counter cacheLoadBytes;
    public final Counter cacheEvictions;
    public final AtomicLong cacheBytes = new AtomicLong();
    public final AtomicLong directoryBytes = new AtomicLong();

    private final MeterRegistry registry;
    private final String prefix;

    /** The name of each meter starts with {@code prefix}. */
    public ExtentMetrics(MeterRegistry registry, String prefix) {
        this.registry = registry;
        this.prefix = prefix;
        extentReads = registerCounter("extents.reads", "Disk reads of searches and of cache loads");
        extentReadBytes = registerCounter("extents.read_bytes", "Bytes of those reads");
        segmentWrittenBytes =
                registerCounter("extents.written_bytes", "Bytes written to segment files, merges included");
        journalWrittenBytes = registerCounter("journal.written_bytes", "Bytes written to journal files");
        cacheLoadBytes = registerCounter("cache.load_bytes", "Bytes that the cache read in the background");
        cacheEvictions = registerCounter("cache.evictions", "Sections of extents evicted for more useful ones");
        registerGauge(
                "extents.directory_bytes",
                "Bytes of the directories of segments, which reduce the cache",
                directoryBytes);
        registerGauge("cache.bytes", "Bytes of the cached sections of extents, off the heap", cacheBytes);
    }

    public final Counter registerCounter(String name, String description) {
        return Counter.builder(prefix + name).description(description).register(registry);
    }

    public final void registerGauge(String name, String description, AtomicLong value) {
        Gauge.builder(prefix + name, value::get).description(description).register(registry);
    }
}
