/**
 * Data of chunks in immutable segment files that are clustered by workspace: the vectors of a vector replica, and the postings of a text replica.
 *
 * <p>An item is a byte array that starts with a chunk hash, and belongs to a document. Layers of items are ordered by age: a buffer on the
 * heap, then segments. {@link com.worthwise.extent.LayeredDatabase} is the entry point, and an {@link
 * com.worthwise.extent.ExtentFormat} decides how an extent stores its items.
 */
@NullMarked
package com.worthwise.extent;

import org.jspecify.annotations.NullMarked;
