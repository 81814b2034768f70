package com.worthwise.benchmarks;

import com.worthwise.benchmarks.PeerHost.Server;
import com.worthwise.launcher.NodeResources;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/** The processes of a PostgreSQL primary and its two standbys. */
final class PostgresqlCluster {
    private static final String USER = "benchmark";
    private static final int STANDBY_COUNT = 2;
    private static final int MAX_EF_SEARCH = 1000;
    private static final long BUFFER_BYTES_PER_CHUNK = 5000;

    private final PeerHost host;
    private final Path programs;
    private final int basePort;
    private final String password = UUID.randomUUID().toString();
    private final List<Server> servers = new CopyOnWriteArrayList<>();

    /** Installs PostgreSQL and starts the primary. */
    PostgresqlCluster(PeerHost host, PeerSetup setup, int basePort) throws IOException {
        this.host = host;
        this.basePort = basePort;
        this.programs = host.installPackages("postgresql=18", "pgvector=0.8").resolve("bin");
        Path passwordFile = host.createPrivateDirectory("secrets").resolve("password");
        host.transferOwnership(Files.writeString(passwordFile, password));
        Path data = host.createPrivateDirectory("primary");
        host.runUnprivileged(
                List.of(
                        programs.resolve("initdb").toString(),
                        "--pgdata=" + data,
                        "--username=" + USER,
                        "--pwfile=" + passwordFile,
                        "--auth=scram-sha-256",
                        "--encoding=UTF8",
                        "--locale=C"),
                Map.of());
        Files.writeString(data.resolve("postgresql.conf"), createConfiguration(setup), StandardOpenOption.APPEND);
        startServer("primary", data);
        PeerHost.waitUntilReady(servers, () -> isTrue("SELECT true"));
    }

    /** Copies the primary twice. On return, a commit waits until one of the standbys has flushed it too. */
    void startStandbys() throws IOException, SQLException {
        for (int i = 1; i <= STANDBY_COUNT; i++) {
            Path data = host.createPrivateDirectory("standby" + i);
            host.runUnprivileged(
                    List.of(
                            programs.resolve("pg_basebackup").toString(),
                            "--pgdata=" + data,
                            "--dbname=host=127.0.0.1 port=" + basePort + " user=" + USER,
                            "--checkpoint=fast",
                            "--no-manifest",
                            "--create-slot",
                            "--slot=standby" + i,
                            "--write-recovery-conf"),
                    Map.of("PGPASSWORD", password));
            startServer("standby", data);
        }
        executeSql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'");
        executeSql("SELECT pg_reload_conf()");
        PeerHost.waitUntilReady(
                servers,
                () -> isTrue("SELECT count(*) = " + STANDBY_COUNT
                        + " FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'"));
    }

    List<Server> listServers() {
        return servers;
    }

    /** Connects to the primary. {@code binaryOids} lists further types to send in binary, separated by commas. */
    Connection openConnection(String binaryOids) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(Map.of(
                "user", USER, "password", password, "prepareThreshold", "1", "binaryTransferEnable", binaryOids));
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + basePort + "/postgres", properties);
    }

    /** Returns the first value of the result, or an empty string if there is none. */
    String executeSql(String sql) throws SQLException {
        try (Connection connection = openConnection("");
                Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return "";
            }
            ResultSet rows = statement.getResultSet();
            return rows.next() ? Objects.requireNonNullElse(rows.getString(1), "") : "";
        }
    }

    private boolean isTrue(String sql) {
        try {
            return executeSql(sql).equals("t");
        } catch (SQLException _) {
            return false;
        }
    }

    private void startServer(String role, Path data) throws IOException {
        String port = Integer.toString(basePort + servers.size());
        servers.add(host.startServer(
                role,
                data,
                List.of(programs.resolve("postgres").toString(), "-D", data.toString(), "-p", port),
                Map.of()));
    }

    /** Without a memory limit, the buffers of each server hold the whole database, if that needs at most a sixth of the memory. */
    private static String createConfiguration(PeerSetup setup) throws IOException {
        StringBuilder configuration = new StringBuilder();
        try (InputStream input =
                Objects.requireNonNull(PostgresqlCluster.class.getResourceAsStream("postgresql.conf"))) {
            configuration.append(new String(input.readAllBytes(), StandardCharsets.UTF_8));
        }
        long bufferBytes = Math.min(
                NodeResources.measureMachine(1).machineMemoryBytes() / 6,
                (512 << 20) + setup.chunkCount() * BUFFER_BYTES_PER_CHUNK);
        if (setup.memoryLimitMib() != null) {
            // PostgreSQL's manual recommends a quarter.
            bufferBytes = (setup.memoryLimitMib() << 20) / 4;
            configuration.append("autovacuum_work_mem = 32MB\nwal_buffers = 16MB\n");
        }
        configuration.append("shared_buffers = %dMB\nhnsw.ef_search = %d\n"
                .formatted(bufferBytes >> 20, Math.min(MAX_EF_SEARCH, setup.index().efSearch)));
        configuration.append("ivfflat.probes = %d\n".formatted(setup.index().ivfProbeCount));
        setup.settings().forEach((name, value) -> configuration.append("%s = '%s'\n".formatted(name, value)));
        return configuration.toString();
    }
}
