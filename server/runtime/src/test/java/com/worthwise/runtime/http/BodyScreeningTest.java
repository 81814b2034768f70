package com.worthwise.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The handler refuses a request at its second screening. */
final class BodyScreeningTest extends EmbeddedConnections {
    private int screeningCount;

    BodyScreeningTest() {
        super(16 << 20);
    }

    @Override
    public @Nullable HttpResponse screenRequest(HttpRequest head) {
        return ++screeningCount == 1 ? null : HttpRefusals.OVERLOADED;
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        return CompletableFuture.completedFuture(HttpResponse.ofText(200, ""));
    }

    @AfterEach
    void closeChannels() {
        releaseChannels();
        assertThat(memory.getUsedAmount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"plain, 1, 200", "chunked, 0, 200", "chunked, 1, 429", "gzip, 0, 200", "gzip, 1, 429"})
    void bodyWithoutALengthIsScreenedAgainOnceItIsLarge(String encoding, int excessBytes, int expectedStatus)
            throws IOException {
        String body = "a".repeat(MAX_SMALL_BODY_BYTES + excessBytes);
        String request = switch (encoding) {
            case "chunked" -> "transfer-encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
            case "gzip" -> "content-encoding: gzip\r\n" + prependLength(compressText(body));
            default -> prependLength(body);
        };
        EmbeddedChannel channel = addChannel(new HttpServerConnections(this, 10, 10));

        sendBytes(channel, "POST / HTTP/1.1\r\n" + request);

        assertThat(readResponseHead(channel)).startsWith("HTTP/1.1 " + expectedStatus);
    }

    private static String prependLength(String body) {
        return "content-length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(ISO_8859_1));
        }
        return bytes.toString(ISO_8859_1);
    }
}
