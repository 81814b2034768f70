/** The bounded and fair queues that several roles place in front of a slow consumer. */
@NullMarked
package com.worthwise.routing.queue;

import org.jspecify.annotations.NullMarked;
