package com.worthwise.testkit.check;

import org.jspecify.annotations.Nullable;

/** Further models of the fake embedder. Each is named after its dimensions, so that a check can score any response. */
public final class FakeModels {
    private static final String NAME_PREFIX = "fake-";

    private FakeModels() {}

    public static String formatName(int dimensions) {
        return NAME_PREFIX + dimensions;
    }

    /** Returns the dimensions of {@code embedder}, as a search response names it. */
    public static int parseDimensions(@Nullable String embedder, int defaultDimensions) {
        return embedder != null && embedder.startsWith(NAME_PREFIX)
                ? Integer.parseInt(embedder.substring(NAME_PREFIX.length()))
                : defaultDimensions;
    }
}
