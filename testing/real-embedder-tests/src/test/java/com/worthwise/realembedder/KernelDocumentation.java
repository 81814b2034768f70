package com.worthwise.realembedder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.DocumentWrite;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the Linux kernel's documentation as pages. */
final class KernelDocumentation {
    static final List<String> TEST_SECTIONS =
            List.of("admin-guide", "core-api", "dev-tools", "filesystems", "networking", "process");
    static final List<String> TRAINING_SECTIONS = List.of("driver-api", "security", "sound", "trace", "virt", "x86");

    private static final Path DIRECTORY =
            Path.of(System.getProperty("corpusDirectory", "/usr/share/doc/linux-doc-6.1/html/_sources"));
    private static final String SUFFIX = ".rst.txt";
    private static final Pattern HEADING = Pattern.compile("(?m)^ *(\\w.*)\\n[=\\-~*#]{3,}$");

    record Question(String documentId, String text) {}

    private KernelDocumentation() {}

    /** Returns the pages by their ID. A page's title is its first heading. */
    static Map<String, DocumentWrite> readDocuments(List<String> sections) throws IOException {
        assertThat(DIRECTORY)
                .as("install the Debian package linux-doc-6.1, or set -DcorpusDirectory to its html/_sources")
                .isDirectory();
        Map<String, DocumentWrite> documents = new TreeMap<>();
        for (String section : sections) {
            try (Stream<Path> paths = Files.walk(DIRECTORY.resolve(section))) {
                for (Path file :
                        paths.filter(path -> path.toString().endsWith(SUFFIX)).toList()) {
                    String text = Files.readString(file);
                    Matcher heading = HEADING.matcher(text);
                    documents.put(
                            DIRECTORY.relativize(file).toString().replace(SUFFIX, ""),
                            DocumentWrite.ofText(text).withTitle(heading.find() ? heading.group(1) : ""));
                }
            }
        }
        return documents;
    }

    /** Returns paraphrased questions about {@link #TEST_SECTIONS}. */
    static List<Question> readQuestions() throws IOException {
        try (InputStream input = KernelDocumentation.class.getResourceAsStream("/questions.txt")) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" ", 2))
                    .map(fields -> new Question(fields[0], fields[1]))
                    .toList();
        }
    }
}
