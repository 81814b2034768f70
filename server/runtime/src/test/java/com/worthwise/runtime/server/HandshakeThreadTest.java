package com.worthwise.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.network.NetworkThreads;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakeThreadTest {
    private static final String PASSWORD = "password";

    private final NetworkThreads threads = new NetworkThreads(1);
    private final CompletableFuture<Void> blocked = new CompletableFuture<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private volatile boolean blocksHandshakes;
    private NodeServer server;
    private SSLSocketFactory sockets;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        Path keyFile = directory.resolve("node.p12");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=node"));
        command.addAll(List.of("-storepass", PASSWORD, "-keystore", keyFile.toString()));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(keyFile.toFile(), PASSWORD.toCharArray());
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
        keyManagers.init(keys, PASSWORD.toCharArray());
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("SunX509");
        trustManagers.init(keys);
        SSLContext clientContext = SSLContext.getInstance("TLS");
        clientContext.init(null, trustManagers.getTrustManagers(), null);
        sockets = clientContext.getSocketFactory();

        SslContext serverContext = SslContextBuilder.forServer(keyManagers).build();
        HttpHandler echo = request -> CompletableFuture.completedFuture(HttpResponse.ofJson(200, request.body()));
        server = new NodeServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                threads,
                () -> {
                    if (blocksHandshakes) {
                        blocked.complete(null);
                        release.join();
                    }
                    return serverContext;
                },
                echo,
                null);
    }

    @AfterEach
    void stopServer() {
        release.complete(null);
        server.close();
        threads.close();
    }

    @Test
    void handshakeDelaysNoEstablishedConnection() throws IOException {
        try (Socket established = openSocket()) {
            assertEchoed(established, 10);
            blocksHandshakes = true;
            try (Socket _ = openSocket()) {
                blocked.join();

                assertEchoed(established, 10);
            }
        }
    }

    @Test
    void firstRequestArrivesWholeWhileItsConnectionChangesThreads() throws IOException {
        for (int index = 0; index < 100; index++) {
            try (Socket socket = openSocket()) {
                assertEchoed(socket, 1 << index % 20);
            }
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static void assertEchoed(Socket socket, int bodyBytes) throws IOException {
        String body = "0123456".repeat(bodyBytes).substring(0, bodyBytes);
        socket.getOutputStream()
                .write(("PUT / HTTP/1.1\r\ncontent-length: " + bodyBytes + "\r\n\r\n" + body)
                        .getBytes(StandardCharsets.US_ASCII));
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int value = socket.getInputStream().read();
            assertThat(value).isNotNegative();
            head.append((char) value);
        }
        assertThat(head).startsWith("HTTP/1.1 200");
        assertThat(socket.getInputStream().readNBytes(bodyBytes))
                .asString(StandardCharsets.US_ASCII)
                .isEqualTo(body);
    }
}
