package com.worthwise.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The kernel's counts of the reads and writes that reach the disk. Without {@code /proc} and {@code /sys} they are 0. */
final class DiskIoMetrics {
    private DiskIoMetrics() {}

    /** The sum of the first group of each match of {@code regex} in {@code file}. */
    private record KernelCounter(String file, String regex) {
        double readValue() {
            return findGroups(file, regex).mapToDouble(Double::parseDouble).sum();
        }
    }

    static void registerMeters(MeterRegistry registry, Path dataDirectory) {
        for (String direction : List.of("read", "write")) {
            KernelCounter bytes = new KernelCounter("/proc/self/io", "^" + direction + "_bytes: (\\d+)");
            FunctionCounter.builder("worthwise.disk." + direction, registry, _ -> bytes.readValue())
                    .baseUnit("bytes")
                    .register(registry);
        }
        KernelCounter reads = selectReadCounter(readDeviceNumber(dataDirectory));
        FunctionCounter.builder("worthwise.disk.reads", registry, _ -> reads.readValue())
                .description("Read requests of the node's cgroup or, if it has none, of its whole device")
                .tag("source", reads.file)
                .register(registry);
    }

    /** Linux counts read requests for a cgroup of version 2 and for a device, but not for a process. */
    private static KernelCounter selectReadCounter(String deviceNumber) {
        return findGroups("/proc/self/cgroup", "^0::(/.+)")
                .map(cgroup -> new KernelCounter("/sys/fs/cgroup" + cgroup + "/io.stat", " rios=(\\d+)"))
                .filter(counter -> Files.isReadable(Path.of(counter.file)))
                .findFirst()
                .orElseGet(() -> new KernelCounter("/sys/dev/block/" + deviceNumber + "/stat", "^ *(\\d+)"));
    }

    /** Returns {@code MAJOR:MINOR}, decoded as by Linux's {@code new_decode_dev}. */
    private static String readDeviceNumber(Path directory) {
        try {
            long device = (long) Files.getAttribute(directory, "unix:dev");
            return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read the attributes of directory=" + directory, e);
        }
    }

    private static Stream<String> findGroups(String file, String regex) {
        try {
            return Pattern.compile(regex, Pattern.MULTILINE)
                    .matcher(Files.readString(Path.of(file)))
                    .results()
                    .map(match -> match.group(1));
        } catch (IOException _) {
            return Stream.empty();
        }
    }
}
