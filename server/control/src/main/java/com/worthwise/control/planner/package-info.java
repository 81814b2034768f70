/**
 * The decisions of the controller, as pure functions: {@link com.worthwise.control.planner.Planner} maps a {@link
 * com.worthwise.control.planner.ClusterView} to the next steps, and {@link
 * com.worthwise.control.planner.InitialPlacement} lays out a new cluster.
 *
 * <p>The planner remembers nothing between rounds. A split, move or repair is continued or aborted from the transitions
 * and memberships in the view alone, so a new controller leader needs no handover. One round takes O((replicas + nodes)
 * log nodes) time.
 */
package com.worthwise.control.planner;
