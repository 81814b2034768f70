/** Fills an empty store replica with the files or rows of another replica. */
@NullMarked
package com.worthwise.store.copy;

import org.jspecify.annotations.NullMarked;
