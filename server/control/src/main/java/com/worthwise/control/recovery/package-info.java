/**
 * The controller's part in the recovery from a lost majority, a lost node or a lost disk.
 *
 * <h2>Timelines</h2>
 *
 * <p>A timeline names one history of the controller. Each node keeps its timeline in the file {@code timeline}. A
 * timeline supersedes its ancestors, and the timelines that were abandoned for it.
 *
 * <ul>
 *   <li>The initial placement draws the first ID. A node without a timeline may call any other, and takes the timeline
 *       of its first heartbeat response. A directory of an earlier release gets ID 1, and its controller draws an
 *       upgrade ID, which stands for 1 in a backup's bucket.
 *   <li>{@link TimelineMonitor} calls the silent and lost nodes four times a second. A node stores a conflict if the
 *       other side supersedes it, or has a running controller and is not superseded. Heartbeats spread the conflict.
 *   <li>On timeline 1, a controller member that is over 5,000 terms behind a peer has missed a recovery before the
 *       upgrade. Of two running controllers with similar terms and no common member, the one with the earlier recovery
 *       is superseded. Such a node moves to a timeline that 1 supersedes. If an operator continues that side, the other
 *       nodes can join it only with empty disks.
 *   <li>To start a timeline, {@link TimelineCoordinator} moves its own node, then the others of its timeline, and then
 *       the stores and gateways of other timelines that have no running controller.
 *   <li>A node that adopts a timeline isolates itself, and quarantines its controller replica and the replicas that the
 *       directory does not list for it, except the children of kept partitions ({@link JoinDirectories}). Its router ignores the others.
 * </ul>
 *
 * <h2>Replaced partitions</h2>
 *
 * <p>A partition without a majority continues under a new ID ({@link PartitionReplacer}). Its epoch counts one more
 * forced recovery than any known partition with its keys, so it supersedes those in every {@code PartitionIndex}. While
 * it has a leader, heartbeat responses name the superseded partitions, and their replicas are quarantined.
 *
 * <p>An earlier release could recover a parent with the keys of its children. {@link OverlapResolver} makes such a
 * parent drop the rows of live children, and a recovery returns the keys of a lost child to it.
 */
@NullMarked
package com.worthwise.control.recovery;

import org.jspecify.annotations.NullMarked;
