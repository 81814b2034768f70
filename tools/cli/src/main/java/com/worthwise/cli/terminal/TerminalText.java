package com.worthwise.cli.terminal;

import com.worthwise.client.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats untrusted text for a terminal. */
public final class TerminalText {
    // Control characters, and the bidirectional overrides that reorder the rest of a line.
    private static final String UNSAFE = "\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}";
    private static final Pattern UNSAFE_IN_LINE = Pattern.compile("[" + UNSAFE + "]");
    private static final Pattern UNSAFE_IN_TEXT = Pattern.compile("(?!\\r\\n)[" + UNSAFE + "&&[^\\n\\t]]");

    private TerminalText() {}

    /** Shows control characters as JSON escapes, except for tabs and line endings. */
    public static String escapeText(String text) {
        return escapeMatches(UNSAFE_IN_TEXT, text);
    }

    /** Shows all control characters as JSON escapes. */
    public static String escapeLine(String text) {
        return escapeMatches(UNSAFE_IN_LINE, text);
    }

    /** Returns one line of JSON. Unsafe characters occur only inside strings, where escaping preserves the value. */
    public static String formatJson(Object value) {
        return escapeLine(new String(Json.encodeValue(value), StandardCharsets.UTF_8));
    }

    /** Aligns {@code rows}, of which the first is the header. */
    public static String formatTable(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        List<List<String>> escapedRows = rows.stream()
                .map(row -> row.stream().map(TerminalText::escapeLine).toList())
                .toList();
        for (List<String> row : escapedRows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        return escapedRows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> row.get(column)
                                + " ".repeat(widths[column] - row.get(column).length()))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .collect(Collectors.joining("\n"));
    }

    /** Returns, for example, "1 file" or "1,200 files". */
    public static String formatCount(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    /** The JDK's message for the most common file errors is the path alone. */
    public static String describeFileError(IOException error) {
        return switch (error) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            default -> error.toString();
        };
    }

    private static String escapeMatches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .replaceAll(
                        match -> String.format("\\\\u%04x", (int) match.group().charAt(0)));
    }
}
