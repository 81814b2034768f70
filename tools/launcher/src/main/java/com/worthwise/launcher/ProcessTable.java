package com.worthwise.launcher;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Starts, identifies and signals the processes of one cluster directory. Thread-safe. */
final class ProcessTable {
    private static final int LOG_TAIL_BYTES = 8192;
    private static final int LOG_TAIL_LINE_COUNT = 15;

    private final Path directory;
    private final boolean detached;
    private final Map<Long, Process> childrenByPid = new ConcurrentHashMap<>();

    /** A process that is not {@code detached} exits when this JVM does. */
    ProcessTable(Path directory, boolean detached) {
        this.directory = directory;
        this.detached = detached;
    }

    /** Returns the PID of the new process. */
    long startProcess(String name, ProcessCommands.Command command) {
        List<String> words = new ArrayList<>();
        // In its own session, the process does not receive the signals of the user's terminal.
        Stream.of("/usr/bin/setsid", "/bin/setsid")
                .filter(path -> Files.isExecutable(Path.of(path)))
                .findFirst()
                .ifPresent(words::add);
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // The marker comes first, because the JDK reads only the start of a long command line.
        words.add(formatMarker(name));
        words.addAll(List.of("-cp", ProcessCommands.resolveClassPath()));
        words.addAll(command.javaOptions());
        if (!detached) {
            words.add(OwnedProcessMain.class.getName());
        }
        words.add(command.mainClass());
        words.addAll(command.arguments());
        try {
            Files.createDirectories(directory.resolve("logs"));
            Process process = new ProcessBuilder(words)
                    .directory(directory.toFile())
                    .redirectInput(
                            detached
                                    ? ProcessBuilder.Redirect.from(new File("/dev/null"))
                                    : ProcessBuilder.Redirect.PIPE)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            resolveLogFile(name).toFile()))
                    .start();
            childrenByPid.put(process.pid(), process);
            process.onExit().thenRun(() -> childrenByPid.remove(process.pid(), process));
            return process.pid();
        } catch (IOException e) {
            throw new LaunchException("cannot start " + name, e);
        }
    }

    /** Returns the process, unless it has exited or {@code pid} now belongs to another program. */
    Optional<ProcessHandle> findProcess(String name, long pid) {
        Process child = childrenByPid.get(pid);
        if (child != null) {
            // A child's command line is empty for a moment during exec.
            return child.isAlive() ? Optional.of(child.toHandle()) : Optional.empty();
        }
        return pid <= 0
                ? Optional.empty()
                : ProcessHandle.of(pid)
                        .filter(process -> hasArgument(process, formatMarker(name) + " ") || isMoved(name, process));
    }

    /** Returns true if {@code process} was started in this directory under another path. A copy's processes are not. */
    boolean isMoved(String name, ProcessHandle process) {
        if (hasArgument(process, formatMarker(name)) || !hasArgument(process, formatMarkerPrefix(name))) {
            return false;
        }
        Path workingDirectory = Path.of("/proc", Long.toString(process.pid()), "cwd");
        try {
            // A move to another file system deletes the original.
            return Files.readSymbolicLink(workingDirectory).toString().endsWith(" (deleted)")
                    || Files.isSameFile(workingDirectory, directory);
        } catch (IOException _) {
            // The process has exited, or belongs to another user.
            return false;
        }
    }

    /** Sends a signal that the JDK has no method for, such as STOP. Returns false if the process has exited. */
    static boolean sendSignal(ProcessHandle process, String signal) {
        try {
            return new ProcessBuilder("/bin/sh", "-c", "kill -s " + signal + " " + process.pid())
                            .redirectError(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            throw new LaunchException("cannot send " + signal + " to process " + process.pid(), e);
        }
    }

    Path resolveLogFile(String name) {
        return directory.resolve("logs").resolve(name + ".log");
    }

    String formatLogTail(String name) {
        Path logFile = resolveLogFile(name);
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            long length = file.length();
            byte[] bytes = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
            file.seek(length - bytes.length);
            file.readFully(bytes);
            List<String> lines =
                    new String(bytes, StandardCharsets.UTF_8).lines().toList();
            return "last lines of " + logFile + ":\n  "
                    + String.join("\n  ", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            return "cannot read " + logFile + ": " + e;
        }
    }

    private static boolean hasArgument(ProcessHandle process, String text) {
        return process.info().commandLine().orElse("").contains(text);
    }

    private static String formatMarkerPrefix(String name) {
        return "-Dworthwise.process=" + name + "@";
    }

    private String formatMarker(String name) {
        return formatMarkerPrefix(name)
                + UUID.nameUUIDFromBytes(directory.toString().getBytes(StandardCharsets.UTF_8));
    }
}
