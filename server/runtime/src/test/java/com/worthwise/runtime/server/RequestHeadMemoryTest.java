package com.worthwise.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.http.EmbeddedConnections;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.http.HttpServerConnections;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What connections hold before the handler sees their requests is bounded. The handler never answers {@code /wait}. */
final class RequestHeadMemoryTest extends EmbeddedConnections {
    private static final int POOL_BYTES = 16 << 20;
    private static final int CONNECTION_COUNT = 300;
    private static final String SHORT_HEADERS = "a:\r\n".repeat(8000);

    private final List<HttpHeaders> parsedHeaders = new ArrayList<>();
    private final HttpServerConnections server = new HttpServerConnections(this);

    RequestHeadMemoryTest() {
        super(POOL_BYTES);
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        return request.uri().equals("/wait")
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(HttpResponse.ofText(200, "done".repeat(10_000)));
    }

    @AfterEach
    void closeChannels() {
        releaseChannels();
    }

    static Stream<Named<String>> listRetainedInputs() {
        return Stream.of(
                Named.of("unfinished headers", "GET / HTTP/1.1\r\n" + SHORT_HEADERS),
                Named.of("unfinished line", "GET / HTTP/1.1\r\n\r\nGET /" + "x".repeat(32_000)),
                Named.of("missing body", "POST / HTTP/1.1\r\ncontent-length: 1\r\n" + SHORT_HEADERS + "\r\n"),
                Named.of(
                        "unfinished trailers",
                        "POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n" + SHORT_HEADERS),
                Named.of("pipelined requests", ("GET /wait HTTP/1.1\r\n" + "a:\r\n".repeat(70) + "\r\n").repeat(100)));
    }

    @ParameterizedTest
    @MethodSource("listRetainedInputs")
    void closesConnectionsBeyondTheBudgetAndServesOthers(String input) {
        long openCount = countAcceptedConnections(input);

        assertThat(openCount * input.length()).isBetween(1L, POOL_BYTES / 4L);
        EmbeddedChannel ordinary = openChannel("POST / HTTP/1.1\r\ncontent-length: 1\r\n");
        sendBytes(ordinary, "\r\n");
        sendBytes(ordinary, "x");
        assertThat(readResponseHead(ordinary)).startsWith("HTTP/1.1 200");
        closeChannels();
        assertThat(countAcceptedConnections(input)).isEqualTo(openCount);
    }

    /** Netty keeps a closed connection's codec until it has read all other sockets, and a refused head until its body ends. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2 * MAX_BODY_BYTES})
    void refusalFreesTheParsedHeaders(int contentLength) {
        countAcceptedConnections(
                "POST / HTTP/1.1\r\ncontent-length: " + contentLength + "\r\n" + SHORT_HEADERS + "\r\n");

        assertThat(parsedHeaders).hasSize(CONNECTION_COUNT);
        assertThat(parsedHeaders.stream().mapToLong(HttpHeaders::size).sum()).isLessThan(POOL_BYTES / 4 / 100);
    }

    @Test
    void unreadResponsesWithoutATenantTakeNothingFromTheHandlersPool() {
        for (int count = 0; count < CONNECTION_COUNT; count++) {
            EmbeddedChannel channel = openChannel("");
            channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {}
            });
            sendBytes(channel, "GET / HTTP/1.1\r\n\r\n");
        }

        assertThat(memory.getUsedAmount()).isZero();
        assertThat(countOpenConnections() * 40_000).isBetween(1L, POOL_BYTES / 4L);
    }

    @Test
    void refusalIsRetryable() {
        countAcceptedConnections("GET / HTTP/1.1\r\n" + SHORT_HEADERS);

        assertThat(readResponseHead(channels.getLast())).startsWith("HTTP/1.1 429");
    }

    @Test
    void servesLargestHeadsOneAfterAnother() {
        EmbeddedChannel channel = openChannel("");
        for (int count = 0; count < 50; count++) {
            sendBytes(channel, "GET / HTTP/1.1\r\n" + SHORT_HEADERS);
            sendBytes(channel, "\r\n");
            assertThat(readResponseHead(channel)).startsWith("HTTP/1.1 200");
        }
    }

    private long countAcceptedConnections(String input) {
        for (int count = 0; count < CONNECTION_COUNT; count++) {
            openChannel(input);
        }
        return countOpenConnections();
    }

    private EmbeddedChannel openChannel(String input) {
        EmbeddedChannel channel = addChannel(server);
        channel.pipeline()
                .addAfter(
                        channel.pipeline().context(HttpServerCodec.class).name(),
                        null,
                        new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelRead(ChannelHandlerContext context, Object message) {
                                if (message instanceof HttpMessage head) {
                                    parsedHeaders.add(head.headers());
                                }
                                context.fireChannelRead(message);
                            }
                        });
        sendBytes(channel, input);
        return channel;
    }
}
