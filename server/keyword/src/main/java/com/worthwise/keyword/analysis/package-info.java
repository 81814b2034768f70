/** Turns the text of chunks, titles and queries into term hashes. */
@NullMarked
package com.worthwise.keyword.analysis;

import org.jspecify.annotations.NullMarked;
