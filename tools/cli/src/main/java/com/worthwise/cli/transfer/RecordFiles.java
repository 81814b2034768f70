package com.worthwise.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes records in a file that has the extension of a page, as when an editor on Windows appends {@code .txt}. As one
 * page, the text of restricted documents would be visible to everybody.
 */
final class RecordFiles {
    private static final int MAX_INSPECTED_LINE_LENGTH = 4096;
    /** Whitespace, byte order marks and other invisible characters. */
    private static final String SPACE = "[\\s\\p{Z}\\p{Cf}]*+";

    private static final Pattern BLANK_LINE = Pattern.compile(SPACE);
    private static final Pattern OBJECT_START = Pattern.compile(SPACE + "\\{" + SPACE + "\"");
    private static final Pattern JSON_START = Pattern.compile(SPACE + "\\[?" + OBJECT_START.pattern());
    private static final Pattern ID_FIELD = compileFieldPattern("document_id");
    private static final Pattern READERS_FIELD = compileFieldPattern("readers");
    private static final Pattern CODE_FENCE = Pattern.compile("[\\s>]*+(`{3,}+|~{3,}+)([^`]*+)");
    /** It starts with a field name, whose unescaped quote cannot be inside a string of a record. */
    private static final Pattern JSON_CODE_SPAN = Pattern.compile("`[\\[{ ]*+\"\\w[^`]*+`");

    private static final Pattern JSON_LINES_NAME =
            Pattern.compile("\\.(jsonl|ndjson)\\.txt$", Pattern.CASE_INSENSITIVE);

    private RecordFiles() {}

    static boolean isBlankLine(String line) {
        return BLANK_LINE.matcher(line).matches();
    }

    /** Returns whether {@code path} names JSON Lines, or the first line that is not blank starts a JSON object. */
    static boolean isJsonLines(String path, Reader content) throws IOException {
        LineReader lines = new LineReader(content, MAX_INSPECTED_LINE_LENGTH);
        String line = lines.readLine();
        while (line != null && isBlankLine(line)) {
            line = lines.readLine();
        }
        return JSON_LINES_NAME.matcher(path).find()
                || (line != null && OBJECT_START.matcher(line).lookingAt());
    }

    /**
     * Throws {@link IllegalArgumentException} if {@code text} holds records, other than as an example in Markdown code. Their
     * field names identify them, whatever their layout and whatever surrounds them.
     */
    static void requireNoRecords(String path, String text) {
        if (!ID_FIELD.matcher(text).find()) {
            return;
        }
        if (JSON_START.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(
                    "the file holds JSON records, which as one page would lose their readers; import it alone, with one record on each line");
        }
        String prose = path.toLowerCase(Locale.ROOT).endsWith(".txt") ? text : removeCode(text);
        Matcher readers = READERS_FIELD.matcher(prose);
        if (readers.find() && ID_FIELD.matcher(prose).find()) {
            throw new IllegalArgumentException(
                    "line " + prose.substring(0, readers.start() + 1).lines().count()
                            + " is a JSON record, which as part of a page would lose its readers;"
                            + " import the records from a file of their own, or put an example in a code block of a .md file");
        }
    }

    /** Matches {@code name} as a key. Its closing quote may be escaped, as in CSV, a JSON string or HTML. */
    private static Pattern compileFieldPattern(String name) {
        return Pattern.compile(
                name.replace("_", "\\\\?_") + "(?:[\\\\\"'\\p{Pf}]++|&quot;|&#34;)" + SPACE + ":",
                Pattern.CASE_INSENSITIVE);
    }

    /** Keeps the line numbers. A fence that is never closed, such as the underline of a heading, starts no code block. */
    private static String removeCode(String markdown) {
        String[] lines = markdown.lines().toArray(String[]::new);
        String openingFence = null;
        int openingIndex = 0;
        for (int index = 0; index < lines.length; index++) {
            Matcher fence = CODE_FENCE.matcher(lines[index]);
            if (!fence.matches()) {
                lines[index] = JSON_CODE_SPAN.matcher(lines[index]).replaceAll("");
            } else if (openingFence == null) {
                openingFence = fence.group(1);
                openingIndex = index;
            } else if (fence.group(1).startsWith(openingFence) && fence.group(2).isBlank()) {
                Arrays.fill(lines, openingIndex, index, "");
                openingFence = null;
            }
        }
        return String.join("\n", lines);
    }
}
