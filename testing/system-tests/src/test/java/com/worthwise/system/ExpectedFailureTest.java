package com.worthwise.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    private static final Pattern ANNOTATED_METHOD = Pattern.compile("(?ms)^ +@ExpectedToFail\\b.*?void \\w+");

    @Test
    void testOfAKnownIssueAcceptsOnlyItsKnownFailure() throws IOException {
        List<String> declarations = new ArrayList<>();
        try (Stream<Path> directories = Files.find(Path.of("../.."), 4, (path, _) -> path.endsWith("src/test"))) {
            for (Path directory : directories.toList()) {
                try (Stream<Path> files = Files.walk(directory)) {
                    for (Path file : files.filter(path -> path.toString().endsWith(".java"))
                            .toList()) {
                        ANNOTATED_METHOD
                                .matcher(Files.readString(file))
                                .results()
                                .map(MatchResult::group)
                                .forEach(declarations::add);
                    }
                }
            }
        }

        assertThat(declarations)
                .isNotEmpty()
                .allSatisfy(declaration -> assertThat(declaration).contains("withExceptions = KnownFailure.class"));
    }
}
