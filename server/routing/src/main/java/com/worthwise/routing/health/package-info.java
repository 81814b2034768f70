/**
 * The one list of a cluster's current problems, which {@code worthwise status}, the console, the metrics and the alerts show.
 *
 * <ul>
 *   <li>{@code ClusterProblems} derives the list from a {@code ClusterStatus}. Gateways call it for the API, and the
 *       controller's leader for the metrics.
 *   <li>{@code ProblemMonitor} adds to the heartbeats what only a node can observe, and exports the metrics. Without a
 *       controller there is no status, so each node then lists what it can establish itself.
 * </ul>
 *
 * <p>A missing report is a problem, never health. {@code deploy/alerts.yml} has a rule for each
 * {@code ProblemKind}. Those that name a node read the metric of that node from which the problem derives.
 */
@NullMarked
package com.worthwise.routing.health;

import org.jspecify.annotations.NullMarked;
