/**
 * The division of a node's memory ({@link MemoryPlan}), and the accounting of what requests hold ({@link FairPool}).
 *
 * <p>In a {@link FairPool}, a lone tenant gets three quarters, the tenants of one owner two thirds, and one client
 * seven eighths. The last eighth is for tenants below 1/128 of the pool.
 *
 * <p>A node with a heap below 1,020 MiB gets collector options of its own: a fixed marking threshold, and twice the
 * marking threads. As the process approaches its limit, {@link NativeHeapTrimmer} returns the free memory of malloc,
 * and {@link MemoryGovernor} shrinks the budget of the vector codes, and then evicts indexes.
 */
@NullMarked
package com.worthwise.runtime.memory;

import org.jspecify.annotations.NullMarked;
