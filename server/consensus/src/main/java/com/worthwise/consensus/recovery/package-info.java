/**
 * Coordinates an operator's recovery from any log node. It reaches the replicas through remote calls only. For
 * {@code recover --lost-node}, {@link LostNodeRecovery} takes one of these steps for each group with the lost node:
 *
 * <ul>
 *   <li>If a majority of the voters is reachable and has its state, the waiting incarnations skip the unreachable
 *       members, which is not stored. The first leader commits the recovery command, and then removes the lost member.
 *       Replicas that lack the directory's membership do not count as a majority.
 *   <li>If the directory lists the node and no reachable replica is complete, the controller creates an empty partition
 *       for its keys, unless another reachable replica has some of them. That needs {@code --accept-data-loss}.
 *   <li>So it does if the backup has every acknowledged write of the best replica, and later ones.
 *   <li>Otherwise the complete replica with the best log appends the recovery command and becomes the only voter,
 *       10,000 terms ahead. Before that, the controller's nodes move to a new timeline, or a partition's replica is
 *       renamed to a new group ID. The replica's record holds the step until it is in the log, so a start repeats it.
 *       A partition's uncommitted commands move behind the recovery command, unless its log has every committed entry.
 * </ul>
 *
 * <p>Without {@code --accept-data-loss}, the controller declares the node lost only after every partition has reported
 * its removal.
 *
 * <p>A partition's recovery command skips versions. The controller's raises every node epoch, which outdates all seals
 * and fences, and skips a million IDs. If one replica continues alone, it skips a random number of IDs, so that two
 * timelines allocate different ones.
 */
package com.worthwise.consensus.recovery;
