/**
 * Log partitions, the only source of truth. A partition is one Raft group that holds whole workspaces.
 * {@link LogService} is the entry point, and {@code log.proto} is the contract with the other roles.
 *
 * <p>A write passes through the packages {@code write} (the leader's batching and admission), {@code evaluation} (its
 * outcome) and {@code state} (the apply, to the tables of {@code rows}). The packages {@code versionmap}, {@code query}
 * and {@code feed} answer reads. The packages {@code copy}, {@code repair} and {@code erasure} maintain a replica.
 *
 * <p>Version checks, document reads and listings pass a ReadIndex barrier at the leader. Document reads and listings
 * then read a snapshot on the worker pool. Every read checks its range against a shard table that is at least as recent
 * as its rows.
 *
 * <p>{@link ReplicaReconciler} recreates a replica that the controller assigns to this node and that is missing. It
 * deletes an unassigned replica, or a database without a record, only after the group has confirmed the removal. One
 * without log and state is deleted after 30 s.
 */
package com.worthwise.log;
