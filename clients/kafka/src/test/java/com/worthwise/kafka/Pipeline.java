package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.PortRange;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** PostgreSQL, a Kafka broker and a Connect worker as processes on loopback, configured by the example files. */
final class Pipeline implements AutoCloseable {
    private static final Path EXAMPLES = Path.of("examples");
    private static final Path POSTGRES_VERSIONS = Path.of("/usr/lib/postgresql");

    private final Path directory;
    private final ClusterFile cluster;
    private final PortRange ports = PortRange.reserveFreeRange();
    private final List<Process> processes = new ArrayList<>();
    private Process server;

    Pipeline(Path directory, ClusterFile cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    static boolean isPostgresInstalled() {
        return Files.isDirectory(POSTGRES_VERSIONS);
    }

    /** Returns a connection to a database with the example's table. */
    Connection startPostgres() throws IOException, InterruptedException, SQLException {
        // PostgreSQL refuses to run as root.
        Path home = Files.createDirectory(directory.resolve("postgres"));
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
        Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwxrwxrwx"));
        String data = home.resolve("data").toString();
        assertThat(startPostgresProgram(
                                "initdb",
                                "-D",
                                data,
                                "-U",
                                "postgres",
                                "-A",
                                "trust",
                                "-E",
                                "UTF8",
                                "--no-locale",
                                "--no-sync")
                        .waitFor())
                .as("the exit code of initdb")
                .isZero();
        Connection connection = startServer("data");
        connection.createStatement().execute(Files.readString(EXAMPLES.resolve("pages.sql")));
        return connection;
    }

    /** Stops the server as a crash would. */
    void stopServer(String directoryName) throws IOException, InterruptedException {
        assertThat(startPostgresProgram("pg_ctl", "stop", "-m", "immediate", "-D", getDataDirectory(directoryName))
                        .waitFor())
                .as("the exit code of pg_ctl")
                .isZero();
        server.waitFor();
    }

    void copyData(String sourceName, String targetName) throws IOException, InterruptedException {
        assertThat(startProcess("cp", List.of("cp", "-a"), getDataDirectory(sourceName), getDataDirectory(targetName))
                        .waitFor())
                .as("the exit code of cp")
                .isZero();
    }

    Connection openConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + getPort(0) + "/postgres?user=postgres");
    }

    Connection startServer(String directoryName) throws IOException, SQLException {
        server = startPostgresProgram(
                "postgres",
                "-D",
                getDataDirectory(directoryName),
                "-h",
                "127.0.0.1",
                "-p",
                getPort(0),
                "-k",
                "",
                "-c",
                "wal_level=logical",
                "-F");
        Polling.waitUntil(Duration.ofMinutes(1), () -> {
            try (Connection probe = openConnection()) {
                return probe.isValid(1);
            } catch (SQLException _) {
                return false;
            }
        });
        return openConnection();
    }

    void startBroker() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://127.0.0.1:%1$s,CONTROLLER://127.0.0.1:%2$s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$s
                log.dirs=%3$s
                num.partitions=3
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                group.initial.rebalance.delay.ms=0
                """.formatted(
                        getPort(1), getPort(2), directory.resolve("kafka")));
        assertThat(startJava(
                                "kafka.tools.StorageTool",
                                "format",
                                "-t",
                                Uuid.randomUuid().toString(),
                                "-c",
                                file.toString())
                        .waitFor())
                .as("the exit code of the storage tool")
                .isZero();
        startJava("kafka.Kafka", file.toString());
    }

    Process startWorker() throws IOException {
        return startJava(
                "org.apache.kafka.connect.cli.ConnectStandalone",
                copyExample(
                        "worker.properties",
                        Map.of(
                                "bootstrap.servers", "127.0.0.1:" + getPort(1),
                                "listeners", "http://127.0.0.1:" + getPort(3),
                                "plugin.discovery", "service_load",
                                "offset.flush.interval.ms", "2000",
                                "consumer.session.timeout.ms", "6000",
                                "consumer.heartbeat.interval.ms", "1000")),
                copyExample("source.properties", Map.of("database.port", getPort(0))),
                copyExample("sink.properties", Map.of("tasks.max", "2")));
    }

    /** Returns the body of the worker's response for {@code resource} of the source connector, or the error of its connection. */
    String callSourceApi(String method, String resource) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + getPort(3) + "/connectors/pages-source/" + resource))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        } catch (IOException e) {
            return e.toString();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    void resetSourceOffsets() {
        callSourceApi("PUT", "stop");
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> callSourceApi("DELETE", "offsets").contains("have been reset")))
                .as("the offsets are reset")
                .isTrue();
        callSourceApi("PUT", "resume");
    }

    @Override
    public void close() throws InterruptedException {
        for (Process process : processes.reversed()) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
        ports.close();
    }

    private String getDataDirectory(String name) {
        return directory.resolve("postgres").resolve(name).toString();
    }

    private String getPort(int index) {
        return String.valueOf(ports.getBasePort() + index);
    }

    private String copyExample(String name, Map<String, String> overrides) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(EXAMPLES.resolve(name));
                Writer writer = Files.newBufferedWriter(directory.resolve(name))) {
            properties.load(reader);
            properties.putAll(overrides);
            properties.store(writer, null);
        }
        return name;
    }

    private Process startPostgresProgram(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
        }
        try (Stream<Path> versions = Files.list(POSTGRES_VERSIONS)) {
            command.add(versions.max(Path::compareTo)
                    .orElseThrow()
                    .resolve("bin")
                    .resolve(name)
                    .toString());
        }
        return startProcess(name, command, arguments);
    }

    private Process startJava(String mainClass, String... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return startProcess(
                mainClass,
                List.of(java, "-Xmx768m", "-cp", System.getProperty("java.class.path"), mainClass),
                arguments);
    }

    private Process startProcess(String name, List<String> program, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(program.stream(), Stream.of(arguments)).toList())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(name + ".log").toFile()));
        builder.environment()
                .putAll(Map.of(
                        "PGPASSWORD", "unused",
                        "WORTHWISE_URL", String.join(",", cluster.gateways()),
                        "WORTHWISE_API_KEY", cluster.readApiKey()));
        processes.add(builder.start());
        return processes.getLast();
    }
}
