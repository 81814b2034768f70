package com.worthwise.client.model;

import org.jspecify.annotations.Nullable;

/** The limits of one workspace, for the whole cluster. Null is the cluster's default in a request, and unlimited in a response. */
public record WorkspaceLimits(
        @Nullable Long searchesPerSecond,
        @Nullable Long writesPerSecond,
        @Nullable Long maxChunks) {}
