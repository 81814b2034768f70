package com.worthwise.runtime.settings;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** The current settings of a process, and the values that were loaded from the files that they name. Thread-safe. */
public final class ReloadableSettings {
    /** Each loads its value, and returns the action that publishes it. */
    private final List<Function<Settings, Runnable>> loaders = new ArrayList<>();

    private volatile Settings settings;

    public ReloadableSettings(Settings settings) {
        this.settings = settings;
    }

    public Settings getSettings() {
        return settings;
    }

    /** Calls {@code loader} now and at each reload, for the life of the process, and returns a supplier of its latest result. */
    public synchronized <T> Supplier<T> registerLoader(Function<Settings, T> loader) {
        AtomicReference<T> value = new AtomicReference<>(loader.apply(settings));
        loaders.add(newSettings -> {
            T newValue = loader.apply(newSettings);
            return () -> value.set(newValue);
        });
        return () -> Objects.requireNonNull(value.get());
    }

    /** Replaces the settings and every loaded value. If a loader throws, nothing is replaced. */
    public synchronized void replaceSettings(Settings newSettings) {
        loaders.stream().map(loader -> loader.apply(newSettings)).toList().forEach(Runnable::run);
        settings = newSettings;
    }
}
