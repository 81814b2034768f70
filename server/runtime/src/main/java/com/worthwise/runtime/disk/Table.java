package com.worthwise.runtime.disk;

/**
 * A named key space of a {@link Database} (a RocksDB column family), with keys in unsigned byte order.
 *
 * @param metricLabel distinguishes it from the tables with the same name in other kinds of database
 */
public record Table(String name, Layout layout, String metricLabel) {
    public Table(String name, Layout layout) {
        this(name, layout, name);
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
