package com.worthwise.runtime.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.http.HttpServerConnections;
import com.worthwise.runtime.memory.FairPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the server's pipeline byte by byte, in virtual time. The handler returns the target and the body. */
final class HttpConformanceTest implements HttpHandler {
    private final FairPool memory = new FairPool(128 << 20);
    private final EmbeddedChannel channel = new EmbeddedChannel();

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        request.memory().tryAssignTenant("workspace");
        return CompletableFuture.completedFuture(
                HttpResponse.ofText(200, "<" + request.uri() + " " + new String(request.body(), ISO_8859_1) + ">"));
    }

    @Override
    public FairPool getMemoryPool() {
        return memory;
    }

    @BeforeEach
    void addHandlers() {
        channel.freezeTime();
        new HttpServerConnections(this).addServerHandlers(channel.pipeline());
    }

    @AfterEach
    void requireNoMemoryAfterClose() {
        channel.finishAndReleaseAll();
        assertThat(memory.getUsedAmount()).isZero();
    }

    @Test
    void confirmsKeepAliveOfHttp10() {
        assertThat(sendBytes("GET /a HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n"))
                .contains("connection: keep-alive");
        assertThat(sendBytes("GET /b HTTP/1.0\r\n\r\n")).contains("connection: close", "</b >");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void acceptsAbsoluteTarget() {
        assertThat(sendBytes("GET HTTP://example.com:80/a%2Fb?c=/ HTTP/1.1\r\n\r\n"))
                .endsWith("</a%2Fb?c=/ >");
        assertThat(sendBytes("GET https://example.com HTTP/1.1\r\n\r\n")).endsWith("</ >");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "GZIP", "deflate"})
    void inflatesBody(String encoding) throws IOException {
        String text = "word ".repeat(100_000);
        String request = formatPost(encoding, compressText(encoding, text));

        assertThat(sendBytes(request.substring(0, 200))
                        + sendBytes(request.substring(200) + formatPost("identity", "plain")))
                .containsSubsequence("</ " + text + ">", "</ plain>");
    }

    @Test
    void refusesBodyThatInflatesBeyondTheLimitAndServesTheNextRequest() throws IOException {
        String request = formatPost("gzip", compressText("gzip", "0".repeat(2 * MAX_BODY_BYTES)));
        int cutIndex = request.length() * 3 / 4;

        assertThat(sendBytes(request.substring(0, cutIndex))).contains("too_large");
        assertThat(memory.getUsedAmount()).isZero();
        assertThat(sendBytes(request.substring(cutIndex) + formatPost("gzip", compressText("gzip", "next"))))
                .endsWith("</ next>");
    }

    @Test
    void namesUnsupportedAndMalformedEncodings() {
        assertThat(sendBytes(formatPost("br", "text"))).contains("415", "must be gzip");
        assertThat(sendBytes(formatPost("gzip", "this is not compressed"))).contains("400", "Content-Encoding");
    }

    @ParameterizedTest
    @CsvSource({"gzip, 1", "gzip, 8", "gzip, 9", "deflate, 1", "deflate, 4"})
    void refusesCompressedBodyWithoutItsChecksum(String encoding, int missingBytes) throws IOException {
        String body = compressText(encoding, "text");

        assertThat(sendBytes(formatPost(encoding, body.substring(0, body.length() - missingBytes))))
                .contains("400", "Content-Encoding");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "deflate"})
    void refusesBytesAfterCompressedBody(String encoding) throws IOException {
        assertThat(sendBytes(formatPost(encoding, compressText(encoding, "text") + "x")))
                .contains("400", "Content-Encoding");
    }

    @Test
    void refusesMalformedChunkSizeAfterCompressedBody() throws IOException {
        String body = compressText("gzip", "text");

        assertThat(sendBytes("POST / HTTP/1.1\r\ncontent-encoding: gzip\r\ntransfer-encoding: chunked\r\n\r\n"
                        + Integer.toHexString(body.length()) + "\r\n" + body + "\r\nzz\r\n"))
                .contains("400", "malformed");
    }

    @Test
    void inflatesConcatenatedGzipMembersAndAcceptsNoBody() throws IOException {
        String request = formatPost("gzip", compressText("gzip", "one ") + compressText("gzip", "two"));
        StringBuilder response = new StringBuilder();
        request.chars().forEach(value -> response.append(sendBytes(Character.toString(value))));

        assertThat(response).endsWith("</ one two>");
        assertThat(sendBytes(request)).endsWith("</ one two>");
        assertThat(sendBytes(formatPost("gzip", ""))).endsWith("</ >");
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 50_000})
    void chargesSlowBodyForWhatHasArrivedAndEndsIt(int bytesPerSecond) {
        String response = sendBytes("POST / HTTP/1.1\r\ncontent-length: " + MAX_BODY_BYTES + "\r\n\r\n");
        for (long second = 1; second < 300 && response.isEmpty(); second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            response = sendBytes("x".repeat(bytesPerSecond));
            assertThat(memory.getUsedAmount()).isLessThanOrEqualTo(2 * second * bytesPerSecond);
        }

        assertThat(response).contains("408", "request_timeout");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void endsSlowHead() {
        sendBytes("GET / HTTP/1.1\r\nname: ");
        for (int second = 0; second < 300 && channel.isOpen(); second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            sendBytes("x");
        }

        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 500_000})
    void chargesUnreadResponseAndClosesItsConnection(int bodyBytes) {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
        sendBytes(formatPost("identity", "x".repeat(bodyBytes)));
        assertThat(memory.getUsedAmount()).isGreaterThanOrEqualTo(bodyBytes);
        for (int second = 0; second < 90; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }

        assertThat(channel.isOpen()).isFalse();
    }

    /** Returns what the server has written since the last call. */
    private String sendBytes(String bytes) {
        channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
        channel.runPendingTasks();
        StringBuilder output = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            output.append(part.toString(ISO_8859_1));
            part.release();
        }
        return output.toString();
    }

    private static String formatPost(String encoding, String body) {
        return "POST / HTTP/1.1\r\ncontent-encoding: " + encoding + "\r\ncontent-length: " + body.length() + "\r\n\r\n"
                + body;
    }

    private static String compressText(String encoding, String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output =
                encoding.equals("deflate") ? new DeflaterOutputStream(bytes) : new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toString(ISO_8859_1);
    }
}
