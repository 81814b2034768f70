package com.worthwise.node;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link NodeSettings#RELOADABLE}, and reads the files that they name again, after each SIGHUP. */
final class SettingsReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SettingsReloader.class);

    private final ReloadSignal signal;
    private final Settings startSettings;
    private final Callable<Settings> source;
    private volatile boolean failed;

    SettingsReloader(Settings startSettings, ReloadSignal signal, Callable<Settings> source) {
        this.startSettings = startSettings;
        this.signal = signal;
        this.source = source;
    }

    /** Never returns. */
    void serveReloads(ProcessEnvironment environment) {
        Gauge.builder("worthwise.reload.failed", () -> failed ? 1 : 0)
                .description("1 if the latest SIGHUP changed nothing because of an error")
                .register(environment.getMeterRegistry());
        while (true) {
            signal.waitForSignal();
            try {
                applySettings(environment, source.call());
                failed = false;
            } catch (Exception e) {
                failed = true;
                LOGGER.error("the reload failed, and all settings and files stay as they were: {}", e.getMessage());
            }
        }
    }

    private void applySettings(ProcessEnvironment environment, Settings configured) {
        Settings current = environment.getSettings();
        Settings updated = current;
        List<String> changedKeys = new ArrayList<>();
        List<String> ignoredKeys = new ArrayList<>();
        List<String> reloadableKeys = NodeSettings.listReloadable(startSettings).stream()
                .map(Setting::key)
                .toList();
        Map<String, String> mentionedValues = new TreeMap<>(startSettings.values());
        mentionedValues.putAll(configured.values());
        for (Setting<?> setting : NodeSettings.listDeclarations(new Settings(mentionedValues))) {
            if (!reloadableKeys.contains(setting.key())) {
                // The environment's own settings differ from the configured ones by the memory plan.
                if (!configured.get(setting).equals(startSettings.get(setting))) {
                    ignoredKeys.add(setting.key());
                }
            } else if (!configured.get(setting).equals(current.get(setting))) {
                updated =
                        updated.with(setting, configured.values().getOrDefault(setting.key(), setting.defaultValue()));
                changedKeys.add(setting.key());
            }
        }
        if (TlsContexts.isTlsEnabled(updated) != TlsContexts.isTlsEnabled(current)) {
            throw new IllegalArgumentException("turning TLS on or off needs a restart");
        }
        if (TlsContexts.isTlsEnabled(updated)) {
            TlsContexts.checkHandshake(
                    updated, Addresses.parseAddress(environment.getAddress()).getHostString());
        }
        environment.replaceSettings(updated);
        if (!ignoredKeys.isEmpty()) {
            LOGGER.warn("changed settings take effect only after a restart: keys={}", ignoredKeys);
        }
        LOGGER.info("reloaded the settings, certificates and embedder key: changedKeys={}", changedKeys);
    }
}
