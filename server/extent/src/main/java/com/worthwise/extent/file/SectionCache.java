package com.worthwise.extent.file;

import com.google.protobuf.ByteString;
import com.worthwise.index.NativeMemory;
import com.worthwise.runtime.disk.DiskException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sections of extents that a node keeps in memory, off the heap. Thread-safe.
 *
 * <p>The priority of a section is the logarithm of the read cost that one of its bytes saves in a unit of time. So a
 * workspace gets no section, the small ones that every search reads, or all of them, as its searches justify.
 */
public final class SectionCache {
    /** One read costs as much as transferring this many bytes. Read costs are in bytes. */
    public static final int READ_COST_BYTES = 16 << 10;

    /** The heap objects of an entry and the allocator's header. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** A section replaces only those whose priority is lower by this much, so that equal ones do not alternate. */
    private static final double REPLACEMENT_MARGIN = 0.5;

    private static final double MIN_FULL_SHARE = 0.9;

    private static final double PRIORITY_RESOLUTION = 0.2;
    private static final int CACHE_BYTES_PER_RATE_COUNTER = 4096;
    private static final Cleaner CLEANER = Cleaner.create();

    /** The section at {@code offset} of the file with {@code fileToken}. */
    public record Key(Object fileToken, long offset, int sizeBytes) {
        /** The generated methods call method handles, which are not inlined this deep in a search. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && offset == key.offset
                    && sizeBytes == key.sizeBytes
                    && fileToken.equals(key.fileToken);
        }

        @Override
        public int hashCode() {
            return 31 * fileToken.hashCode() + Long.hashCode(offset);
        }
    }

    /** A use of the budget. Its other fields than {@link #raisedPriority} change only under the cache's lock, while it is not in the eviction order. */
    public abstract static class Entry {
        public long sizeBytes;
        long sequenceNumber = -1;
        volatile double logSaving;
        public volatile double priority;

        /** What later searches have raised the priority to. It takes effect when the entry is about to be evicted, so a hit needs no lock. */
        volatile double raisedPriority = Double.NEGATIVE_INFINITY;

        /** Runs under the cache's lock. */
        abstract void handleRemoval();
    }

    /** A cached section, whose bytes are valid until {@link #unpin}. */
    public static final class CachedSection extends Entry {
        public final MemorySegment bytes;
        private final Key key;
        private final Map<Key, CachedSection> sections;
        private final AtomicInteger pinCount = new AtomicInteger(1);

        private CachedSection(Key key, MemorySegment bytes, Map<Key, CachedSection> sections) {
            this.key = key;
            this.bytes = bytes;
            this.sections = sections;
        }

        @Override
        void handleRemoval() {
            sections.remove(key);
            unpin();
        }

        public void unpin() {
            if (pinCount.decrementAndGet() == 0) {
                NativeMemory.freeBytes(bytes);
            }
        }
    }

    private final LongSupplier capacityBytes;
    private volatile LongSupplier minCapacityBytes = () -> 0;
    private final List<AtomicLong> directoryBytesByStore = new CopyOnWriteArrayList<>();
    private final ExtentMetrics metrics;
    private final SearchRates rates;

    /** By the file's token, so that removing a file takes no time for the sections of other files. */
    private final Map<Object, Map<Key, CachedSection>> sectionsByFile = new ConcurrentHashMap<>();

    private final NavigableSet<Entry> evictionOrder =
            new TreeSet<>(Comparator.<Entry>comparingDouble(entry -> entry.priority)
                    .thenComparingLong(entry -> entry.sequenceNumber));
    private long usedBytes;

    private long insertionCount;

    /**
     * The highest priority that was evicted since the cache became full, which no new section may be below. Otherwise worthless
     * sections would fill the space of a large victim, and it would be loaded again to replace them.
     */
    private volatile double minPriority = Double.NEGATIVE_INFINITY;

    /** {@code capacityBytes} is off the heap, includes the directories, and may change. */
    public SectionCache(LongSupplier capacityBytes, ExtentMetrics metrics) {
        this.capacityBytes =
                () -> Math.max(minCapacityBytes.getAsLong(), capacityBytes.getAsLong() - countDirectoryBytes());
        this.metrics = metrics;
        rates = new SearchRates(Math.clamp(capacityBytes.getAsLong() / CACHE_BYTES_PER_RATE_COUNTER, 1 << 10, 1 << 21));
        // A simulated node that is killed closes nothing.
        Collection<Map<Key, CachedSection>> remainingFiles = sectionsByFile.values();
        CLEANER.register(
                this, () -> remainingFiles.forEach(sections -> sections.values().forEach(CachedSection::unpin)));
    }

    /** Keeps the directories from taking {@code reservedBytes} of the capacity. */
    public void setMinCapacity(LongSupplier reservedBytes) {
        minCapacityBytes = reservedBytes;
    }

    /** Reduces the capacity by the directories of one store. */
    public void addDirectoryBytes(AtomicLong directoryBytes) {
        directoryBytesByStore.add(directoryBytes);
    }

    private long countDirectoryBytes() {
        long sizeBytes = 0;
        for (AtomicLong directoryBytes : directoryBytesByStore) {
            sizeBytes += directoryBytes.get();
        }
        return sizeBytes;
    }

    /** Counts a search, and returns the {@code logRate} for the other methods. */
    public double recordSearch(ByteString workspaceKey) {
        double usedShare = (double) metrics.cacheBytes.get() / (double) capacityBytes.getAsLong();
        if (usedShare > 1) {
            evictExcess();
        } else if (usedShare < MIN_FULL_SHARE && minPriority > Double.NEGATIVE_INFINITY) {
            minPriority = Double.NEGATIVE_INFINITY;
        }
        return rates.recordSearch(workspaceKey);
    }

    /** Returns true if half of the capacity would stay free after adding {@code sizeBytes}. */
    public synchronized boolean hasSpareMemory(long sizeBytes) {
        return usedBytes + sizeBytes <= capacityBytes.getAsLong() / 2;
    }

    /** Returns false if a single search would fill memory that the sections of the next searches are likely to need. */
    public boolean mayPrefetchSection(long sizeBytes, double logRate) {
        return rates.isRepeatedSearch(logRate) || hasSpareMemory(sizeBytes);
    }

    public boolean containsSection(FileSection section) {
        return findSection(section.createCacheKey()) != null;
    }

    private @Nullable CachedSection findSection(Key key) {
        Map<Key, CachedSection> sections = sectionsByFile.get(key.fileToken);
        return sections == null ? null : sections.get(key);
    }

    public @Nullable CachedSection pinSection(Key key, double logRate) {
        CachedSection section = findSection(key);
        if (section == null || section.pinCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            return null;
        }
        double priority = logRate + section.logSaving;
        if (priority > Math.max(section.priority, section.raisedPriority) + PRIORITY_RESOLUTION) {
            section.raisedPriority = priority;
        }
        return section;
    }

    /** Returns true if a section of {@code sizeBytes} that saves each search {@code savedCost} would be admitted. */
    public boolean isAdmissible(long sizeBytes, double savedCost, double logRate) {
        double priority = logRate + computeLogSaving(sizeBytes, savedCost);
        return priority >= minPriority && canFreeMemory(sizeBytes, priority - REPLACEMENT_MARGIN);
    }

    private synchronized boolean canFreeMemory(long sizeBytes, double maxVictimPriority) {
        long missingBytes = usedBytes + sizeBytes + ENTRY_OVERHEAD_BYTES - capacityBytes.getAsLong();
        for (Entry victim = null; missingBytes > 0; missingBytes -= victim.sizeBytes + ENTRY_OVERHEAD_BYTES) {
            victim = findNextVictim(victim);
            if (victim == null || victim.priority >= maxVictimPriority) {
                return false;
            }
        }
        return true;
    }

    /** Returns the entry with the lowest priority, or that after {@code previous}, an earlier result. It applies the raised priorities on the way. */
    private @Nullable Entry findNextVictim(@Nullable Entry previous) {
        while (true) {
            Entry next = previous != null
                    ? evictionOrder.higher(previous)
                    : evictionOrder.isEmpty() ? null : evictionOrder.getFirst();
            if (next == null || next.raisedPriority <= next.priority) {
                return next;
            }
            evictionOrder.remove(next);
            next.priority = next.raisedPriority;
            evictionOrder.add(next);
        }
    }

    /** Caches a section if it is admissible. The caller must hold a reference to its file. */
    public void offerSection(
            Key key, int sizeBytes, Consumer<MemorySegment> fillSection, double savedCost, double logRate) {
        MemorySegment copy = isAdmissible(sizeBytes, savedCost, logRate) ? NativeMemory.allocateBytes(sizeBytes) : null;
        if (copy == null) {
            return;
        }
        try {
            fillSection.accept(copy);
        } catch (DiskException e) {
            NativeMemory.freeBytes(copy);
            throw e;
        }
        synchronized (this) {
            Map<Key, CachedSection> sections =
                    sectionsByFile.computeIfAbsent(key.fileToken, _ -> new ConcurrentHashMap<>());
            CachedSection section = new CachedSection(key, copy, sections);
            if (sections.putIfAbsent(key, section) != null) {
                section.unpin();
                return;
            }
            putEntry(section, sizeBytes, savedCost, logRate);
        }
    }

    /** Returns a new key for {@link #recordSearch}. */
    synchronized ByteString createRateKey() {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, insertionCount++));
    }

    /** Adds or updates {@code entry}, which is evicted at once if it has the lowest priority and does not fit. */
    synchronized void putEntry(Entry entry, long sizeBytes, double savedCost, double logRate) {
        usedBytes += sizeBytes + (evictionOrder.remove(entry) ? -entry.sizeBytes : ENTRY_OVERHEAD_BYTES);
        entry.sizeBytes = sizeBytes;
        entry.sequenceNumber = insertionCount++;
        entry.logSaving = computeLogSaving(sizeBytes, savedCost);
        entry.priority = logRate + entry.logSaving;
        evictionOrder.add(entry);
        evictExcess();
    }

    public void removeFile(SegmentFile file) {
        Map<Key, CachedSection> sections = sectionsByFile.remove(file.cacheToken);
        if (sections != null) {
            sections.values().forEach(this::removeEntry);
        }
    }

    public synchronized void evictExcess() {
        while (usedBytes > capacityBytes.getAsLong() && !evictionOrder.isEmpty()) {
            Entry victim = Objects.requireNonNull(findNextVictim(null));
            minPriority = Math.max(minPriority, victim.priority);
            removeEntry(victim);
            metrics.cacheEvictions.increment();
        }
        metrics.cacheBytes.set(usedBytes);
    }

    synchronized void removeEntry(Entry entry) {
        if (evictionOrder.remove(entry)) {
            usedBytes -= entry.sizeBytes + ENTRY_OVERHEAD_BYTES;
            metrics.cacheBytes.set(usedBytes);
            entry.handleRemoval();
        }
    }

    private static double computeLogSaving(long sizeBytes, double savedCost) {
        return SearchRates.computeLog2(savedCost / (sizeBytes + ENTRY_OVERHEAD_BYTES));
    }
}
