/** The tables of a partition replica, the encoding of their rows, and the rules that order writes to one row. */
@NullMarked
package com.worthwise.log.rows;

import org.jspecify.annotations.NullMarked;
