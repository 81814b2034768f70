package com.worthwise.benchmarks;

import com.sun.security.auth.module.UnixSystem;
import com.worthwise.launcher.Polling;
import com.worthwise.testkit.bench.BenchmarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A temporary directory with a peer's programs and data, and the processes that run in it. Both are removed on {@link
 * #close} or when this JVM exits. Neither peer runs as root, so root runs them as the user {@code nobody}.
 */
final class PeerHost implements AutoCloseable {
    private static final String NOBODY_ID = "65534";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final int MAX_QUOTED_LOG_CHARS = 3000;

    private final boolean isRoot = new UnixSystem().getUid() == 0;
    private final Path directory;
    private final @Nullable PeerCgroups cgroups;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    /** A running server process, with the directory that holds its copy of the data. */
    record Server(String role, Process process, Path dataDirectory, Path logFile) {}

    /** {@code cgroups} is null without a memory limit. */
    PeerHost(@Nullable PeerCgroups cgroups) throws IOException {
        this.cgroups = cgroups;
        directory = Files.createTempDirectory("worthwise-peer-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "peer-cleanup"));
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    static void requireMicromamba() {
        try {
            new ProcessBuilder("micromamba", "--version").start().onExit().join();
        } catch (IOException e) {
            throw new BenchmarkException(
                    "micromamba is not on the PATH. It installs the peer from conda-forge; install micromamba first.",
                    e);
        }
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the prefix into which the conda-forge {@code packages} were installed. */
    Path installPackages(String... packages) throws IOException {
        Path prefix = directory.resolve("programs");
        List<String> command = new ArrayList<>(List.of(
                "micromamba",
                "create",
                "-q",
                "-y",
                "-p",
                prefix.toString(),
                "--override-channels",
                "-c",
                "conda-forge"));
        command.addAll(List.of(packages));
        runCommand(command, Map.of());
        return prefix;
    }

    /** Creates a directory that only the peer's user can access. */
    Path createPrivateDirectory(String name) throws IOException {
        Path created = Files.createDirectory(
                directory.resolve(name),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        transferOwnership(created);
        return created;
    }

    void transferOwnership(Path path) throws IOException {
        if (isRoot) {
            runCommand(List.of("chown", "-R", NOBODY_ID + ":" + NOBODY_ID, path.toString()), Map.of());
        }
    }

    void runCommand(List<String> command, Map<String, String> environment) throws IOException {
        Path logFile = Files.createTempFile(directory, "command-", ".log");
        Process process = startProcess(command, environment, logFile).onExit().join();
        if (process.exitValue() != 0) {
            throw new BenchmarkException(String.join(" ", command) + " exited with code " + process.exitValue() + ":\n"
                    + readLogTail(logFile));
        }
    }

    void runUnprivileged(List<String> command, Map<String, String> environment) throws IOException {
        runCommand(dropPrivileges(command), environment);
    }

    Server startServer(String role, Path dataDirectory, List<String> command, Map<String, String> environment)
            throws IOException {
        Path logFile = Files.createTempFile(directory, role + "-", ".log");
        List<String> wrappedCommand =
                cgroups == null ? dropPrivileges(command) : cgroups.wrapCommand(dataDirectory, dropPrivileges(command));
        return new Server(role, startProcess(wrappedCommand, environment, logFile), dataDirectory, logFile);
    }

    static void waitUntilReady(List<Server> servers, BooleanSupplier isReady) throws IOException {
        boolean hasFinished = Polling.waitUntil(
                START_TIMEOUT,
                () -> servers.stream().anyMatch(server -> !server.process.isAlive()) || isReady.getAsBoolean());
        requireRunning(servers);
        if (!hasFinished) {
            throw new BenchmarkException("the peer is not ready after " + START_TIMEOUT.toMinutes() + " minutes:\n"
                    + readLogTail(servers.getLast().logFile));
        }
    }

    static void requireRunning(List<Server> servers) throws IOException {
        for (Server server : servers) {
            if (!server.process.isAlive()) {
                throw new BenchmarkException("the peer's " + server.role + " exited:\n" + readLogTail(server.logFile));
            }
        }
    }

    /** SIGQUIT is PostgreSQL's immediate shutdown, which releases its shared memory. Whatever remains is killed. */
    @Override
    public synchronized void close() {
        List<ProcessHandle> running = processes.stream()
                .filter(Process::isAlive)
                .flatMap(process -> Stream.concat(Stream.of(process.toHandle()), process.descendants()))
                .toList();
        try {
            for (Process process : processes.stream().filter(Process::isAlive).toList()) {
                new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid())
                        .start()
                        .onExit()
                        .join();
            }
            Polling.waitUntil(Duration.ofSeconds(3), () -> processes.stream().noneMatch(Process::isAlive));
            running.forEach(ProcessHandle::destroyForcibly);
            processes.forEach(process -> process.onExit().join());
            if (cgroups != null) {
                Polling.waitUntil(Duration.ofSeconds(10), cgroups::tryDeleteCgroups);
            }
            new ProcessBuilder("rm", "-rf", directory.toString())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> dropPrivileges(List<String> command) {
        Stream<String> prefix = isRoot
                ? Stream.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups")
                : Stream.of();
        return Stream.concat(prefix, command.stream()).toList();
    }

    private Process startProcess(List<String> command, Map<String, String> environment, Path logFile)
            throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        processes.add(process);
        return process;
    }

    private static String readLogTail(Path logFile) throws IOException {
        String log = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
        return log.substring(Math.max(0, log.length() - MAX_QUOTED_LOG_CHARS));
    }
}
