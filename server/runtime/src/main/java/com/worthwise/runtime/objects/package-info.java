/** The interface to object storage. The backup module implements it for S3 and for directories, and the simulator in memory. */
@NullMarked
package com.worthwise.runtime.objects;

import org.jspecify.annotations.NullMarked;
