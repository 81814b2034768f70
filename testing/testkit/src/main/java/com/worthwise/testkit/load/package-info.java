/**
 * How the benchmark and the scenarios send load. {@link ArrivalSchedule} gives open-loop arrival times, so that a slow
 * response does not reduce the offered load. {@link BulkWrites} writes many documents in batches.
 */
package com.worthwise.testkit.load;
