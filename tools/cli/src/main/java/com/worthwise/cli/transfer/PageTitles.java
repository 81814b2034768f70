package com.worthwise.cli.transfer;

import java.io.StringReader;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Finds the title of a page: that of its front matter, or else its leading heading, or else its file's name. */
final class PageTitles {
    /** No more code points can exceed the API's 4 KiB. */
    private static final int MAX_CODE_POINT_COUNT = 1024;

    private static final Pattern FRONT_MATTER =
            Pattern.compile("\\s*+---[ \\t]*+(?=\\R)(.*?)\\R(?:---|\\.\\.\\.)[ \\t]*+(?=\\R|\\z)", Pattern.DOTALL);
    private static final Pattern TOML_FRONT_MATTER =
            Pattern.compile("\\s*+\\+{3}[ \\t]*+(?=\\R)(.*?)\\R\\+{3}[ \\t]*+(?=\\R|\\z)", Pattern.DOTALL);
    /** Matches the title, or the first table, after which a title is no longer the page's. */
    private static final Pattern TOML_TITLE_LINE =
            Pattern.compile("^[ \\t]*+(?:title[ \\t]*=(.*)|\\[)", Pattern.MULTILINE | Pattern.CASE_INSENSITIVE);

    private static final Pattern TITLE_LINE =
            Pattern.compile("^title[ \\t]*:(.*)", Pattern.MULTILINE | Pattern.CASE_INSENSITIVE);
    private static final Pattern HEADING = Pattern.compile("\\s*+#{1,6}+\\h++(.{1,500}?)(?:\\h+#+)?\\h*(?:\\R|\\z)");
    private static final Pattern UNDERLINED_HEADING = Pattern.compile("\\s*+(.{1,500}+)\\R={2,}+\\h*+(?:\\R|\\z)");
    /** The extension, and the ID that Notion appends to a name. */
    private static final Pattern NAME_SUFFIX = Pattern.compile("( [0-9a-f]{32})?\\.\\w+$");

    private PageTitles() {}

    static String findTitle(String text, String fileName) {
        Matcher frontMatter = FRONT_MATTER.matcher(text);
        boolean hasFrontMatter = frontMatter.lookingAt();
        String title = hasFrontMatter ? readTitleField(frontMatter.group(1)).strip() : "";
        if (!hasFrontMatter && frontMatter.usePattern(TOML_FRONT_MATTER).lookingAt()) {
            hasFrontMatter = true;
            // YAML reads the quoted strings of TOML.
            Matcher line = TOML_TITLE_LINE.matcher(frontMatter.group(1));
            title = line.find() && line.group(1) != null
                    ? readTitleField("title: " + line.group(1)).strip()
                    : "";
        }
        for (Pattern pattern : List.of(HEADING, UNDERLINED_HEADING)) {
            Matcher heading = pattern.matcher(text).region(hasFrontMatter ? frontMatter.end() : 0, text.length());
            if (title.isEmpty() && heading.lookingAt()) {
                title = heading.group(1).strip();
            }
        }
        if (title.isEmpty()) {
            // macOS stores the accents of a name as separate code points.
            title = Normalizer.normalize(NAME_SUFFIX.matcher(fileName).replaceFirst(""), Normalizer.Form.NFC);
        }
        return title.substring(
                0,
                title.offsetByCodePoints(0, Math.min(MAX_CODE_POINT_COUNT, title.codePointCount(0, title.length()))));
    }

    /** Reads the scalar as written, so that {@code title: 2027} and {@code title: No} stay text. */
    private static String readTitleField(String frontMatter) {
        try {
            if (new Yaml().compose(new StringReader(frontMatter)) instanceof MappingNode fields) {
                for (NodeTuple field : fields.getValue()) {
                    if (field.getKeyNode() instanceof ScalarNode key
                            && key.getValue().equalsIgnoreCase("title")
                            && field.getValueNode() instanceof ScalarNode value
                            && !value.getTag().equals(Tag.NULL)) {
                        return value.getValue();
                    }
                }
            }
            return "";
        } catch (YAMLException _) {
            // Typed front matter is often invalid, in another field or as in "title: Plan: 2027".
            Matcher line = TITLE_LINE.matcher(frontMatter);
            if (!line.find()) {
                return "";
            }
            return line.group().equals(frontMatter) ? line.group(1) : readTitleField(line.group());
        }
    }
}
