/** Schedules and runs the passes that erase removed content from the files of a node. */
@NullMarked
package com.worthwise.routing.erasure;

import org.jspecify.annotations.NullMarked;
