/**
 * Runs a cluster as processes on one machine. The entry point is {@link com.worthwise.launcher.LocalCluster}.
 *
 * <p>All state is in the cluster's directory, so any process can operate a cluster that another one started. A saved PID
 * is signalled only while that process's command line carries the marker of this directory and node.
 */
package com.worthwise.launcher;
