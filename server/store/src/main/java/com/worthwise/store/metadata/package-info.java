/** The metadata store: the title, attributes, readers and chunk list of each document, at its version. */
@NullMarked
package com.worthwise.store.metadata;

import org.jspecify.annotations.NullMarked;
