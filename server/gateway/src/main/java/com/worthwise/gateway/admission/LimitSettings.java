package com.worthwise.gateway.admission;

import com.worthwise.gateway.http.JsonInput;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.routing.tenant.LimitTable;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import java.util.List;

/** The limits of one workspace, for the whole cluster. The settings declare those of a workspace that has none of its own. */
public record LimitSettings(long searchesPerSecond, long writesPerSecond, long maxChunks) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    public static final Setting<Long> SEARCHES_PER_SECOND = declareLimit(
            "limits.searches_per_second", "A workspace's searches through all gateways, above which they get 429.");
    public static final Setting<Long> WRITES_PER_SECOND = declareLimit(
            "limits.writes_per_second",
            "A workspace's puts and patches through all gateways, above which they get 429. Deletes and patches of readers are exempt.");
    public static final Setting<Long> MAX_CHUNKS =
            declareLimit("limits.max_chunks", "A workspace's chunks, above which a put that adds chunks gets 403.");

    public static final List<Setting<?>> ALL = List.of(SEARCHES_PER_SECOND, WRITES_PER_SECOND, MAX_CHUNKS);

    static LimitSettings readDefaults(Settings settings) {
        return new LimitSettings(
                settings.get(SEARCHES_PER_SECOND), settings.get(WRITES_PER_SECOND), settings.get(MAX_CHUNKS));
    }

    /** Returns these limits, with those that {@code limits} has replaced. */
    public LimitSettings applyOverrides(WorkspaceLimits limits) {
        return LimitTable.isEmpty(limits)
                ? this
                : new LimitSettings(
                        limits.hasSearchesPerSecond() ? limits.getSearchesPerSecond() : searchesPerSecond,
                        limits.hasWritesPerSecond() ? limits.getWritesPerSecond() : writesPerSecond,
                        limits.hasMaxChunks() ? limits.getMaxChunks() : maxChunks);
    }

    private static Setting<Long> declareLimit(String key, String description) {
        Setting<Long> integer = Setting.ofLong(key, 0, 0, JsonInput.MAX_VERSION, description);
        return new Setting<>(
                key,
                "unlimited",
                "unlimited, or an integer of at least 0",
                description,
                text -> text.equals("unlimited")
                        ? Long.valueOf(UNLIMITED)
                        : integer.parser().apply(text));
    }
}
