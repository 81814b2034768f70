/**
 * What all roles of a node share. Each role is a {@link RoleService}, which is constructed with a {@link NodeContext}.
 *
 * <p>The context has the node's health ({@link NodeHealth}), its timeline ({@link NodeTimeline}) and its cluster
 * version ({@link VersionReporter}). {@link DirectoryCache}, {@link PeerDiscovery} and {@link LogStallMonitor} let a
 * node route, authenticate and take part in a recovery while the controller is down.
 */
@NullMarked
package com.worthwise.routing.node;

import org.jspecify.annotations.NullMarked;
