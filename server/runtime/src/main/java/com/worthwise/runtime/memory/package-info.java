/** The division of a node's memory, and the accounting of what requests hold. */
@NullMarked
package com.worthwise.runtime.memory;

import org.jspecify.annotations.NullMarked;
