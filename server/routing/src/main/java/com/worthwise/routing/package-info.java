/**
 * How a node finds the controller ({@link ControllerLink}) and the log partitions ({@link PartitionRouter}). All
 * routing state is a cache: a partition checks every request itself, and an outdated route costs one retry.
 *
 * <p>A read at a leader is not resent because it is slow. Once it has waited for the usual latency plus four
 * deviations, between 40 and 250 ms, {@link LeaderFinder} sends a copy of the partition's oldest read to the other
 * members every 40 ms.
 */
package com.worthwise.routing;
