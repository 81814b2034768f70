/** What all roles of a node share: its context, health, timeline, cluster version and cached directory. */
@NullMarked
package com.worthwise.routing.node;

import org.jspecify.annotations.NullMarked;
