package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.launcher.SettingArgument;
import com.worthwise.node.NodeSettings;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --config} and {@code --set}. */
final class SettingOptions {
    private static final Pattern QUOTE_OR_COMMENT = Pattern.compile("^[\"'“‘#]|\\s#");
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("\\\\[\\\\\"'“‘#]");

    @Option(names = "--config", paramLabel = "FILE", description = "Configuration file of KEY=VALUE lines.")
    private @Nullable Path configFile;

    @Option(
            names = "--set",
            converter = SettingArgument.Converter.class,
            paramLabel = "KEY=VALUE",
            description = "A setting, which overrides the file. Repeatable.")
    private List<SettingArgument> overrides = new ArrayList<>();

    boolean isGiven() {
        return configFile != null || !overrides.isEmpty();
    }

    /** Returns the validated settings. Paths are made absolute: those in the file are relative to its directory. */
    Map<String, String> loadSettings() throws IOException {
        Map<String, String> settings = new TreeMap<>();
        if (configFile != null) {
            try {
                settings.putAll(validateSettings(
                        readConfigFile(configFile), configFile.toAbsolutePath().resolveSibling("")));
            } catch (IllegalArgumentException e) {
                throw new CommandException(configFile + ": " + e.getMessage());
            }
        }
        settings.putAll(
                validateSettings(SettingArgument.toMap(overrides), Path.of("").toAbsolutePath()));
        return settings;
    }

    private static Map<String, String> validateSettings(Map<String, String> values, Path baseDirectory) {
        Settings settings = new Settings(values);
        settings.validateAgainst(NodeSettings.listDeclarations(settings));
        Map<String, String> resolved = new TreeMap<>(values);
        resolved.replaceAll((key, value) -> key.endsWith("_file") && !value.isBlank()
                ? baseDirectory.resolve(value.strip()).toString()
                : value);
        return resolved;
    }

    private static Map<String, String> readConfigFile(Path file) throws IOException {
        String text;
        try (InputStream input = Files.newInputStream(file)) {
            text = TextInput.readPage(input, StandardCharsets.UTF_8);
        }
        parseProperties(ESCAPED_CHARACTER.matcher(text).replaceAll("_")).forEach((key, value) -> {
            if (QUOTE_OR_COMMENT.matcher(value).find()) {
                throw new IllegalArgumentException(
                        "setting " + key + " has quotes or a trailing comment, which would"
                                + " be part of its value: remove them, or put a backslash before a quote or # that belongs to it");
            }
        });
        return parseProperties(text);
    }

    private static Map<String, String> parseProperties(String text) throws IOException {
        Map<String, String> values = new TreeMap<>();
        Properties collector = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                if (values.put((String) key, (String) value) != null) {
                    throw new IllegalArgumentException("setting " + key + " appears twice");
                }
                return null;
            }
        };
        collector.load(new StringReader(text));
        return values;
    }
}
