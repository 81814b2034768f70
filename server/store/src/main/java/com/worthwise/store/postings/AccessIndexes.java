package com.worthwise.store.postings;

import com.worthwise.extent.Segment;
import com.worthwise.extent.SegmentContext;
import com.worthwise.runtime.disk.DiskException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Builds and holds the {@link AccessIndex}es of one node, each until its segment file is released. Thread-safe.
 *
 * <p>A search with a selective filter requests them. A run that such a search could not read in time gets its index ahead of any, within
 * half of the capacity. Builds run one at a time in the background, and one that exceeds the capacity is abandoned.
 * A search repeats it once other indexes have released enough memory.
 */
final class AccessIndexes {
    /** A search reads fewer pages in about a millisecond. */
    private static final int MIN_PAGE_COUNT = 32;

    private static final int MIN_EAGER_PAGE_COUNT = 1024;

    /** An abandoned build is repeated after the release of the capacity divided by this. */
    private static final int RETRY_CAPACITY_DIVISOR = 8;

    private final SegmentContext context;
    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<RunLocation.Key, Entry> entriesByRun = new HashMap<>();
    /** The head is being built. Each element holds a reference to its file. */
    private final Queue<Build> builds = new ArrayDeque<>();

    private static final class Entry {
        volatile @Nullable AccessIndex index;
        volatile boolean requestedBySearch;

        /** A search repeats its build if {@link AccessIndexes#usedBytes} is below this. It is 0 while that build is queued. */
        volatile long retryThresholdBytes;
    }

    /** A {@link RunLocation} is for one thread, so the build finds its own. */
    private record Build(Segment segment, int extentIndex, Entry entry) {}

    AccessIndexes(SegmentContext context, long capacityBytes) {
        this.context = context;
        this.capacityBytes = capacityBytes;
        context.metrics.registerGauge(
                "access_indexes.bytes", "Heap bytes of the indexes of readers and attributes", usedBytes);
    }

    /** Returns the index of {@code run}, or null. The first call for a run starts its build. The caller must hold a reference to its file. */
    @Nullable
    AccessIndex requestIndex(RunLocation run) {
        return run.getPageCount() < MIN_PAGE_COUNT ? null : requestBuild(run, true).index;
    }

    /** Starts to build the indexes of the long runs of {@code segment}. The caller must hold a reference to its file. */
    void indexLongRuns(Segment segment) {
        for (int index = MIN_EAGER_PAGE_COUNT - 1; index < segment.getExtentCount(); index += MIN_EAGER_PAGE_COUNT) {
            RunLocation run = RunLocation.findRun(segment, index);
            if (run.getPageCount() >= MIN_EAGER_PAGE_COUNT) {
                requestBuild(run, false);
            }
        }
    }

    private synchronized Entry requestBuild(RunLocation run, boolean bySearch) {
        RunLocation.Key key = run.getKey();
        Entry entry = entriesByRun.get(key);
        boolean isNew = entry == null;
        if (entry == null) {
            entry = new Entry();
            entriesByRun.put(key, entry);
            var _ = run.file().released.thenRun(() -> removeEntry(key));
        }
        // The eager build can have been abandoned at its lower limit.
        boolean mayFit = !entry.requestedBySearch || usedBytes.get() < entry.retryThresholdBytes;
        if (isNew || (bySearch && mayFit && entry.index == null)) {
            entry.requestedBySearch = bySearch;
            entry.retryThresholdBytes = 0;
            run.file().addReference();
            builds.add(new Build(run.segment, run.startIndex, entry));
            if (builds.size() == 1) {
                scheduleNextBuild();
            }
        }
        return entry;
    }

    private synchronized void removeEntry(RunLocation.Key key) {
        Entry entry = entriesByRun.remove(key);
        AccessIndex index = entry == null ? null : entry.index;
        usedBytes.addAndGet(index == null ? 0 : -index.estimateHeapBytes());
    }

    private synchronized void scheduleNextBuild() {
        Build build = builds.peek();
        if (build != null) {
            context.backgroundExecutor.execute(() -> runBuild(build));
        }
    }

    private void runBuild(Build build) {
        try {
            Entry entry = build.entry;
            long startUsedBytes = usedBytes.get();
            AccessIndex index = entry.index != null
                    ? null
                    : AccessIndex.buildIndex(
                            context,
                            RunLocation.findRun(build.segment, build.extentIndex),
                            sizeBytes -> context.isFileInUse(build.segment.file)
                                    && usedBytes.get() + sizeBytes
                                            <= capacityBytes / (entry.requestedBySearch ? 1 : 2));
            if (index != null) {
                usedBytes.addAndGet(index.estimateHeapBytes());
                entry.index = index;
            } else {
                entry.retryThresholdBytes = startUsedBytes - capacityBytes / RETRY_CAPACITY_DIVISOR;
            }
        } catch (DiskException e) {
            // The search, merge or scrub that needs these pages reports the failure to the replica.
            LoggerFactory.getLogger(AccessIndexes.class).debug("cannot build an access index: {}", e.getMessage());
        } finally {
            synchronized (this) {
                builds.remove();
                scheduleNextBuild();
            }
            build.segment.file.releaseReference();
        }
    }
}
