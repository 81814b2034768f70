package com.worthwise.client.model;

import org.jspecify.annotations.Nullable;

/**
 * An operation of a feed that can deliver it again from another process.
 *
 * @param sourceTimeMs when the source committed the change. With it, an operation that an overwriting restore has undone since then
 *     gets 412 {@code document_overwritten}. The operation must then store a source version
 */
public record FeedOperation(
        WriteOperation operation,
        long ifDeletedVersion,
        @Nullable Long sourceTimeMs) {}
