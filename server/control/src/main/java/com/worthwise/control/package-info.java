/**
 * The controller: node registry, partition directory, placement, repairs, splits and operations. {@link
 * com.worthwise.control.ControllerService} is the entry point.
 *
 * <p>The controller is on no request's path. Its own log holds only what nobody else knows. The shard tables and
 * memberships are in each partition's log, and every change to them is a compare-and-set there, so a deposed controller
 * cannot corrupt them. Unless a class says otherwise, it is confined to the controller's event loop.
 * docs/internals/control.md has the design.
 */
package com.worthwise.control;
