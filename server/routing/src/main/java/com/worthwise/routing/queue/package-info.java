/**
 * The queues and windows that several roles place in front of a slow consumer. {@link FairQueue} serves workspaces in
 * turn. {@link GatewayLoads} is the controller's part of the gateways' admission control.
 *
 * <p>A fixed bound limits memory, but is too large to limit delay. So a stage that can be the bottleneck also has a
 * {@link CongestionWindow}: the work that its consumer has completed in the last 2 s, scaled to the target delay, and
 * at least 128 operations. The log's {@code BacklogAdmission} uses one.
 */
@NullMarked
package com.worthwise.routing.queue;

import org.jspecify.annotations.NullMarked;
