/**
 * Follows the partitions and their Raft groups through their reports ({@link PartitionTracker}), and changes their
 * shard tables ({@link ShardChanges}). {@link ClusterObserver} combines them with the nodes into the planner's view.
 *
 * <p>The directory has each partition's members with the position of that membership in its log. So reports of an
 * earlier membership are ignored, also by a new controller leader. A heartbeat response holds the node's assignments,
 * and the directory entries that have changed since the node's version of the directory. Both are indexed.
 */
@NullMarked
package com.worthwise.control.partition;

import org.jspecify.annotations.NullMarked;
