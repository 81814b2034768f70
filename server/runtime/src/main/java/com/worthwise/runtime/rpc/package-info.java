/**
 * Request-response and one-way messages between nodes, encoded with Protocol Buffers. {@link Transport} is the
 * interface, {@link RpcMethod} declares a procedure, and {@link NettyTransport} implements both on TCP.
 *
 * <p>A node has one connection for each peer and subsystem, so that a copy does not delay a heartbeat. Nothing is
 * served before the {@link Handshake}. {@link TimelineFilter} compares the client's timeline for each request.
 *
 * <p>A {@link Frame} has a payload of at most 64 MiB. One frame can hold the small calls to one node that
 * {@code Transport.batchCalls} makes, and their responses share a frame if they are ready within 15 ms of the first. A
 * connection holds 32 MiB of unsent requests, and 16 MiB of unread responses stop the reading of requests.
 *
 * <p>{@code RpcStatus.isDefiniteRefusal} separates a call that had no effect from one with an unknown outcome. A node
 * that stops sends {@code GOAWAY} with the last call ID that it has served. Later calls are definite refusals, so a
 * gateway resends those writes to the new leader.
 */
package com.worthwise.runtime.rpc;
