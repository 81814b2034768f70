package com.worthwise.protocol;

import com.worthwise.runtime.settings.Setting;
import java.util.List;

/** Settings that more than one role reads. */
public final class ClusterSettings {
    public static final Setting<Long> COPY_BYTES_PER_SECOND = Setting.ofSize(
            "copy.max_bytes_per_second",
            "64MiB",
            "Rate at which one role of a node copies data for splits, moves and repairs.");

    public static final List<Setting<?>> ALL = List.of(COPY_BYTES_PER_SECOND);

    private ClusterSettings() {}
}
