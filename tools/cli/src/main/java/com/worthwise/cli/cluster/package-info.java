/**
 * The commands that configure and run nodes. {@link NodeCommand} runs one node, and {@link ClusterCommand} a cluster on
 * this machine. {@link RecoverCommand} and {@link QuarantineCommand} call a node directly with the cluster secret
 * ({@link NodeCallOptions}), so they work while no gateway can serve.
 */
package com.worthwise.cli.cluster;
