/**
 * Linearizable reads from log partitions. {@link PartitionReader} routes a read to the leader of the partition that
 * holds its key. The document API and the version check of a search share it.
 */
package com.worthwise.gateway.partition;
