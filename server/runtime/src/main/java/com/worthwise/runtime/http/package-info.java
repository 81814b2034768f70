/**
 * HTTP/1.1 on Netty, with whole requests and responses as values ({@link HttpRequest}, {@link HttpResponse}).
 *
 * <h2>Bounds of a server</h2>
 *
 * <p>Request bodies take at most {@code gateway.max_in_flight_bytes}. A further quarter of that is for request heads
 * beyond 8 KiB for each connection ({@link HeadMemory}), and for the unread responses to requests without an API key.
 * Connections take at most half of the file descriptors. Beyond these bounds a request gets 429.
 *
 * <p>For each 192 KiB of heap, one connection may wait for its first byte, and one for its first valid key. Beyond that
 * the oldest is closed. As many connections with a key are free, and further ones are charged to
 * {@code gateway.max_in_flight_bytes} ({@link ConnectionBudget}).
 */
package com.worthwise.runtime.http;
