package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.network.CertificateExpiry;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.server.NodeServer;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator learns about a certificate before and after it becomes invalid. */
final class InvalidCertificateTest {
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    @TempDir
    Path directory;

    private record Identity(X509CertificateHolder certificate, KeyPair keys) {
        JcaPKCS8Generator encodeKey() throws IOException {
            return new JcaPKCS8Generator(keys.getPrivate(), null);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 20, 30", "20, 5, 30", "30, 20, 5"})
    void expiryIsTheEarliestOfTheChain(int rootDays, int intermediateDays, int nodeDays) throws Exception {
        Identity root = createIdentity("root", rootDays, null);
        Identity intermediate = createIdentity("intermediate", intermediateDays, root);
        Identity node = createIdentity("node", nodeDays, intermediate);

        assertThat(CertificateExpiry.readExpiry(
                        writePem(node.certificate(), intermediate.certificate()), writePem(root.certificate())))
                .contains(now.plus(Duration.ofDays(5)));
    }

    @Test
    void expiryIgnoresAKeyAndAnotherAuthorityWithTheSameName() throws Exception {
        Identity oldRoot = createIdentity("root", 1, null);
        Identity root = createIdentity("root", 30, null);
        Identity node = createIdentity("node", 5, root);

        assertThat(CertificateExpiry.readExpiry(
                        writePem(node.encodeKey(), node.certificate(), root.certificate()),
                        writePem(oldRoot.certificate(), root.certificate())))
                .contains(now.plus(Duration.ofDays(5)));
    }

    @ParameterizedTest
    @CsvSource({"-1, NotAfter", "1, No subject alternative"})
    void failedCallNamesWhyTheCertificateWasRejected(int validityDays, String expectedCause) throws Exception {
        Identity root = createIdentity("root", 30, null);
        Identity node = createIdentity("node", validityDays, root);
        Settings settings = new Settings(Map.of(
                "tls.ca_file", writePem(root.certificate()).toString(),
                "tls.certificate_file", writePem(node.certificate()).toString(),
                "tls.key_file", writePem(node.encodeKey()).toString()));
        RpcMethod<Empty, Empty> method = new RpcMethod<>(101, "test", Empty.parser(), Empty.parser());
        try (NetworkThreads threads = new NetworkThreads(1)) {
            NettyTransport transport = new NettyTransport(
                    "self:1",
                    threads,
                    ClusterSecret.loadOrCreate(directory.resolve("secret")),
                    () -> TlsContexts.createNodeClientContext(settings));
            try (NodeServer server = new NodeServer(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    threads,
                    () -> TlsContexts.createNodeServerContext(settings),
                    _ -> new CompletableFuture<>(),
                    transport)) {
                assertThatThrownBy(transport.call(
                                "127.0.0.1:" + server.getPort(),
                                method,
                                Empty.getDefaultInstance(),
                                Duration.ofMinutes(1))::join)
                        .hasMessageContaining(expectedCause);
            }
        }
    }

    /** The certificate is self-signed if {@code issuer} is null. */
    private Identity createIdentity(String name, int validityDays, @Nullable Identity issuer) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name subject = new X500Name("CN=" + name);
        X509CertificateHolder certificate = new JcaX509v3CertificateBuilder(
                        issuer == null ? subject : issuer.certificate().getSubject(),
                        BigInteger.ONE,
                        Date.from(now.minus(Duration.ofDays(10))),
                        Date.from(now.plus(Duration.ofDays(validityDays))),
                        subject,
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null))
                .build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build((issuer == null ? keys : issuer.keys()).getPrivate()));
        return new Identity(certificate, keys);
    }

    private Path writePem(Object... values) throws IOException {
        Path file = Files.createTempFile(directory, "tls", ".pem");
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            for (Object value : values) {
                writer.writeObject(value);
            }
        }
        return file;
    }
}
