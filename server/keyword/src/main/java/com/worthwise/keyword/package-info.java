/** Ranks chunks by BM25 over their text and their document's title. It knows nothing of replicas or the log. */
@NullMarked
package com.worthwise.keyword;

import org.jspecify.annotations.NullMarked;
