/**
 * What all roles know about workspaces as tenants. {@link com.worthwise.routing.tenant.WorkspaceMeter} measures their usage of
 * one node, and {@link com.worthwise.routing.tenant.LimitTable} holds the limits that differ from the defaults. The memory of
 * neither depends on the number of workspaces.
 */
@NullMarked
package com.worthwise.routing.tenant;

import org.jspecify.annotations.NullMarked;
