package com.worthwise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the links of the manual, and the names of the tests that it cites. */
final class DocumentationTest {
    private static final Path ROOT_DIRECTORY = Path.of("../..");
    private static final List<String> PAGES_OUTSIDE_DOCS =
            List.of("README.md", "CHANGELOG.md", "journal/README.md", "journal/rules-and-their-tests.md");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
    /** Group 1 is the relative path, which is empty for the same page, and group 2 is the optional anchor. */
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]+))?\\)");

    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
    /** Group 1 is the class, group 2 the optional method, and group 3 an asterisk if group 2 is only a prefix. */
    private static final Pattern TEST_NAME = Pattern.compile("`([A-Z]\\w+Test)(?:\\.(\\w+)(\\*)?)?`");

    @Test
    void everyRelativeLinkResolves() throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : listPages()) {
            for (MatchResult link : findMatches(RELATIVE_LINK, page)) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target)
                        || (anchor != null && !listAnchors(target).contains(anchor))) {
                    brokenLinks.add(page + ": " + link.group());
                }
                linkCount++;
            }
        }
        assertThat(linkCount).isPositive();
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void everyCitedTestExists() throws IOException {
        List<Path> testFiles = new ArrayList<>();
        for (Path testDirectory : listModuleTestDirectories()) {
            testFiles.addAll(listFiles(testDirectory, "Test.java"));
        }
        List<String> unknownNames = new ArrayList<>();
        int nameCount = 0;
        for (Path page : listPages()) {
            for (MatchResult name : findMatches(TEST_NAME, page)) {
                if (!isDeclared(name, testFiles)) {
                    unknownNames.add(page + ": " + name.group());
                }
                nameCount++;
            }
        }
        assertThat(nameCount).isPositive();
        assertThat(unknownNames).isEmpty();
    }

    private static boolean isDeclared(MatchResult name, List<Path> testFiles) throws IOException {
        String declaration = name.group(2) == null
                ? "class " + name.group(1)
                : "void " + name.group(2) + (name.group(3) == null ? "(" : "");
        for (Path file : testFiles) {
            if (file.endsWith(name.group(1) + ".java") && Files.readString(file).contains(declaration)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the anchors that GitHub derives from the headings of {@code page}. */
    private static List<String> listAnchors(Path page) throws IOException {
        return findMatches(HEADING, page).stream()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\p{L}\\p{N}_ -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    /** Returns the matches outside the code blocks of {@code page}. */
    private static List<MatchResult> findMatches(Pattern pattern, Path page) throws IOException {
        return pattern.matcher(CODE_BLOCK.matcher(Files.readString(page)).replaceAll(""))
                .results()
                .toList();
    }

    private static List<Path> listPages() throws IOException {
        return Stream.concat(
                        PAGES_OUTSIDE_DOCS.stream().map(ROOT_DIRECTORY::resolve),
                        listFiles(ROOT_DIRECTORY.resolve("docs"), ".md").stream())
                .toList();
    }

    /** Visits no build directory, whose files other modules of a parallel build create and delete. */
    private static List<Path> listModuleTestDirectories() throws IOException {
        List<Path> directories = new ArrayList<>();
        for (String group : List.of("server", "clients", "tools", "testing")) {
            try (Stream<Path> modules = Files.list(ROOT_DIRECTORY.resolve(group))) {
                modules.map(module -> module.resolve("src/test"))
                        .filter(Files::isDirectory)
                        .forEach(directories::add);
            }
        }
        return directories;
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
