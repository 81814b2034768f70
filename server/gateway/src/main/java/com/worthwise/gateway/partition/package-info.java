/** Linearizable reads from log partitions, and the batching rule that writes and query embeddings share. */
package com.worthwise.gateway.partition;
