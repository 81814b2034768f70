package com.worthwise.testkit.bench;

/**
 * When a fault happened. The times are Unix times.
 *
 * @param endMillis when the node was resumed, or its restart began
 * @param readyMillis when the node and every replica served again
 */
public record InjectedFault(NodeFault fault, String nodeName, long startMillis, long endMillis, long readyMillis) {}
