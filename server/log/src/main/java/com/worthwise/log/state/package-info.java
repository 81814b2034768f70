/**
 * The replicated state machine of a partition ({@link PartitionState}), and the changes of its shard table. The group's
 * event loop is the only writer, and other threads read through {@code PartitionState.readSnapshot}.
 *
 * <p>An entry is one write batch. An edit writes its document row, a page or a delta, two mutations of the change
 * index, and the workspace row. A row that several operations of an entry touch is written once, and an unchanged page
 * is not written.
 *
 * <h2>Splits</h2>
 *
 * <p>Applying a split creates the child from a checkpoint, at index 1, before the parent writes anything, and a crash
 * in between replays the entry. Both sides delete the other's key range at once, and its index entries in the
 * background. The child continues the parent's versions and log time, at a higher epoch.
 *
 * <h2>Forced recovery</h2>
 *
 * <p>The recovery command is durable before the new membership, and skips 2^36 versions and 2^24 epochs. The
 * replacement of a partition instead raises the count in the upper 32 bits of the epoch, and continues at version count
 * * 2^43, up to a count of 1,000. The shard table records the gap and the former partition ID, and a store replica that
 * has seen a version inside the gap is rebuilt.
 *
 * <p>If the recovery has missed a split, the command names the surviving descendants, and {@link MissedSplits} gives up
 * their ranges. A new child that results supersedes a lost one.
 */
package com.worthwise.log.state;
