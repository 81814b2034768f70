/** The tables of a vector replica and the byte layout of their rows. */
package com.worthwise.vector.rows;
