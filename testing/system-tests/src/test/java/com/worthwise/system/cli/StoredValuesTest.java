package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.cli.WorthwiseMain;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Commands and the Java client store what they were given, and report what is stored. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class StoredValuesTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;

    StoredValuesTest(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @Test
    void numbersStayAsWritten(WorthwiseClient client, @TempDir Path directory) throws IOException {
        String numbers =
                "{\"a\":1e5,\"b\":-0.0,\"c\":-0,\"d\":0.0000001,\"e\":1.000000000000000001,\"f\":12345678901234567890,\"g\":\"";
        String attributes = numbers + "x".repeat((16 << 10) - numbers.length() - 2) + "\"}";
        String version = runIn(workspaceId, "put", "d", "--text", "page", "--attributes", attributes, "--json")
                .requireJson()
                .required("version")
                .asText();
        Path file = Files.writeString(
                directory.resolve("export.jsonl"), runIn(workspaceId, "export").requireOutput());
        String copyId = ClusterExtension.createWorkspaceId();
        runIn(copyId, "import", file.toString()).requireOutput();

        assertThat(runIn(copyId, "get", "d", "--json").requireOutput()).contains(attributes);
        assertThat(runIn(workspaceId, "search", "page", "--json", "--min-version", version, "--timeout", "60s")
                        .requireOutput())
                .contains(attributes);
        Map<String, Object> values =
                client.getDocument(copyId, "d").orElseThrow().attributes();
        assertThat(values.get("a")).isEqualTo(1e5);
        assertThat(values.get("e")).hasToString("1.000000000000000001");
    }

    @Test
    void overwriteReplacesTheNotationOfANumber(@TempDir Path directory) throws IOException {
        runIn(workspaceId, "put", "d", "--text", "page", "--attributes", "{\"n\":1.0}", "--source-version", "1")
                .requireOutput();
        String line = """
                {"document_id": "d", "text": "page", "attributes": {"n": 1}, "source_version": 1}
                """;
        String file = Files.writeString(directory.resolve("in.jsonl"), line).toString();

        assertThat(runIn(workspaceId, "import", file).requireOutput()).contains("1 unchanged");
        runIn(workspaceId, "import", "--overwrite", file).requireOutput();

        assertThat(runIn(workspaceId, "get", "d", "--json").requireOutput()).contains("{\"n\":1}");
        assertThat(runIn(workspaceId, "import", "--overwrite", file).requireOutput())
                .contains("1 unchanged");
    }

    @Test
    void attributeNamesWithEqualHashesAreExportedAndImported(WorthwiseClient client, @TempDir Path directory)
            throws IOException {
        // Jackson's byte parser adds up the groups of 4 bytes after the twelfth, and its character parser multiplies by
        // 33.
        List<String> names = Stream.concat(
                        IntStream.range(0, 512).mapToObj(bits -> encodeBits(bits, 9, "Aa", "B@")),
                        IntStream.range(0, 1 << 16)
                                .filter(bits -> Integer.bitCount(bits) == 8)
                                .mapToObj(bits -> "custom_field" + encodeBits(bits, 16, "_mon", "_tue")))
                .toList();
        for (int start = 0, end = 512; start < names.size(); start = end, end = Math.min(end + 190, names.size())) {
            Map<String, Object> attributes =
                    names.subList(start, end).stream().collect(Collectors.toMap(name -> name, _ -> 1));
            client.putDocument(
                    workspaceId, "d" + start, DocumentWrite.ofText("").withAttributes(attributes));
        }
        String lines = runIn(workspaceId, "export").requireOutput();
        String copyId = ClusterExtension.createWorkspaceId();

        runIn(
                        copyId,
                        "import",
                        Files.writeString(directory.resolve("export.jsonl"), lines)
                                .toString())
                .requireOutput();

        assertThat(runIn(copyId, "export").requireOutput()).isEqualTo(lines);
    }

    @Test
    void supersededPutIsNotReportedAsSaved() {
        runIn(workspaceId, "put", "d", "--text", "new", "--source-version", "2").requireOutput();

        assertThat(runIn(workspaceId, "put", "d", "--text", "old", "--source-version", "1", "--reader", "hr")
                        .requireOutput())
                .contains("its text is not stored");
        assertThat(runIn(workspaceId, "put", "d", "--text", "last", "--source-version", "3", "--reader", "hr")
                        .requireOutput())
                .startsWith("Saved d");
    }

    @Test
    void unknownEndpointIsNotAnAbsentDocument() {
        ClusterFile file = cluster.readClusterFile();
        try (WorthwiseClient misdirected = file.createClientBuilder()
                .setGateways(List.of(file.gateways().getFirst() + "/v1"))
                .build()) {
            assertThatThrownBy(() -> misdirected.getDocument(workspaceId, "d"))
                    .hasMessageContaining("no endpoint has the path");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void argumentThatIsNotUtf8IsRefused() throws IOException, InterruptedException {
        CommandResult result = putWithRawId("M\\374ller");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains("argument 8 is not valid UTF-8");
        assertThat(putWithRawId("M\\357\\277\\275ller").requireOutput()).contains("Saved M\uFFFDller");
    }

    private static String encodeBits(int bits, int bitCount, String zeroText, String oneText) {
        return IntStream.range(0, bitCount)
                .mapToObj(index -> ((bits >> index) & 1) == 0 ? zeroText : oneText)
                .collect(Collectors.joining());
    }

    /** A shell turns the octal escapes into bytes, which the JVM cannot pass to a process. */
    private CommandResult putWithRawId(String escapedId) throws IOException, InterruptedException {
        return CommandResult.runProcess(
                Path.of("."),
                Map.of("LC_ALL", "C.UTF-8"),
                "sh",
                "-c",
                "exec \"$@\" \"$(printf \"$0\")\"",
                escapedId,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                WorthwiseMain.class.getName(),
                "put",
                "--text",
                "page",
                "--workspace",
                workspaceId,
                "--data-dir",
                cluster.getDirectory().toString());
    }

    private CommandResult runIn(String id, String... arguments) {
        return CommandResult.runOnCluster(
                cluster,
                Stream.concat(Stream.of(arguments), Stream.of("--workspace", id))
                        .toArray(String[]::new));
    }
}
