package com.worthwise.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.format.StoredFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Ties every message and stored format to a cluster version. A line of a version's file is a subject, a colon and its facts. */
class ClusterVersionTest {
    static final Path DIRECTORY = Path.of("src/test/resources/upgrade");
    private static final String FORMAT_PREFIX = "format ";

    @Test
    void buildEqualsItsNewestClusterVersionAndStillSupportsTheOlderOnes() throws Exception {
        List<String> current = describeBuild();
        int newest = ClusterVersion.SUPPORTED.newest();
        Path currentFile = Files.write(Path.of("target", formatFileName(newest)), current);

        assertThat(current)
                .as(
                        "a message or stored format changed. If cluster version %d is released, raise ClusterVersion.SUPPORTED"
                                + " and use the change only at the new version. Then copy %s to %s",
                        newest, currentFile, DIRECTORY)
                .containsExactlyInAnyOrderElementsOf(Files.readAllLines(DIRECTORY.resolve(formatFileName(newest))));
        for (int version = ClusterVersion.SUPPORTED.oldest(); version < newest; version++) {
            assertThat(findIncompatibleSubjects(
                            Files.readAllLines(DIRECTORY.resolve(formatFileName(version))), current))
                    .as("what cluster version %d needs, and this build has changed", version)
                    .isEmpty();
        }
    }

    @Test
    void acceptsOnlyAddedFieldsAndFormatsWithANewVersion() {
        List<String> older = List.of("message A: 1=BYTES", "rpc 7: A B", "format rows: v1 1=BYTES");

        assertThat(findIncompatibleSubjects(
                        older, List.of("message A: 1=BYTES 2=BOOL", "rpc 7: A B", "format rows: v2 1=BOOL")))
                .isEmpty();
        assertThat(findIncompatibleSubjects(older, List.of("message A: 1=BOOL", "format rows: v1 1=BYTES 2=BOOL")))
                .containsExactlyInAnyOrder("message A", "rpc 7", "format rows");
    }

    private static List<String> describeBuild() throws ReflectiveOperationException {
        List<String> lines = new ArrayList<>(FormatDescriptions.describeProtocol());
        lines.add("rocksdb: " + StoredFormat.ROCKSDB_TABLE_VERSION);
        for (StoredFormat format : StoredFormat.values()) {
            lines.add(FORMAT_PREFIX + format.getName() + ": v" + format.getNewestVersion() + " "
                    + FormatDescriptions.describeFormat(format.getName()).hashCode());
        }
        return lines;
    }

    private static List<String> findIncompatibleSubjects(List<String> olderLines, List<String> currentLines) {
        Map<String, Set<String>> current = parseLines(currentLines);
        List<String> subjects = new ArrayList<>();
        parseLines(olderLines).forEach((subject, olderFacts) -> {
            Set<String> facts = Objects.requireNonNullElse(current.get(subject), Set.of());
            boolean compatible = subject.startsWith(FORMAT_PREFIX)
                    ? facts.equals(olderFacts)
                            || facts.stream().anyMatch(fact -> fact.startsWith("v") && !olderFacts.contains(fact))
                    : facts.containsAll(olderFacts);
            if (!compatible) {
                subjects.add(subject);
            }
        });
        return subjects;
    }

    static Map<String, Set<String>> parseLines(List<String> lines) {
        Map<String, Set<String>> factsBySubject = new TreeMap<>();
        for (String line : lines) {
            String[] parts = line.split(":", 2);
            Set<String> facts = new TreeSet<>(List.of(parts[1].split(" ", -1)));
            facts.remove("");
            factsBySubject.put(parts[0], facts);
        }
        return factsBySubject;
    }

    static String formatFileName(int clusterVersion) {
        return "cluster-version-" + clusterVersion + ".txt";
    }
}
