package com.worthwise.runtime;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** What this process uses and may use. Unlike {@link ProcessHandle#info}, it needs no free file descriptor. */
public final class ProcessResources {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private ProcessResources() {}

    public static Duration getCpuTime() {
        return Duration.ofNanos(SYSTEM.getProcessCpuTime());
    }

    /** Returns how many HTTP connections may be open: half of the file descriptors, so that files can still be opened. */
    public static int getMaxConnectionCount() {
        long descriptorCount =
                SYSTEM instanceof UnixOperatingSystemMXBean unix ? unix.getMaxFileDescriptorCount() : Integer.MAX_VALUE;
        return Math.clamp(descriptorCount / 2, 1, Integer.MAX_VALUE);
    }

    /** Returns the memory of this machine, or of its container. */
    public static long getMachineMemoryBytes() {
        return SYSTEM.getTotalMemorySize();
    }
}
