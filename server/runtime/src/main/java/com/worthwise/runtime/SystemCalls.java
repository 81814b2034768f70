package com.worthwise.runtime;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this process survives a system call. A seccomp filter, such as systemd's {@code
 * SystemCallFilter}, can kill a process instead of returning an error, and the process cannot read its filter. So a child
 * process, which inherits the filter, tries the call first.
 */
public final class SystemCalls {
    /** RocksDB makes these calls, and has no option to omit them all. A node can run without the others. */
    public static final List<Call> REQUIRED_CALLS =
            List.of(Call.FADVISE64, Call.FALLOCATE, Call.SYNC_FILE_RANGE, Call.READAHEAD, Call.FSYNC, Call.FDATASYNC);

    /** The exit status of a process that SIGSYS ended. */
    private static final int KILLED_STATUS = 159;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

    /** The Linux system calls that a node makes beyond those of every JVM. */
    public enum Call {
        SCHED_SETATTR(314, 274),
        FADVISE64(221, 223),
        FALLOCATE(285, 47),
        SYNC_FILE_RANGE(277, 84),
        READAHEAD(187, 213),
        FSYNC(74, 82),
        FDATASYNC(75, 83),
        IO_SETUP(206, 0),
        IO_DESTROY(207, 1),
        IO_SUBMIT(209, 2),
        IO_GETEVENTS(208, 4);

        private final long number;

        Call(long amd64Number, long aarch64Number) {
            number = switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
                case "Linux amd64" -> amd64Number;
                case "Linux aarch64" -> aarch64Number;
                default -> -1;
            };
        }

        /** Returns -1 on a platform without the call. */
        public long getNumber() {
            return number;
        }
    }

    private SystemCalls() {}

    /** Returns true if the platform has all of {@code calls} and none ends the process. They can still return errors. */
    public static boolean areAllowed(Call... calls) {
        if (Arrays.stream(calls).anyMatch(call -> call.number < 0)) {
            return false;
        }
        if (!hasFilter() || runProbe(calls) == 0) {
            return true;
        }
        LoggerFactory.getLogger(SystemCalls.class)
                .warn(
                        "running more slowly without system calls that the seccomp filter forbids: calls={}",
                        Arrays.toString(calls).toLowerCase(Locale.ROOT));
        return false;
    }

    /** Throws {@link IllegalArgumentException} if one of {@link #REQUIRED_CALLS} would end the process. */
    public static void checkRequiredCalls() {
        if (Call.FSYNC.number >= 0 && hasFilter() && runProbe(REQUIRED_CALLS.toArray(Call[]::new)) == KILLED_STATUS) {
            List<Call> forbidden = REQUIRED_CALLS.stream()
                    .filter(call -> runProbe(call) == KILLED_STATUS)
                    .toList();
            if (!forbidden.isEmpty()) {
                throw new IllegalArgumentException("the seccomp filter forbids the system calls "
                        + forbidden.toString().toLowerCase(Locale.ROOT)
                        + ", which a node needs: allow them, for example in the SystemCallFilter of systemd");
            }
        }
    }

    /** The child process. It makes each named call with invalid arguments, which has no effect. */
    public static void main(String[] callNames) throws InterruptedException {
        ValueLayout word = ValueLayout.JAVA_LONG;
        MethodHandle syscall =
                Objects.requireNonNull(NativeFunctions.linkFunction("syscall", word, word, word, word, word, word));
        CountDownLatch finished = new CountDownLatch(callNames.length);
        // A filter can also kill the calling thread alone.
        Thread.ofPlatform().daemon().start(() -> {
            for (String name : callNames) {
                try {
                    syscall.invokeWithArguments(Call.valueOf(name).number, -1L, 0L, 0L, 0L, 0L);
                } catch (Throwable e) {
                    throw new IllegalStateException("cannot call " + name, e);
                }
                finished.countDown();
            }
        });
        Runtime.getRuntime().halt(finished.await(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS) ? 0 : KILLED_STATUS);
    }

    private static boolean hasFilter() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .anyMatch(line -> line.matches("Seccomp:\\s*[12]"));
        } catch (IOException _) {
            return true;
        }
    }

    /** Returns the exit status of the child process, or -1 if it did not run to an end. */
    private static int runProbe(Call... calls) {
        // The shell prevents a core dump.
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", "ulimit -c 0; exec \"$@\"", "sh"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(
                List.of("-Xmx32m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "--enable-native-access=ALL-UNNAMED"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), SystemCalls.class.getName()));
        Arrays.stream(calls).forEach(call -> command.add(call.name()));
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
        try {
            Process probe = builder.start();
            try {
                return probe.waitFor(PROBE_TIMEOUT) ? probe.exitValue() : -1;
            } finally {
                probe.destroyForcibly();
            }
        } catch (IOException _) {
            return -1;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return -1;
        }
    }
}
