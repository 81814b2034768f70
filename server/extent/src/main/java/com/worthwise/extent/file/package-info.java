/** Reads checksummed blocks of segment files, and caches their sections outside the heap. */
@NullMarked
package com.worthwise.extent.file;

import org.jspecify.annotations.NullMarked;
