/** Loops, retries and concurrency limits for asynchronous steps on one event loop. */
@NullMarked
package com.worthwise.backup.task;

import org.jspecify.annotations.NullMarked;
