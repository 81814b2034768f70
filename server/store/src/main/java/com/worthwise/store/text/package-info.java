/** The text store: the compressed text of each document, read by document and chunk hash. */
@NullMarked
package com.worthwise.store.text;

import org.jspecify.annotations.NullMarked;
