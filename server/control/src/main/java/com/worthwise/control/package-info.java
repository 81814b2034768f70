/**
 * The controller: node registry, partition directory, placement, repairs, splits and operations.
 * {@link ControllerService} is the entry point. The controller is Raft group 0, on five log nodes, or on three in a
 * smaller cluster. Unless a class says otherwise, it is confined to the controller's event loop.
 *
 * <p>The controller is on no request's path, so writes and searches continue while it is down. Only a log node that
 * starts needs it before its partitions serve. Its own log holds only what nobody else knows (the package
 * {@code state}). Shard tables, transitions and memberships are in each partition's log, whose leader reports them in
 * heartbeats. Liveness, replica states, sizes and load are in the leader's memory, from a heartbeat every 250 ms.
 *
 * <p>Four times a second {@link ControllerLeader} builds a {@code ClusterView}, from which the planner derives steps.
 * {@link StepRunner} executes each as a compare-and-set on the partition's epoch or membership index, so a deposed
 * controller cannot corrupt a partition. No step is stored: a new leader sees the same transitions and memberships, and
 * continues or aborts them.
 *
 * <h2>A new cluster</h2>
 *
 * <p>{@link ClusterBootstrap} waits for {@code cluster.expected_node_count} nodes or a quiet period, and for one node
 * of each role but the gateway. If any node reports replicas, the controller never places again, and rebuilds a lost
 * directory from the reports.
 *
 * <p>The seeds are the first members of the controller group, which is then repaired, drained and grown like a
 * partition. It has three voters if there are fewer than five log nodes, or if one of three failure domains would hold
 * three of five. A new node needs one running log node among its seeds. The leader sends the group's addresses to the
 * nodes that are down, whose disks may know none of them, and to drained seeds.
 *
 * <h2>Tests</h2>
 *
 * <p>{@code ControllerServiceTest} runs the real controller group with fake partitions, through pauses, lost disks and
 * resumed operations. {@code ControllerScaleTest} counts the work for each node at 30, 90 and 300 nodes, with 5,000
 * shards. {@code TopologyChangeTest} and {@code TopologyFaultTest} run the whole simulated cluster, with a fault in
 * each participant at each step.
 */
package com.worthwise.control;
