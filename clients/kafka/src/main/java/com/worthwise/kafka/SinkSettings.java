package com.worthwise.kafka;

import com.worthwise.client.WorthwiseClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** The properties of a connector. Exactly one of {@code workspaceField} and {@code workspaceId} is set, and likewise for the readers. */
record SinkSettings(
        WorthwiseClient.Builder clientBuilder,
        boolean debezium,
        @Nullable String workspaceField,
        @Nullable String workspaceId,
        String documentField,
        String versionField,
        String textField,
        @Nullable String titleField,
        @Nullable String readersField,
        @Nullable List<String> readers,
        List<String> attributeFields,
        @Nullable String deletedField,
        boolean skipsInvalidRecords,
        boolean workerDropsRecords,
        Duration replayTimeout) {
    static final String PREFIX = "worthwise.";
    static final String OFFSET_VERSION = "@offset";

    /** For the failover to another gateway. Short, because the task reads no record meanwhile. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private static final Object REQUIRED = ConfigDef.NO_DEFAULT_VALUE;

    static final ConfigDef DEFINITION = new ConfigDef();

    static {
        defineProperty("gateways", ConfigDef.Type.LIST, REQUIRED, "The URLs of the gateways.");
        defineProperty("api.key", ConfigDef.Type.PASSWORD, REQUIRED, "A key with the scope write.");
        defineProperty("ca.file", ConfigDef.Type.STRING, null, "The PEM file of a private certificate authority.");
        DEFINITION.define(
                PREFIX + "format",
                ConfigDef.Type.STRING,
                REQUIRED,
                ConfigDef.ValidString.in("debezium", "plain"),
                Importance.HIGH,
                "debezium for change events with their envelope, or plain if each value is a whole row.");
        defineProperty("workspace.field", ConfigDef.Type.STRING, null, "The field with the workspace ID.");
        defineProperty("workspace.id", ConfigDef.Type.STRING, null, "The workspace of all pages, instead of a field.");
        defineProperty("document.field", ConfigDef.Type.STRING, "id", "The field with the document ID.");
        defineProperty(
                "version.field",
                ConfigDef.Type.STRING,
                REQUIRED,
                "An integer field that rises with each change of the page, or @offset for the record's offset.");
        defineProperty("text.field", ConfigDef.Type.STRING, "text", "The field with the text.");
        defineProperty("title.field", ConfigDef.Type.STRING, null, "The field with the title.");
        defineProperty("readers.field", ConfigDef.Type.STRING, null, "The field with the list of readers.");
        defineProperty("readers", ConfigDef.Type.LIST, null, "The readers of all pages, instead of a field.");
        defineProperty("attribute.fields", ConfigDef.Type.LIST, "", "The fields that become attributes.");
        defineProperty(
                "deleted.field",
                ConfigDef.Type.STRING,
                null,
                "A field that deletes the page unless it is null or false.");
        defineProperty(
                "skip.invalid",
                ConfigDef.Type.BOOLEAN,
                false,
                "Logs an invalid record and continues, once its page is restricted.");
        defineProperty(
                "replay.timeout.ms",
                ConfigDef.Type.LONG,
                30_000L,
                "How long after the end of a replay an outdated record may stay without its successor.");
    }

    static SinkSettings parseProperties(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            if (name.startsWith(PREFIX) && !DEFINITION.names().contains(name)) {
                throw new ConfigException("unknown property " + name);
            }
        }
        AbstractConfig config = new AbstractConfig(DEFINITION, properties, false);
        requireExactlyOne(config, "workspace.field", "workspace.id");
        requireExactlyOne(config, "readers.field", "readers");
        String caFile = config.getString(PREFIX + "ca.file");
        return new SinkSettings(
                WorthwiseClient.builder()
                        .setGateways(config.getList(PREFIX + "gateways"))
                        .setApiKey(config.getPassword(PREFIX + "api.key").value())
                        .setCaFile(caFile == null ? null : Path.of(caFile))
                        .setRetryTimeout(RETRY_TIMEOUT),
                config.getString(PREFIX + "format").equals("debezium"),
                config.getString(PREFIX + "workspace.field"),
                config.getString(PREFIX + "workspace.id"),
                config.getString(PREFIX + "document.field"),
                config.getString(PREFIX + "version.field"),
                config.getString(PREFIX + "text.field"),
                config.getString(PREFIX + "title.field"),
                config.getString(PREFIX + "readers.field"),
                config.getList(PREFIX + "readers"),
                config.getList(PREFIX + "attribute.fields"),
                config.getString(PREFIX + "deleted.field"),
                config.getBoolean(PREFIX + "skip.invalid"),
                "all"
                        .equalsIgnoreCase(
                                properties.getOrDefault("errors.tolerance", "").strip()),
                Duration.ofMillis(config.getLong(PREFIX + "replay.timeout.ms")));
    }

    /** A gap can then be a record that the converter could not parse. A {@code plain} topic may be compacted instead. */
    boolean requiresEveryOffset() {
        return debezium && workerDropsRecords;
    }

    boolean usesOffsets() {
        return versionField.equals(OFFSET_VERSION);
    }

    private static void defineProperty(
            String name, ConfigDef.Type type, @Nullable Object defaultValue, String description) {
        DEFINITION.define(PREFIX + name, type, defaultValue, Importance.HIGH, description);
    }

    private static void requireExactlyOne(AbstractConfig config, String first, String second) {
        if ((config.values().get(PREFIX + first) == null) == (config.values().get(PREFIX + second) == null)) {
            throw new ConfigException("set exactly one of " + PREFIX + first + " and " + PREFIX + second);
        }
    }
}
