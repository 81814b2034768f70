/** Follows the partitions and their Raft groups through their reports, and changes their shard tables. */
@NullMarked
package com.worthwise.control.partition;

import org.jspecify.annotations.NullMarked;
