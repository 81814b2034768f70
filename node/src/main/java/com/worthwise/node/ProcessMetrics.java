package com.worthwise.node;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.disk.LocalDisk;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The meters of the process and its disk. */
final class ProcessMetrics {
    private static final String RESIDENT_PREFIX = "VmRSS:";

    private ProcessMetrics() {}

    static void registerMeters(ProcessEnvironment environment) {
        MeterRegistry registry = environment.getMeterRegistry();
        LocalDisk disk = environment.getDisk();
        new JvmMemoryMetrics().bindTo(registry);
        FunctionCounter.builder("process.cpu", environment, _ -> readCpuSeconds())
                .baseUnit("seconds")
                .register(registry);
        Gauge.builder("process.resident.memory", ProcessMetrics::readResidentBytes)
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("worthwise.disk.used", disk::measureUsedBytes)
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("worthwise.disk.free", disk::getFreeBytes)
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("worthwise.disk.capacity", disk::getTotalBytes)
                .baseUnit("bytes")
                .register(registry);
    }

    private static double readCpuSeconds() {
        return ProcessResources.getCpuTime().toMillis() / 1000.0;
    }

    /** Returns NaN on a system without {@code /proc}. */
    private static double readResidentBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(RESIDENT_PREFIX))
                    .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
