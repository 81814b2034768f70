/**
 * The contract between the replica runtime and the three stores: text, metadata and vectors. A store plugs in through
 * {@link StoreFactory} and {@link Store}, and decides only what the rows of a document contain.
 *
 * <p>The runtime implements everything else once. The package {@code replica} hosts the replicas and has the entry
 * point, {@code replica.StoreService}. The package {@code feed} applies the log's changes, {@code copy} fills an empty
 * replica, and {@code shared} has the node's budgets.
 *
 * <p>A replica has one database without a write-ahead log ({@link ReplicaDatabase}), and one event loop, which makes
 * every write ({@link ReplicaLoop}). Reads run on worker pools. The manifest in {@link ReplicaFiles} names the
 * partition, its members and the shard, which is enough to restart without the controller.
 *
 * <p>The table {@code checkpoint} has one row, which is written in the same atomic batch as the documents. It holds the
 * applied version, the barrier, the freshness, the chunk count, the position of a copy, and the ranges to compact.
 */
@NullMarked
package com.worthwise.store;

import org.jspecify.annotations.NullMarked;
