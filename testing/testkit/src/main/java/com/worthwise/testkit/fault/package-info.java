/**
 * Injects faults into a cluster of real or simulated processes. {@link TestCluster} is the interface, and
 * {@link ProcessCluster} implements it for real processes, with a {@link FaultProxy} for network faults.
 * {@link RandomFaults} chooses among the values of {@link FaultKind} from a seed.
 */
package com.worthwise.testkit.fault;
