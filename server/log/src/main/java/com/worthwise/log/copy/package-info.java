/** Copies a partition's state along the change index, to another replica or to and from a backup. */
@NullMarked
package com.worthwise.log.copy;

import org.jspecify.annotations.NullMarked;
