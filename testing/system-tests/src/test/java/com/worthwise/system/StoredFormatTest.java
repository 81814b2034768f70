package com.worthwise.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.format.StoredFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Compares the stored formats with those of the last release. A line is a format's name, its version and one fact. */
class StoredFormatTest {
    private static final Path RELEASED_FILE = Path.of("src/test/resources/upgrade/released-formats.txt");

    /** A release replaces {@link #RELEASED_FILE} with this file. */
    private static final Path CURRENT_FILE = Path.of("target/current-formats.txt");

    @Test
    void changedFormatHasANewVersionAndStillReadsTheReleasedOne() throws Exception {
        List<String> releasedLines = Files.readAllLines(RELEASED_FILE);
        assertThat(StoredFormat.values())
                .extracting(StoredFormat::getName)
                .containsAll(releasedLines.stream()
                        .map(line -> line.split(" ", -1)[0])
                        .toList());
        List<String> currentLines = new ArrayList<>();
        SoftAssertions assertions = new SoftAssertions();
        for (StoredFormat format : StoredFormat.values()) {
            String prefix = format.getName() + " " + format.getNewestVersion();
            List<String> current = new ArrayList<>(List.of(prefix));
            FormatDescriptions.describeFormat(format.getName())
                    .forEach(line -> current.add(prefix + " " + line.strip()));
            currentLines.addAll(current);
            List<String> released = releasedLines.stream()
                    .filter(line -> line.startsWith(format.getName() + " "))
                    .toList();
            if (released.isEmpty()) {
                continue;
            }
            int releasedVersion = Integer.parseInt(released.getFirst().split(" ", -1)[1]);
            format.checkReadable(releasedVersion, "the last release");
            if (releasedVersion == format.getNewestVersion()) {
                assertions
                        .assertThat(current)
                        .as("%s changed: raise its version in StoredFormat, and give rows a RowMigration", format)
                        .containsExactlyInAnyOrderElementsOf(released);
            }
        }
        Files.write(CURRENT_FILE, currentLines);
        assertions.assertAll();
    }
}
