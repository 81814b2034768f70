package com.worthwise.storage.file;

import com.worthwise.runtime.disk.PendingOperations;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Counts the reads, writes and fsyncs of a volume by source and activity. Thread-safe. It counts the requests to the
 * kernel, so it includes reads that the page cache serves, and excludes the file system's padding and metadata.
 */
public final class IoStatistics {
    private static final ScopedValue<Activity> ACTIVITY = ScopedValue.newInstance();

    final PendingOperations pendingOperations = new PendingOperations();

    private final CompositeMeterRegistry registry = new CompositeMeterRegistry();
    private final Map<String, Source> sourcesByName = new ConcurrentHashMap<>();

    /** The cause of a read or write. */
    public enum Activity {
        /** A call of the engine's user, other than a scan. */
        ACCESS,
        SCAN,
        FLUSH,
        COMPACTION,
        COLLECTION
    }

    /** The counters of one source and activity. */
    public record Counters(Counter reads, Counter readBytes, Counter writtenBytes, Counter syncs) {
        public void recordReads(long readCount, long byteCount) {
            reads.increment((double) readCount);
            readBytes.increment((double) byteCount);
        }
    }

    /** A table or a kind of file, in all replicas. */
    public final class Source {
        private final String name;
        private final Map<Activity, Counters> countersByActivity = new ConcurrentHashMap<>();

        private Source(String name) {
            this.name = name;
        }

        /** Returns the counters of the enclosing {@link #runActivity}, or else those of {@code defaultActivity}. */
        public Counters getCounters(Activity defaultActivity) {
            Activity activity = ACTIVITY.orElse(defaultActivity);
            Counters counters = countersByActivity.get(activity);
            return counters != null ? counters : countersByActivity.computeIfAbsent(activity, this::createCounters);
        }

        public PendingOperations.Generation beginRead() {
            return pendingOperations.beginOperation();
        }

        private Counters createCounters(Activity activity) {
            Tags tags = Tags.of("source", name, "activity", activity.name().toLowerCase(Locale.ROOT));
            return new Counters(
                    registry.counter("worthwise.storage.reads", tags),
                    registry.counter("worthwise.storage.read.bytes", tags),
                    registry.counter("worthwise.storage.written.bytes", tags),
                    registry.counter("worthwise.storage.syncs", tags));
        }
    }

    /** Attributes the I/O of {@code task} on the calling thread to {@code activity}. */
    public static void runActivity(Activity activity, Runnable task) {
        ScopedValue.where(ACTIVITY, activity).run(task);
    }

    /** Reports all later I/O to {@code target}. */
    public void registerMeters(MeterRegistry target) {
        registry.add(target);
    }

    /** Records a wait of a writer for the flush of memtables. */
    public void recordStall(long stallMillis) {
        registry.timer("worthwise.storage.stalls").record(stallMillis, TimeUnit.MILLISECONDS);
    }

    public void registerMemory(String use, Supplier<Number> sizeBytes) {
        Gauge.builder("worthwise.storage.memory.bytes", sizeBytes)
                .tag("use", use)
                .register(registry);
    }

    /** Returns the source that is named after the first directory of {@code path} and after {@code kind}. */
    public Source getSource(String path, String kind) {
        return sourcesByName.computeIfAbsent(path.substring(0, path.indexOf('/') + 1) + kind, Source::new);
    }

    /** The kind of a file is the name of its directory, unless that identifies a replica. */
    Source getFileSource(String path) {
        String directory = Volume.getName(Volume.getParent(path));
        return getSource(path, directory.matches("[a-z_-]+") ? directory : "files");
    }
}
