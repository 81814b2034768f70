package com.worthwise.runtime;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;

/** What this process uses and may use. */
public final class ProcessResources {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static final String RESIDENT_PREFIX = "VmRSS:";
    /** Several times what a connection takes, because the heap budgets leave little. */
    private static final long HEAP_BYTES_PER_CONNECTION = 96 << 10;

    private ProcessResources() {}

    /** Unlike {@link ProcessHandle#info}, it needs no free file descriptor. */
    public static Duration getCpuTime() {
        return Duration.ofNanos(SYSTEM.getProcessCpuTime());
    }

    /** Returns how many HTTP connections may be open: half of the file descriptors, so that files can still be opened. */
    public static int getMaxConnectionCount() {
        long descriptorCount =
                SYSTEM instanceof UnixOperatingSystemMXBean unix ? unix.getMaxFileDescriptorCount() : Integer.MAX_VALUE;
        return Math.clamp(descriptorCount / 2, 1, Integer.MAX_VALUE);
    }

    /** Returns how many connections a server may hold without charging them to a budget of the heap. */
    public static int getMaxInboundConnectionCount() {
        return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION, 1, getMaxConnectionCount());
    }

    /** The result is empty on a system without {@code /proc}, or while no file descriptor is free. */
    public static OptionalLong readResidentBytes() {
        return readStatusBytes(RESIDENT_PREFIX);
    }

    /** Like {@link #readResidentBytes}, but without the mapped files, which the kernel can evict. */
    public static OptionalLong readAnonymousBytes() {
        return readStatusBytes("RssAnon:");
    }

    private static OptionalLong readStatusBytes(String linePrefix) {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(linePrefix))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }

    /** Returns the memory of this machine, or of its container. */
    public static long getMachineMemoryBytes() {
        return SYSTEM.getTotalMemorySize();
    }
}
