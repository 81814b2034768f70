/**
 * Runs the reference workload on PostgreSQL or OpenSearch, alternately with Worthwise. {@code CompareCommand} is the
 * entry point. {@code PeerDriver} plays the application in front of a {@code Peer}: it chunks, diffs, embeds and batches,
 * and none of that CPU time is charged to the peer.
 */
@NullMarked
package com.worthwise.benchmarks;

import org.jspecify.annotations.NullMarked;
