package com.worthwise.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.runtime.objects.ObjectStore;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against a SeaweedFS server on the loopback interface. The variable {@code WORTHWISE_WEED} names its program. */
class S3ObjectStoreTest extends ObjectStoreContract {
    private static final String SECRET_KEY = "test-secret-key";
    private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(8);
    private static final AtomicInteger PREFIX_COUNT = new AtomicInteger();

    private static Process server;
    private static BackupSettings settings;

    private final ObjectStore store =
            openStore("s3://backups/test/" + PREFIX_COUNT.incrementAndGet() + "/", SECRET_KEY);

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
        String program = System.getenv("WORTHWISE_WEED");
        assumeTrue(program != null, "WORTHWISE_WEED is not set");
        List<String> command = new ArrayList<>(List.of(
                program,
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.ip.bind=127.0.0.1",
                "-s3.port.iceberg=0",
                "-filer.localSocket=filer.sock",
                "-s3.localSocket=s3.sock"));
        List<ServerSocket> sockets = new ArrayList<>();
        for (String service : List.of("master", "volume", "filer", "s3")) {
            for (String option : List.of(".port.grpc=", ".port=")) {
                sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
                command.add("-" + service + option + sockets.getLast().getLocalPort());
            }
        }
        settings = BackupSettings.readSettings(new Settings(Map.of(
                "backup.s3_endpoint",
                "http://127.0.0.1:" + sockets.getLast().getLocalPort(),
                "backup.s3_region",
                "us-east-1")));
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        Path log = directory.resolve("server.log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().putAll(Map.of("AWS_ACCESS_KEY_ID", "test", "AWS_SECRET_ACCESS_KEY", SECRET_KEY));
        server = builder.start();
        try (S3Client client = createClient(SECRET_KEY)) {
            retryUntilStarted(log, () -> client.createBucket(request -> request.bucket("backups")));
            // The server accepts requests before it can create the volumes that a large object needs.
            retryUntilStarted(
                    log,
                    () -> client.putObject(
                            request -> request.bucket("backups").key("probe"),
                            RequestBody.fromBytes(new byte[9 << 20])));
        }
    }

    /** SeaweedFS makes each further writer of a name wait for seconds, which can exceed the socket timeout. A writer whose outcome is unknown reads it back, as those of manifests do. */
    @Override
    CompletableFuture<Boolean> createContendedObject(String name, ByteString content) {
        return getStore()
                .createObject(name, content)
                .exceptionallyCompose(_ -> getStore().readObject(name).thenApply(Optional.of(content)::equals));
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        EXECUTOR.shutdown();
        if (server != null) {
            server.destroyForcibly().waitFor();
        }
    }

    @Override
    ObjectStore getStore() {
        return store;
    }

    @Test
    void reportsAMissingBucketAndWrongCredentialsAsFailuresAndNotAsMissingObjects() {
        assertThatThrownBy(() -> openStore("s3://absent", SECRET_KEY)
                        .readObject("data/a")
                        .join())
                .cause()
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("s3://absent/data/a");
        assertThatThrownBy(() ->
                        openStore("s3://backups", "wrong").readObject("data/a").join())
                .cause()
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("403");
    }

    @Test
    void returnsThePathUnderWhichOtherClientsFindAnObject() {
        ObjectStore named = openStore("s3://backups/named", SECRET_KEY);
        named.createObject("data/00/01-a", ByteString.copyFromUtf8("content")).join();
        try (S3Client client = createClient(SECRET_KEY)) {
            assertThat(client.getObjectAsBytes(
                                    request -> request.bucket("backups").key("named/" + named.getPath("data/00/01-a")))
                            .asUtf8String())
                    .isEqualTo("content");
        }
    }

    private static void retryUntilStarted(Path log, Runnable request) throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                request.run();
                return;
            } catch (SdkException e) {
                if (attemptCount == 600 || !server.isAlive()) {
                    throw new AssertionError("SeaweedFS did not start:\n" + Files.readString(log), e);
                }
                Thread.sleep(200);
            }
        }
    }

    private static ObjectStore openStore(String url, String secretKey) {
        return new S3ObjectStore(BackupSettings.parseUrl(url), () -> createClient(secretKey), EXECUTOR);
    }

    private static S3Client createClient(String secretKey) {
        return S3ObjectStore.createClient(settings, () -> AwsBasicCredentials.create("test", secretKey));
    }
}
