package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.node.NodeSettings;
import com.worthwise.runtime.settings.Setting;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Generates {@code docs/configuration.md} from the declarations of the settings. */
@Command(name = "config", description = "Print the reference of settings, or check the given ones.")
public final class ConfigCommand extends PrintingCommand {
    private static final String INTRODUCTION = """
            # Configuration

            `worthwise config` generates this page, and `worthwise config --config FILE` checks a file.

            `node` and `cluster start` read one file, given with `--config FILE`, and `--set KEY=VALUE` overrides it. Use the same
            file on every node. It has the syntax of Java properties, in UTF-8, and paths are relative to its directory.

            ```properties
            security.secret_file = cluster.secret
            embedder.dimensions = 384
            ```

            An unknown key, a repeated key or an invalid value fails the start. So does a value in quotes or with a trailing
            comment: put a backslash before a quote or `#` that belongs to a value. A duration ends in `ms`, `s`, `m`, `h` or `d`,
            and a size in `B`, `KiB`, `MiB`, `GiB` or `TiB`. The defaults of the memory budgets are maximums, which the
            [memory plan](operations.md#memory) lowers on a small node. Each key `embedder.KEY` also exists as
            `embedders.NAME.KEY`, for a [further model](embedders.md#change-the-model).

            SIGHUP applies the reloadable settings and reads their files again. After any error it changes nothing, logs the
            cause, and sets `worthwise_reload_failed`. Signal every node, because the controller uses its leader's settings.
            """;

    /** The sections of the page, in order. A key whose prefix none of them lists belongs to {@link #TUNING_TOPIC}. */
    private static final List<Topic> TOPICS = List.of(
            new Topic("Deployment", Set.of("cluster", "node", "security", "tls")),
            new Topic("Embedder", Set.of("embedder")),
            new Topic("Backup and erasure", Set.of("backup", "erasure")),
            new Topic("Limits", Set.of("backlog", "limits")),
            new Topic(
                    "Placement and repair",
                    Set.of("balance", "copy", "operation", "partition", "placement", "recovery", "repair", "shard")));

    private static final Topic TUNING_TOPIC = new Topic("Tuning", Set.of());

    private record Topic(String heading, Set<String> keyPrefixes) {}

    @Mixin
    private SettingOptions settingOptions = new SettingOptions();

    @Override
    public Integer call() throws IOException {
        if (settingOptions.isGiven()) {
            Set<String> keys = settingOptions.loadSettings().keySet();
            printResult(
                    Map.of("valid_keys", keys),
                    () -> "The configuration is valid (" + TerminalText.formatCount(keys.size(), "setting") + ").");
        } else {
            Map<String, String> defaults = new TreeMap<>();
            NodeSettings.ALL.forEach(setting -> defaults.put(setting.key(), setting.defaultValue()));
            printResult(defaults, ConfigCommand::formatReference);
        }
        return 0;
    }

    private static String formatReference() {
        Map<Topic, String> rowsByTopic = NodeSettings.ALL.stream()
                .sorted(Comparator.comparing(Setting::key))
                .collect(Collectors.groupingBy(
                        ConfigCommand::findTopic, Collectors.mapping(ConfigCommand::formatRow, Collectors.joining())));
        return Stream.concat(TOPICS.stream(), Stream.of(TUNING_TOPIC))
                .map(topic -> "\n## " + topic.heading()
                        + "\n\n| Setting | Default | Values | Meaning |\n|---|---|---|---|\n" + rowsByTopic.get(topic))
                .collect(Collectors.joining("", INTRODUCTION, ""))
                .stripTrailing();
    }

    private static Topic findTopic(Setting<?> setting) {
        String keyPrefix = setting.key().replaceFirst("\\..*", "");
        return TOPICS.stream()
                .filter(topic -> topic.keyPrefixes().contains(keyPrefix))
                .findFirst()
                .orElse(TUNING_TOPIC);
    }

    private static String formatRow(Setting<?> setting) {
        // The introduction lists the units of durations and sizes.
        String acceptedValues = setting.acceptedValues()
                .replaceFirst("^a (duration|size) in .*", "$1")
                .replaceFirst("^an integer (from|of) ", "");
        return Stream.of(
                        "`" + setting.key() + "`",
                        setting.defaultValue().isEmpty() ? "none" : "`" + setting.defaultValue() + "`",
                        acceptedValues,
                        setting.description() + (NodeSettings.RELOADABLE.contains(setting) ? " Reloadable." : ""))
                .map(cell -> cell.replace("|", "\\|"))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
    }
}
