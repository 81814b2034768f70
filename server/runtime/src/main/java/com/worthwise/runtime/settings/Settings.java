package com.worthwise.runtime.settings;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The configured values of a node, by key. Reading parses the value, so read a setting once, at construction. */
public record Settings(Map<String, String> values) {
    /** These have no effect, but a cluster that an earlier release created with them must still start. */
    private static final Set<String> OBSOLETE_KEYS = Set.of("keyword.eager_indexing", "keyword.index_threshold_chunks");

    public static final Settings DEFAULTS = new Settings(Map.of());

    public Settings {
        values = Map.copyOf(values);
    }

    public <T> T get(Setting<T> setting) {
        return setting.parseValue(values.getOrDefault(setting.key(), setting.defaultValue()));
    }

    /** Returns a copy in which {@code setting} has {@code value}. */
    public Settings with(Setting<?> setting, String value) {
        Map<String, String> copy = new TreeMap<>(values);
        copy.put(setting.key(), value);
        return new Settings(copy);
    }

    /** Throws {@link IllegalArgumentException} for the first key that is not declared or has an invalid value. */
    public void validateAgainst(Collection<Setting<?>> declarations) {
        Map<String, String> checkedValues = new TreeMap<>(values);
        checkedValues.keySet().removeAll(OBSOLETE_KEYS);
        checkedValues.forEach((key, value) -> declarations.stream()
                .filter(setting -> setting.key().equals(key))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown setting " + key + "; docs/configuration.md lists the settings"))
                .parseValue(value));
    }
}
