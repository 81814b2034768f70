/**
 * Runs a cluster as processes on one machine. The entry point is {@link com.worthwise.launcher.LocalCluster}.
 *
 * <p>All state is in the cluster's directory, so any process can operate a cluster that another one started. A saved PID
 * is signalled only while that process's command line carries the marker of this directory and node.
 *
 * <p>The command line, the benchmark and the system tests use it.
 *
 * <ul>
 *   <li>{@code launcher.json} has the ports, settings and PIDs, and {@code cluster.json} is derived from it. Both are
 *       replaced atomically under a file lock, so concurrent commands agree.
 *   <li>The marker is the first JVM option, {@code -Dworthwise.process=NAME@HASH}, with a hash of the directory.
 *   <li>The ports of the nodes count up from the base port, gateways first, and the embedder has base + 99. The names
 *       and ports of removed nodes are not reused.
 *   <li>The seeds are the first three initial log nodes. Once one of them is removed, each node gets the other current
 *       log nodes.
 *   <li>Each node reads its settings from a file of mode 600, because other users can read a command line.
 *   <li>A cluster is ready when every {@code /readyz} answers 200, and then every replica serves. After 15 s, one
 *       serving replica for each shard is enough.
 *   <li>{@code node.memory} defaults to a share of 75% of the machine, which is at least 512 MiB, and twice as large
 *       for a node with the vector role. A node sizes its thread pools for four times its share of the cores.
 * </ul>
 *
 * <h2>Temporary clusters</h2>
 *
 * <p>{@link TemporaryCluster} is for the demo and for tests. It reserves 200 ports by listening on the last one, so
 * concurrent test runs exclude each other without lock files. It searches {@code WORTHWISE_PORT_RANGE}, which by
 * default is outside the ports that the kernel gives to outgoing connections, and usually 20000-32767. Its processes
 * read a pipe from their owner and halt when it closes, so they exit even if the owner is killed.
 *
 * <p>Fault tests use {@code killNode}, {@code killCluster}, {@code pauseNode}, {@code resumeNode} and
 * {@code deleteNodeData}. To put a proxy in front of a node, call {@code setAdvertisedAddress} before its first start.
 * In the system tests, {@code ClusterExtension} shares one cluster between test classes.
 */
package com.worthwise.launcher;
