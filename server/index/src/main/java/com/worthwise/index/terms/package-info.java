/** Evaluates Boolean expressions over the terms of documents, which select the documents that a search may return. */
@NullMarked
package com.worthwise.index.terms;

import org.jspecify.annotations.NullMarked;
