/**
 * The replicated state of a partition: version map, latest documents, change index and shard table. The group's event
 * loop is the only writer. Other threads read through {@link com.worthwise.log.state.PartitionState#readSnapshot}.
 *
 * <p>A document row at or below its workspace's deletion version counts as absent, whether or not it has been purged.
 */
package com.worthwise.log.state;
