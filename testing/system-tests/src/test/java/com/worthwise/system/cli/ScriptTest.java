package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/worthwise} in the layout of the package, through a link, in the C locale. */
@Timeout(600)
final class ScriptTest {
    private static final String ARENA_LIMIT = "glibc.malloc.arena_max=2";

    /** It must follow the script's entries, so that it could override them. */
    private static final String OPERATOR_TUNABLE = "glibc.malloc.perturb=0";

    @TempDir
    Path directory;

    /** The library is one jar that refers to this test's class path, so no build runs during the test. */
    @BeforeEach
    void createPackage() throws IOException {
        Path binDirectory = Files.createDirectories(directory.resolve("unpacked package/bin"));
        for (String name : List.of("worthwise", "environment.sh", "node-jvm.options")) {
            Files.copy(Path.of("../../bin", name), binDirectory.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(
                        Files.newOutputStream(Files.createDirectory(binDirectory.resolveSibling("lib"))
                                .resolve("worthwise.jar")),
                        manifest)
                .close();
        Files.createSymbolicLink(directory.resolve("link"), binDirectory.resolve("worthwise"));
    }

    @Test
    void demoShowsTheMainJob() throws IOException, InterruptedException {
        assertThat(runScript("demo").requireOutput())
                .contains(
                        "The old text is gone at once",
                        "The edit embedded 1 of",
                        "0 missing, 0 orphaned, 0 mismatched");
    }

    @Test
    void operatesDetachedCluster() throws IOException, InterruptedException {
        try (PortRange ports = PortRange.reserveFreeRange()) {
            try {
                Files.writeString(
                        directory.resolve("settings.properties"),
                        "embedder.dimensions = 32\nembedder.model = from-file\n");
                JsonNode file = runScript(
                                "cluster",
                                "start",
                                "--data-dir",
                                "data",
                                "--base-port",
                                Integer.toString(ports.getBasePort()),
                                "--nodes",
                                "all=3",
                                "--config",
                                "settings.properties",
                                "--set",
                                "embedder.model=from-flag",
                                "--json")
                        .requireJson();
                assertThat(file.fieldNames())
                        .toIterable()
                        .containsExactly("gateways", "embedder", "embedder_pid", "api_key_file", "nodes");
                assertThat(file.at("/nodes/0").fieldNames())
                        .toIterable()
                        .containsExactly("name", "roles", "pid", "data_dir", "url", "failure_domain");
                assertThat(Files.getPosixFilePermissions(
                                Path.of(file.get("api_key_file").asText())))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
                LocalCluster cluster = LocalCluster.openCluster(directory.resolve("data"));
                assertThat(cluster.getSettings())
                        .isEqualTo(Map.of("embedder.dimensions", "32", "embedder.model", "from-flag"));
                assertThat(readTunables(file.at("/nodes/0/pid").asLong())).endsWith(ARENA_LIMIT, OPERATOR_TUNABLE);

                // The shell expands the escapes, so the test does not depend on this JVM's locale.
                CommandResult.runProcess(
                                directory,
                                createEnvironment(),
                                "bash",
                                "-c",
                                "./link put --data-dir data -w w d --text $'caf\\xc3\\xa9'")
                        .requireOutput();

                cluster.killNode("node-2");
                cluster.deleteNodeData("node-2");
                assertThat(runScript("cluster", "start-node", "node-2", "--data-dir", "data", "--json")
                                .requireJson()
                                .at("/nodes/1/pid"))
                        .isNotEqualTo(file.at("/nodes/1/pid"));
                assertThat(runScript("cluster", "add-node", "--roles", "vector", "--data-dir", "data")
                                .requireOutput())
                        .startsWith("vector-1 ");
                assertThat(cluster.waitUntilHealthy(Duration.ofMinutes(2))).isTrue();
                runScript("drain", "vector-1", "--data-dir", "data").requireOutput();
                runScript("cluster", "remove-node", "vector-1", "--data-dir", "data")
                        .requireOutput();

                runScript("cluster", "stop", "--data-dir", "data").requireOutput();
                assertThat(List.of("node-1", "node-2", "node-3", LocalCluster.EMBEDDER_NAME))
                        .noneMatch(cluster::isRunning);
                runScript("cluster", "start", "--data-dir", "data").requireOutput();
                assertThat(runScript("get", "--data-dir", "data", "-w", "w", "d", "--raw")
                                .requireOutput())
                        .isEqualTo("café");
            } finally {
                if (LocalCluster.containsCluster(directory.resolve("data"))) {
                    LocalCluster.openCluster(directory.resolve("data")).killCluster();
                }
            }
        }
    }

    @Test
    void serviceUnitStartsANodeWithTheArenaLimitDespiteAnEarlyReload() throws IOException, InterruptedException {
        Files.writeString(directory.resolve("worthwise.properties"), "security.secret_file = cluster.secret\n");
        String command = Files.readString(Path.of("../../deploy/worthwise.service"))
                .replace("\\\n", " ")
                .lines()
                .filter(line -> line.startsWith("ExecStart="))
                .findFirst()
                .orElseThrow()
                .replace("ExecStart=/opt/worthwise", "exec './unpacked package'")
                .replace("/var/lib/worthwise", "data")
                .replace("/etc/worthwise", ".");
        Path logFile = directory.resolve("node.log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        try (PortRange ports = PortRange.reserveFreeRange()) {
            String address = "127.0.0.1:" + ports.getBasePort();
            builder.environment().putAll(createEnvironment());
            builder.environment()
                    .putAll(Map.of("ROLES", "log", "LISTEN", address, "ADVERTISE", address, "SEEDS", address));
            Process node = builder.start();
            try {
                // Once the launcher has a child process, it has executed its first lines.
                Polling.waitUntil(
                        Duration.ofMinutes(2),
                        () -> !node.isAlive()
                                || node.children().findAny().isPresent()
                                || logFile.toFile().length() > 0);
                new ProcessBuilder("bash", "-c", "kill -HUP " + node.pid())
                        .start()
                        .waitFor();
                Polling.waitUntil(
                        Duration.ofMinutes(2),
                        () -> !node.isAlive() || contentOf(logFile.toFile()).contains("node started"));
                assertThat(logFile).content().contains("node started");
                assertThat(readTunables(node.pid())).endsWith(ARENA_LIMIT, OPERATOR_TUNABLE);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void nodeRefusesTheCertificateOfAnotherHost() throws IOException, InterruptedException {
        runScript("certificates", "--output-dir", "tls", "other.example.com").requireOutput();
        Files.writeString(directory.resolve("worthwise.properties"), """
                security.secret_file = cluster.secret
                tls.ca_file = tls/ca.pem
                tls.certificate_file = tls/node-other.example.com.pem
                tls.key_file = tls/node-other.example.com.key
                """);

        try (PortRange ports = PortRange.reserveFreeRange()) {
            CommandResult result =
                    runScript(("node --roles gateway --data-dir data --config worthwise.properties --listen 127.0.0.1:"
                                    + ports.getBasePort() + " --seeds 127.0.0.1:" + (ports.getBasePort() + 1))
                            .split(" "));

            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.errors()).contains("peers would reject the certificate or key for host=127.0.0.1");
        }
    }

    @Test
    void onlyTheAdministratorKeyCreatesAMissingSecretAndSaysSo() throws IOException, InterruptedException {
        String[] keyCommand = "key administrator --set security.secret_file=cluster.secret".split(" ");
        String[] recoverCommand =
                "recover --node 127.0.0.1:1 --trust-disks --set security.secret_file=cluster.secret".split(" ");

        assertThat(runScript(recoverCommand).errors()).contains("cluster.secret does not exist");
        assertThat(runScript(keyCommand).errors()).contains("Created the new cluster secret");
        assertThat(runScript(keyCommand).errors()).doesNotContain("secret");
    }

    private static List<String> readTunables(long pid) throws IOException {
        String environment = Files.readString(Path.of("/proc/" + pid + "/environ"), StandardCharsets.ISO_8859_1);
        // Some versions of glibc replace the colons with zero bytes when they parse the variable.
        return Pattern.compile("glibc\\.[\\w.]+=\\w+")
                .matcher(environment)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private CommandResult runScript(String... arguments) throws IOException, InterruptedException {
        return CommandResult.runProcess(
                directory,
                createEnvironment(),
                Stream.concat(Stream.of(directory.resolve("link").toString()), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private static Map<String, String> createEnvironment() {
        return Map.of("LC_ALL", "C", "GLIBC_TUNABLES", OPERATOR_TUNABLE, "JAVA_HOME", System.getProperty("java.home"));
    }
}
