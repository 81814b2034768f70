/**
 * The composition root. {@link Node} wires the roles, and runs in a process ({@link NodeProcess}) or in the simulator.
 * {@link DataDirectory} ties a data directory to its cluster and its advertised address, in the file {@code identity}.
 *
 * <p>{@link ReserveFile} keeps up to 32 MiB in the file {@code .reserve}. A node that starts on a nearly full disk
 * empties it, and fills it again once there is space.
 */
package com.worthwise.node;
