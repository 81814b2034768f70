package com.worthwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorthwiseMainTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void configurationPageIsCurrent() {
        assertThat(runCommand("config")).isZero();
        assertThat(Path.of("../../docs/configuration.md"))
                .as("regenerate it with: bin/worthwise config > docs/configuration.md")
                .usingCharset(StandardCharsets.UTF_8)
                .hasContent(output.toString());
    }

    @Test
    void rejectsInvalidConfiguration() throws IOException {
        Map<String, String> messagesByContent = Map.of(
                "embeder.model = x",
                "unknown setting embeder.model",
                "embedder.dimensions = 8193",
                "invalid value \"8193\" for setting embedder.dimensions",
                "embedder.query_prefix = \"query: \"",
                "setting embedder.query_prefix has quotes or a trailing comment",
                "embedder.model='e5'",
                "setting embedder.model has quotes or a trailing comment",
                "embedder.api_key_file = # none",
                "setting embedder.api_key_file has quotes or a trailing comment",
                "embedder.document_prefix = passage: # for e5",
                "setting embedder.document_prefix has quotes or a trailing comment",
                "embedder.model = a\r\nembedder.model = b",
                "setting embedder.model appears twice");
        for (Map.Entry<String, String> entry : messagesByContent.entrySet()) {
            Path file = Files.writeString(directory.resolve("worthwise.properties"), entry.getKey());
            assertThat(runCommand("config", "--config", file.toString())).isEqualTo(1);
            assertThat(errors.toString()).contains(file + ": " + entry.getValue());
        }
    }

    @Test
    void acceptsEscapedQuoteAndNumberSignInConfiguration() throws IOException {
        Path file = Files.writeString(
                directory.resolve("worthwise.properties"),
                "# \"comment\"\nembedder.query_prefix = \\\"query\" \\# 1\nembedder.document_prefix = user's C#:");

        assertThat(runCommand("config", "--config", file.toString())).isZero();
    }

    @Test
    void reportsWrongUsage() {
        assertThat(runCommand()).isEqualTo(2);
        assertThat(runCommand(
                        "delete", "--workspace", "w", "--data-dir", directory.toString(), "--url", "http://127.0.0.1"))
                .isEqualTo(2);
        assertThat(runCommand("status", "--data-dir", directory.toString())).isEqualTo(1);
        assertThat(errors.toString()).contains("Commands:", "not both", "no local cluster in " + directory);
    }

    @Test
    void idThatStartsLikeTheHelpOptionIsWrongUsage() {
        assertThat(runCommand("delete", "--workspace", "w", "-hXy3")).isEqualTo(2);
        assertThat(runCommand("delete", "-h")).isZero();
    }

    @Test
    void recoveryNeedsConfirmation() {
        assertThat(runCommand("recover", "--data-dir", directory.toString(), "--node", "log-1", "--partition", "1"))
                .isEqualTo(1);
        assertThat(errors.toString()).contains("Acknowledged writes", "nothing was changed");
    }

    @Test
    void escapesControlCharacters() throws IOException {
        String text = "a\033[2J\u009b\177\rb\r\n\tc";
        assertThat(TerminalText.escapeText(text)).isEqualTo("a\\u001b[2J\\u009b\\u007f\\u000db\r\n\tc");
        assertThat(TerminalText.formatJson(text)).matches("[ -~]+");
        assertThat(Json.MAPPER.readValue(TerminalText.formatJson(text), String.class))
                .isEqualTo(text);
    }

    private int runCommand(String... arguments) {
        return WorthwiseMain.runCommand(new PrintWriter(output), new PrintWriter(errors), arguments);
    }
}
