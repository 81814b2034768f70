/**
 * The metadata store: the title, attributes, readers and chunk list of each document, at its version.
 * {@link MetadataStore} keeps them in one row of the table {@code documents}, by document key.
 *
 * <p>The hits of a search take one batch of rows. The store applies the filter, and returns no readers. It reads 64
 * rows at a time, and fewer once it has seen large ones. A response above the request's limit is replaced by its size.
 */
@NullMarked
package com.worthwise.store.metadata;

import org.jspecify.annotations.NullMarked;
