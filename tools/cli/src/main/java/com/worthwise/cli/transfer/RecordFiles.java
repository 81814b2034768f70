package com.worthwise.cli.transfer;

import java.io.IOException;
import java.io.Reader;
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
    private static final Pattern ID_FIELD = Pattern.compile("\"document_id\"\\s*:", Pattern.CASE_INSENSITIVE);
    private static final Pattern READERS_FIELD = Pattern.compile("\"readers\"\\s*:", Pattern.CASE_INSENSITIVE);
    private static final Pattern CODE_FENCE = Pattern.compile("\\s*(```|~~~)");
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

    /** Throws {@link IllegalArgumentException} if {@code text} holds records, other than as an example in a code block. */
    static void requireNoRecords(String text) {
        if (!ID_FIELD.matcher(text).find()) {
            return;
        }
        if (JSON_START.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(
                    "the file holds JSON records, which as one page would lose their readers; import it alone, with one record on each line");
        }
        boolean inCodeBlock = false;
        int lineNumber = 0;
        for (String line : text.lines().toList()) {
            lineNumber++;
            inCodeBlock ^= CODE_FENCE.matcher(line).lookingAt();
            if (!inCodeBlock
                    && line.startsWith("{")
                    && ID_FIELD.matcher(line).find()
                    && READERS_FIELD.matcher(line).find()) {
                throw new IllegalArgumentException("line " + lineNumber
                        + " is a JSON record, which as part of a page would lose its readers;"
                        + " import the records from a file of their own, or put an example in a code block");
            }
        }
    }
}
