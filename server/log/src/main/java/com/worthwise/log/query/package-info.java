/** Answers reads by key and listings from one state of a partition. */
@NullMarked
package com.worthwise.log.query;

import org.jspecify.annotations.NullMarked;
