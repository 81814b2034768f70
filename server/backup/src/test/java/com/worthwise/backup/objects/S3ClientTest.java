package com.worthwise.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The requests of the S3 client, against servers on the loopback interface with one peculiarity each. */
class S3ClientTest {
    private static final String PASSWORD = "password";
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        System.clearProperty("javax.net.ssl.trustStore");
        System.clearProperty("javax.net.ssl.trustStorePassword");
        executor.shutdownNow();
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void uploadToAStalledTlsConnectionTimesOut(@TempDir Path directory) throws Exception {
        HttpsServer server = HttpsServer.create(ADDRESS, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(createTrustedContext(directory)));
        // The handler neither reads the body nor closes the exchange.
        ObjectStore store = openStore("https://" + startServer(server, _ -> {}), Map.of(), Duration.ofSeconds(5));

        CompletableFuture<Boolean> upload = store.createObject("data/a", ByteString.copyFrom(new byte[32 << 20]));

        assertThatThrownBy(() -> upload.get(2, TimeUnit.MINUTES)).hasCauseInstanceOf(UncheckedIOException.class);
    }

    @Test
    void sendsContentMd5WithUploadsAndDeletions() throws IOException {
        ObjectStore store = openStore(exchange -> sendResponse(
                exchange, exchange.getRequestHeaders().containsKey("Content-MD5") ? 200 : 400, "<DeleteResult/>"));

        assertThat(store.createObject("data/a", ByteString.copyFromUtf8("content"))
                        .join())
                .isTrue();
        assertThat(store.deleteObjects(List.of("data/a")).join()).isEqualTo(true);
    }

    @Test
    void takesAForbiddenKeyForMissingOnlyIfAListingLacksIt() throws IOException {
        ObjectStore store = openStore(exchange -> {
            boolean isListing = exchange.getRequestURI().toString().contains("list-type");
            sendResponse(
                    exchange,
                    isListing ? 200 : 403,
                    isListing
                            ? "<ListBucketResult><Contents><Key>data/a</Key></Contents></ListBucketResult>"
                            : "<Error><Code>AccessDenied</Code></Error>");
        });

        assertThat(store.readObject("data/b").join()).isEmpty();
        assertThatThrownBy(() -> store.readObject("data/a").join()).hasMessageContaining("403");
    }

    @Test
    void usesAProxyByTheRulesOfTheOtherConnections() throws IOException {
        String proxy = startServer(HttpServer.create(ADDRESS, 0), exchange -> sendResponse(exchange, 200, "proxied"));
        String direct = startServer(HttpServer.create(ADDRESS, 0), exchange -> sendResponse(exchange, 200, "direct"));
        Map<String, String> environment = Map.of("HTTP_PROXY", "http://" + proxy);

        Map.of("s3.invalid", "proxied", direct, "direct")
                .forEach((address, expected) -> assertThat(
                                openStore("http://" + address, environment, Duration.ofMinutes(1))
                                        .readObject("data/a")
                                        .join())
                        .contains(ByteString.copyFromUtf8(expected)));
    }

    private ObjectStore openStore(HttpHandler handler) throws IOException {
        return openStore(
                "http://" + startServer(HttpServer.create(ADDRESS, 0), handler), Map.of(), Duration.ofMinutes(1));
    }

    private ObjectStore openStore(String endpoint, Map<String, String> environment, Duration timeout) {
        BackupSettings settings = BackupSettings.readSettings(
                new Settings(Map.of("backup.s3_endpoint", endpoint, "backup.s3_region", "us-east-1")));
        return new S3ObjectStore(
                URI.create("s3://bucket"),
                () -> S3ObjectStore.createClient(
                        settings, () -> AwsBasicCredentials.create("test", "test"), environment, timeout),
                executor);
    }

    private String startServer(HttpServer server, HttpHandler handler) {
        servers.add(server);
        server.createContext("/", handler);
        server.setExecutor(executor);
        server.start();
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.US_ASCII));
        }
    }

    /** Returns the context of a server whose certificate the JVM's clients trust until the test ends. */
    private static SSLContext createTrustedContext(Path directory)
            throws IOException, InterruptedException, GeneralSecurityException {
        Path file = directory.resolve("server.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=server",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(keytool.waitFor()).isZero();
        System.setProperty("javax.net.ssl.trustStore", file.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }
}
