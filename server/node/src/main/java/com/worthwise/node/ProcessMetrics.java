package com.worthwise.node;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.network.CertificateExpiry;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.storage.engine.LocalDisk;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The meters of the process, its disk and its certificate. */
final class ProcessMetrics {

    private ProcessMetrics() {}

    static void registerMeters(ProcessEnvironment environment, LocalDisk disk, Node node) {
        MeterRegistry registry = environment.getMeterRegistry();
        Gauge.builder("worthwise.node.ready", () -> node.areReplicasReady() ? 1 : 0)
                .description("1 while /readyz/replicas answers 200")
                .register(registry);
        Supplier<Number> expirySeconds = environment.registerLoader(ProcessMetrics::readCertificateExpirySeconds);
        Gauge.builder("worthwise.tls.certificate.expiry", expirySeconds)
                .description("Unix time at which the loaded certificate or one of its issuers expires; NaN without TLS")
                .baseUnit("seconds")
                .register(registry);
        FunctionCounter.builder(
                        "worthwise.background.refused.puts",
                        environment.getBackgroundBudget(),
                        BackgroundBudget::getRefusedPutCount)
                .description("Puts that were refused because the node's load made its erasure or backup late")
                .register(registry);
        new JvmMemoryMetrics().bindTo(registry);
        FunctionCounter.builder("process.cpu", environment, _ -> readCpuSeconds())
                .baseUnit("seconds")
                .register(registry);
        Gauge.builder(
                        "process.resident.memory",
                        () -> ProcessResources.readResidentBytes().stream()
                                .asDoubleStream()
                                .findFirst()
                                .orElse(Double.NaN))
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

    private static double readCertificateExpirySeconds(Settings settings) {
        if (!TlsContexts.isTlsEnabled(settings)) {
            return Double.NaN;
        }
        return CertificateExpiry.readExpiry(
                        Path.of(settings.get(RuntimeSettings.TLS_CERTIFICATE_FILE)),
                        Path.of(settings.get(RuntimeSettings.TLS_CA_FILE)))
                .map(expiry -> (double) expiry.getEpochSecond())
                .orElse(Double.NaN);
    }

    private static double readCpuSeconds() {
        return ProcessResources.getCpuTime().toMillis() / 1000.0;
    }
}
