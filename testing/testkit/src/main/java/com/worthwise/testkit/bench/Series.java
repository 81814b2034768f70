package com.worthwise.testkit.bench;

/** The values that are summed for each 100 ms window of a run, by the time at which a request was scheduled. */
enum Series {
    WRITES,
    FAILED_WRITES,
    /** Failed, or slower than 1 s. */
    DEGRADED_WRITES,
    SEARCHES,
    FAILED_SEARCHES,
    PARTIAL_SEARCHES,
    /** Failed, partial, or slower than 200 ms. */
    DEGRADED_SEARCHES,
    REPORTED_LAG_MILLIS,
    PROBES,
    PROBE_MILLIS;

    static final int WINDOW_MILLIS = 100;
}
