/**
 * Loops, retries and concurrency limits for asynchronous steps on one event loop. {@link Tasks} is the scope in which
 * the steps of a job or an operation run, and {@link Permits} limits how many of them run at once.
 */
@NullMarked
package com.worthwise.backup.task;

import org.jspecify.annotations.NullMarked;
