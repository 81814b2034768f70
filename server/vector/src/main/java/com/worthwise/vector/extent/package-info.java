/**
 * The vectors of a replica, in immutable segment files that are clustered by workspace, and their search.
 *
 * <p>Layers are ordered by age: a buffer on the heap, then segments. {@link com.worthwise.vector.extent.ExtentDatabase}
 * is the entry point.
 */
package com.worthwise.vector.extent;
