/** The object stores of real processes. Their calls block, so they run on a thread pool that serves nothing else. */
@NullMarked
package com.worthwise.backup.objects;

import org.jspecify.annotations.NullMarked;
