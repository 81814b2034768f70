/**
 * What every part of a replica shares: its log ({@link ReplicaLog}), its links to its peers ({@link PeerLinks}), and
 * the resources and epoch of its node ({@link HostContext}). {@link Outbox} holds the messages for a node that follows
 * or leads at least four of this node's groups for 0.5 ms, so that they share one frame.
 *
 * <h2>Reads</h2>
 *
 * <p>{@link ReadBarrier} uses no lease: a majority must confirm the leader's term after the read began. That needs no
 * message if the read began on a follower of a group of three, which attached its term. Nor does it if the read began
 * on the leader, and an append request created since has been acknowledged.
 *
 * <p>Otherwise concurrent reads share a round, which calls the follower that last answered in time, and all followers
 * after 10 to 40 ms. Followers answer on the network thread for searches.
 */
package com.worthwise.consensus.replica;
