package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.JsonObjects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the fields that decide a document's readers in a line that cannot be decoded as a whole. */
final class UndecodableLines {
    static final String JSON_STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";

    private static final Pattern FIELD =
            Pattern.compile("\"(document_id|workspace_id|readers|source_version)\"\\s*+:\\s*+(" + JSON_STRING
                    + "|-?\\d++|\\[(?:" + JSON_STRING + "|[\\s,])*+])");

    private UndecodableLines() {}

    /** Returns the values of each such field, at any depth. */
    static Map<String, List<Object>> findFields(String line) {
        Map<String, List<Object>> valuesByName = new HashMap<>();
        // Python prints a dictionary with single quotes.
        Matcher field = FIELD.matcher(line.stripLeading().startsWith("{'") ? line.replace('\'', '"') : line);
        while (field.find()) {
            try {
                JsonObjects.parseObject("the field", "{" + field.group() + "}")
                        .forEach((name, value) -> valuesByName
                                .computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(value));
            } catch (IllegalArgumentException _) {
                // No valid line has this value.
            }
        }
        return valuesByName;
    }
}
