package com.worthwise.cli.document;

import com.worthwise.cli.terminal.JsonObjects;
import com.worthwise.client.model.DocumentWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code put} and {@code patch} share. */
final class HeaderOptions {
    @Option(names = "--title", paramLabel = "TEXT", description = "Title.")
    private @Nullable String title;

    @Option(
            names = "--reader",
            paramLabel = "PRINCIPAL",
            description =
                    "A principal that may find the document. Repeatable. If omitted, the readers stay as they are.")
    private @Nullable List<String> readers;

    @Option(names = "--attributes", paramLabel = "JSON", description = "Attributes, as a flat JSON object.")
    private @Nullable String attributes;

    DocumentWrite createFields(@Nullable String text) {
        return new DocumentWrite(
                text,
                title,
                readers,
                attributes == null ? null : JsonObjects.parseObject("--attributes", attributes),
                null);
    }
}
