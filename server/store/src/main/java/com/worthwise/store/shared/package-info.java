/**
 * What the store replicas of one node share. {@link SharedResources} serves all three stores, and {@link StoreContext}
 * adds what belongs to one store, such as its {@link StoreMetrics}.
 *
 * <p>{@link FeedPoller} and {@link ReportSender} combine the calls of all replicas, so that their number depends on the
 * pairs of nodes. {@link FetchPermits} and {@link CopyBudget} bound the memory and the bandwidth of feed batches and
 * row copies.
 */
@NullMarked
package com.worthwise.store.shared;

import org.jspecify.annotations.NullMarked;
