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
    /** The requests that were sent to the gateway of {@link ExternalFaults}. They count in the series above too. */
    OWN_GATEWAY_WRITES,
    OWN_GATEWAY_FAILED_WRITES,
    OWN_GATEWAY_DEGRADED_WRITES,
    OWN_GATEWAY_SEARCHES,
    /** Failed or partial. */
    OWN_GATEWAY_FAILED_SEARCHES,
    OWN_GATEWAY_DEGRADED_SEARCHES,
    REPORTED_LAG_MILLIS,
    PROBES,
    PROBE_MILLIS;

    static final int WINDOW_MILLIS = 100;
}
