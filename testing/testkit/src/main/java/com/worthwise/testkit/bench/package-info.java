/**
 * The benchmark. {@link com.worthwise.testkit.bench.Benchmark} loads a corpus into a {@link
 * com.worthwise.testkit.bench.SystemUnderTest} and runs the workload in an open loop. Measurements are kept in a form
 * that can be added across workers, and the report and the passing rules are derived from them.
 */
package com.worthwise.testkit.bench;
