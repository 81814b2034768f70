package com.worthwise.benchmarks;

import com.worthwise.testkit.bench.BenchmarkException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * One memory cgroup for each server of a peer, made by {@code benchmarks/cgroups.sh}. The limit applies from {@link
 * #applyLimit}, so that the peer loads its data and builds its indexes with the memory of the whole machine.
 */
final class PeerCgroups {
    private static final long UNLIMITED_MIB = 1L << 30;

    private final Path script;
    private final long limitMib;
    private final Map<Path, Path> cgroupsByDataDirectory = new ConcurrentHashMap<>();

    PeerCgroups(Path script, long limitMib) {
        this.script = script;
        this.limitMib = limitMib;
    }

    /** Creates the cgroup for the server of {@code dataDirectory}, and returns a command that runs {@code command} in it. */
    List<String> wrapCommand(Path dataDirectory, List<String> command) throws IOException {
        Path cgroup = setLimit(dataDirectory, UNLIMITED_MIB);
        cgroupsByDataDirectory.put(dataDirectory, cgroup);
        return Stream.concat(
                        Stream.of("sh", "-c", "echo $$ >\"$0/cgroup.procs\" && exec \"$@\"", cgroup.toString()),
                        command.stream())
                .toList();
    }

    void applyLimit() throws IOException {
        for (Path dataDirectory : cgroupsByDataDirectory.keySet()) {
            callFunction("evict_directory", dataDirectory.toString());
            setLimit(dataDirectory, limitMib);
        }
    }

    /** Returns false if a cgroup remains, because one of its processes has not exited yet. */
    boolean tryDeleteCgroups() {
        try {
            for (Path cgroup : cgroupsByDataDirectory.values()) {
                Files.deleteIfExists(cgroup);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private Path setLimit(Path dataDirectory, long mib) throws IOException {
        String name = "worthwise-" + ProcessHandle.current().pid()
                + dataDirectory.toString().replace('/', '-');
        return Path.of(callFunction("set_memory_limit", name, Long.toString(mib)));
    }

    private String callFunction(String... nameAndArguments) throws IOException {
        List<String> command = Stream.concat(
                        Stream.of("bash", "-c", "source \"$0\" && \"$@\"", script.toString()),
                        Stream.of(nameAndArguments))
                .toList();
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new BenchmarkException(String.join(" ", nameAndArguments) + " exited with code " + exitCode);
        }
        return output.strip();
    }
}
