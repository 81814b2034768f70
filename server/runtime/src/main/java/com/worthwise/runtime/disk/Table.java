package com.worthwise.runtime.disk;

import org.jspecify.annotations.Nullable;

/**
 * A named key space of a {@link Database} (a RocksDB column family), with keys in unsigned byte order.
 *
 * @param metricLabel distinguishes it from the tables with the same name in other kinds of database
 * @param interning locates the part of a value that is stored once for many rows, or null if values are stored whole
 */
public record Table(
        String name,
        Layout layout,
        String metricLabel,
        @Nullable Interning interning) {
    public Table(String name, Layout layout, String metricLabel) {
        this(name, layout, metricLabel, null);
    }

    public Table(String name, Layout layout) {
        this(name, layout, name);
    }

    public Table withInterning(Interning partLocator) {
        return new Table(name, layout, metricLabel, partLocator);
    }

    /** The access pattern that a table is tuned for. */
    public enum Layout {
        /** Small values that are read by key or scanned. */
        SMALL_VALUES,
        /** Like {@link #SMALL_VALUES}, but written more often than read, so they are not cached. */
        WRITE_MOSTLY_VALUES,
        /** Like {@link #SMALL_VALUES}, but a request reads several rows that are near each other. */
        CLUSTERED_VALUES,
        /** Values of kilobytes that are already compressed and read by key. They are stored in blob files. */
        LARGE_VALUES,
        /** Like {@link #LARGE_VALUES}, but seldom read, so their rows would only displace others from the cache. */
        ARCHIVED_VALUES,
        /** Incompressible values that are mostly scanned by key range. */
        SCANNED_VALUES,
        /** Short-lived rows that are inserted, scanned and deleted. */
        QUEUE
    }
}
