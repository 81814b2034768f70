package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.node.NodeSettings;
import com.worthwise.runtime.settings.Setting;
import java.io.IOException;
import java.util.Comparator;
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

            `worthwise config` generates this page. `worthwise config --config FILE` checks a file.

            `node` and `cluster start` read one file, given with `--config FILE`, and `--set KEY=VALUE` overrides it. The file
            has the syntax of Java properties, in UTF-8. An unknown key, a repeated key or an invalid value fails the start.
            So does a value in quotes or with a trailing comment: put a backslash before a quote or `#` that belongs to a value.
            A relative path is relative to the file's directory. Use the same file on every node.

            Each key `embedder.KEY` also exists as `embedders.NAME.KEY`, with the same default, for a [further model](embedders.md#change-the-model).

            SIGHUP applies the settings that are marked as reloadable, and reads their files again. After any error it changes nothing,
            logs the cause, and sets `worthwise_reload_failed`. Signal every node, because the controller uses its leader's settings.

            ```properties
            # /etc/worthwise/worthwise.properties
            security.secret_file = cluster.secret
            embedder.document_url = https://embedder.example.com/v1/embeddings
            embedder.dimensions = 384
            ```

            The defaults of the memory budgets are maximums: the [memory plan](operations.md#memory) lowers them on a small node.
            """;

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
        StringBuilder page = new StringBuilder(INTRODUCTION);
        String previousSection = "";
        for (Setting<?> setting : NodeSettings.ALL.stream()
                .sorted(Comparator.comparing(Setting::key))
                .toList()) {
            String section = setting.key().replaceFirst("\\..*", "");
            if (!section.equals(previousSection)) {
                page.append("\n## ")
                        .append(section)
                        .append("\n\n| Setting | Default | Values | Meaning |\n|---|---|---|---|\n");
                previousSection = section;
            }
            String defaultValue = setting.defaultValue().isEmpty() ? "none" : "`" + setting.defaultValue() + "`";
            page.append(Stream.of(
                            "`" + setting.key() + "`",
                            defaultValue,
                            setting.acceptedValues(),
                            setting.description() + (NodeSettings.RELOADABLE.contains(setting) ? " Reloadable." : ""))
                    .map(cell -> cell.replace("|", "\\|"))
                    .collect(Collectors.joining(" | ", "| ", " |\n")));
        }
        return page.toString().stripTrailing();
    }
}
