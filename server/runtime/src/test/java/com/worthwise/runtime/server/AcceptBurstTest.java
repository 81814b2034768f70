package com.worthwise.runtime.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.network.NetworkThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AcceptBurstTest {
    private static final int CONNECTION_COUNT = 120;
    /** Stands for a thread whose passes are long. At one accept for each, the last connection would wait 80 s. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private static final int READ_TIMEOUT_MILLIS = 20_000;

    @Test
    void busyThreadAcceptsAllWaitingConnections() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        List<Socket> sockets = new ArrayList<>();
        try (NetworkThreads threads = new NetworkThreads(1, POLL_INTERVAL);
                NodeServer server = new NodeServer(
                        new InetSocketAddress(loopback, 0),
                        threads,
                        null,
                        _ -> CompletableFuture.completedFuture(HttpResponse.ofText(200, "ok")),
                        null)) {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                sockets.add(new Socket(loopback, server.getPort()));
            }
            Socket last = sockets.getLast();
            last.setSoTimeout(READ_TIMEOUT_MILLIS);
            last.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

            assertThat(new String(last.getInputStream().readNBytes(12), US_ASCII))
                    .isEqualTo("HTTP/1.1 200");
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
