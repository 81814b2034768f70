/**
 * Log partitions, the only source of truth. {@link com.worthwise.log.LogService} is the entry point. The package {@code
 * state} holds the replicated state, {@code write} the leader's batching and admission, and {@code feed} the change
 * feed. docs/internals/log.md has the formats and the reasons.
 */
package com.worthwise.log;
