package com.worthwise.runtime.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds when the chain from a node's certificate to its authority expires. */
public final class CertificateExpiry {
    private static final Pattern PEM_CERTIFICATE =
            Pattern.compile("-----BEGIN [A-Z0-9 ]*CERTIFICATE-----[^-]+-----END [A-Z0-9 ]*CERTIFICATE-----");

    private CertificateExpiry() {}

    /**
     * Returns the earliest expiry of the first certificate in {@code certificateFile} and of its issuers in both files.
     * The result is empty if {@code certificateFile} has no readable certificate.
     */
    public static Optional<Instant> readExpiry(Path certificateFile, Path caFile) {
        List<X509Certificate> remaining = readCertificates(certificateFile);
        List<X509Certificate> authorities = readCertificates(caFile);
        List<X509Certificate> chain = new ArrayList<>();
        Optional<X509Certificate> next = remaining.stream().findFirst();
        while (next.isPresent()) {
            X509Certificate certificate = next.get();
            remaining.remove(certificate);
            chain.add(certificate);
            Optional<X509Certificate> authority = findIssuer(certificate, authorities);
            authority.ifPresent(chain::add);
            next = authority.isPresent() ? Optional.empty() : findIssuer(certificate, remaining);
        }
        return chain.stream().map(CertificateExpiry::getExpiry).min(Comparator.naturalOrder());
    }

    /** Of several certificates for the issuer's key, returns the one that expires last. */
    private static Optional<X509Certificate> findIssuer(X509Certificate certificate, List<X509Certificate> candidates) {
        return candidates.stream()
                .filter(candidate -> isIssuedBy(certificate, candidate))
                .max(Comparator.comparing(CertificateExpiry::getExpiry));
    }

    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
        if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
            return false;
        }
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    /** Skips other PEM blocks, such as a private key. */
    private static List<X509Certificate> readCertificates(Path file) {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            CertificateFactory factory = CertificateFactory.getInstance("X.509");
            Matcher matcher = PEM_CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
            while (matcher.find()) {
                certificates.add((X509Certificate) factory.generateCertificate(
                        new ByteArrayInputStream(matcher.group().getBytes(ISO_8859_1))));
            }
        } catch (IOException | CertificateException _) {
            // The TLS library has accepted the file with its own parser, so this must not prevent the start.
        }
        return certificates;
    }
}
