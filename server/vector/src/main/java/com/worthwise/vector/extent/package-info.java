/**
 * The layout of vectors in the segments of {@link com.worthwise.extent}, and their search. {@link
 * com.worthwise.vector.extent.ExtentDatabase} is the entry point.
 */
package com.worthwise.vector.extent;
