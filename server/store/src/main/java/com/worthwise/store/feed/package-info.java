/** Fetches the changes of a replica's range from the log, applies them, and reports the backlog. */
@NullMarked
package com.worthwise.store.feed;

import org.jspecify.annotations.NullMarked;
