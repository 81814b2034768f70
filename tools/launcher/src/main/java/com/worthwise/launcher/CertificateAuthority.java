package com.worthwise.launcher;

import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A private certificate authority with P-256 keys, kept in a directory as {@code ca.pem} and {@code ca-key.pem}. */
public final class CertificateAuthority {
    private static final String CERTIFICATE_FILE_NAME = "ca.pem";
    private static final String KEY_FILE_NAME = "ca-key.pem";
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private final Path directory;
    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(Path directory) throws IOException {
        this.directory = directory;
        certificate = readPem(directory.resolve(CERTIFICATE_FILE_NAME), X509CertificateHolder.class);
        key = new JcaPEMKeyConverter().getPrivateKey(readPem(directory.resolve(KEY_FILE_NAME), PrivateKeyInfo.class));
    }

    /** Never replaces an existing authority, on which running nodes depend. */
    public static CertificateAuthority loadOrCreate(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(CERTIFICATE_FILE_NAME))
                && !Files.exists(directory.resolve(KEY_FILE_NAME))) {
            Files.createDirectories(directory);
            KeyPair keys = generateKeys();
            X500Name name = new X500Name("CN=Worthwise CA");
            X509v3CertificateBuilder builder = createBuilder(name, name, keys, VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writePem(directory.resolve(KEY_FILE_NAME), new JcaPKCS8Generator(keys.getPrivate(), null), "rw-------");
            writePem(
                    directory.resolve(CERTIFICATE_FILE_NAME), signCertificate(builder, keys.getPrivate()), "rw-r--r--");
        }
        return new CertificateAuthority(directory);
    }

    public static void validateHost(String host) {
        if (!IPAddress.isValid(host) && !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,199}")) {
            throw new LaunchException(
                    "invalid host \"" + host + "\": expected a DNS name or an IP address, without a port");
        }
    }

    /** Writes or renews the certificate and key named after the first host, and returns the settings that use them. */
    public Map<String, String> issueCertificate(List<String> hosts, Duration validity) throws IOException {
        KeyPair keys = generateKeys();
        GeneralName[] names = hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubject(), new X500Name("CN=Worthwise node"), keys, validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        Path certificateFile = directory.resolve("node-" + hosts.getFirst() + ".pem");
        Path keyFile = directory.resolve("node-" + hosts.getFirst() + ".key");
        writePem(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null), "rw-------");
        writePem(certificateFile, signCertificate(builder, key), "rw-r--r--");
        return new TreeMap<>(Map.of(
                RuntimeSettings.TLS_CA_FILE.key(),
                        directory.resolve(CERTIFICATE_FILE_NAME).toString(),
                RuntimeSettings.TLS_CERTIFICATE_FILE.key(), certificateFile.toString(),
                RuntimeSettings.TLS_KEY_FILE.key(), keyFile.toString()));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity) throws IOException {
        SubjectPublicKeyInfo publicKey =
                SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
        Instant now = Instant.now();
        return new X509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey) {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
        } catch (OperatorCreationException e) {
            throw new IllegalArgumentException("cannot sign with " + KEY_FILE_NAME + ": expected an EC key", e);
        }
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot generate P-256 keys", e);
        }
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object value = parser.readObject();
            if (!type.isInstance(value)) {
                throw new LaunchException(
                        file + " was not written by this command: expected a PEM " + type.getSimpleName());
            }
            return type.cast(value);
        }
    }

    private static void writePem(Path file, Object value, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        DurableFiles.replaceFile(file, text.toString(), permissions);
    }
}
