package com.worthwise.runtime.settings;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** The configured values of a node, by key. Reading parses the value, so read a setting once, at construction. */
public record Settings(Map<String, String> values) {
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
        new TreeMap<>(values)
                .forEach((key, value) -> declarations.stream()
                        .filter(setting -> setting.key().equals(key))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(
                                "unknown setting " + key + "; docs/configuration.md lists the settings"))
                        .parseValue(value));
    }
}
