package com.worthwise.node;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.storage.LocalDisk;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** The meters of the process, its disk and its certificate. */
final class ProcessMetrics {

    private ProcessMetrics() {}

    static void registerMeters(ProcessEnvironment environment, LocalDisk disk, Node node) {
        MeterRegistry registry = environment.getMeterRegistry();
        Gauge.builder("worthwise.node.ready", () -> node.areReplicasReady() ? 1 : 0)
                .description("1 while /readyz/replicas answers 200")
                .register(registry);
        double expirySeconds =
                readCertificateExpirySeconds(environment.getSettings().get(RuntimeSettings.TLS_CERTIFICATE_FILE));
        Gauge.builder("worthwise.tls.certificate.expiry", () -> expirySeconds)
                .description("Unix time at which the certificate that this node loaded expires; NaN without TLS")
                .baseUnit("seconds")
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

    private static double readCertificateExpirySeconds(String certificateFile) {
        if (certificateFile.isEmpty()) {
            return Double.NaN;
        }
        try (InputStream input = Files.newInputStream(Path.of(certificateFile))) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            return (double) certificate.getNotAfter().toInstant().getEpochSecond();
        } catch (IOException | CertificateException _) {
            // The listener has accepted the file, which may hold the private key before the certificate.
            return Double.NaN;
        }
    }

    private static double readCpuSeconds() {
        return ProcessResources.getCpuTime().toMillis() / 1000.0;
    }
}
