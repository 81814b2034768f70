package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the byte-wise reading and writing of strings with Jackson's. */
final class JsonStringsTest {
    private static final List<String> VALID_PIECES = List.of(
            "a",
            "word ",
            "eight by",
            "!#[]",
            "\177",
            "é",
            "¢ܐ",
            "語",
            "😀",
            "\\n",
            "\\r",
            "\\t",
            "\\b",
            "\\f",
            "\\/",
            "\\\\",
            "\\\"",
            "\\u0000",
            "\\u007f",
            "\\u0080",
            "\\u07FF",
            "\\u0800",
            "\\uffff",
            "\\ud83d\\uDE00",
            "\\udbff\\udfff");
    private static final List<String> INVALID_PIECES = List.of(
            "\n", "\0", "\037", "\"", "\\", "\\x", "\\é", "\\u12", "\\u12g4", "\\ud83d", "\\ude00", "\\ud83d\\n");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void readsTheSameTextOrErrorAsTheDecodingParser() {
        int errorCount = 0;
        for (int sample = 0; sample < 20_000; sample++) {
            StringBuilder body = new StringBuilder("{\"first\":\"");
            for (int count = random.nextInt(12); count > 0; count--) {
                List<String> pieces = random.nextInt(16) == 0 ? INVALID_PIECES : VALID_PIECES;
                body.append(pieces.get(random.nextInt(pieces.size())));
            }
            body.append(random.nextInt(10) == 0 ? "" : "\",\"second\":\"b\"}");

            List<Object> expected = parseBody(body.toString(), false);
            assertThat(parseBody(body.toString(), true)).as("%s", body).isEqualTo(expected);
            errorCount += expected.getLast() instanceof String ? 1 : 0;
        }
        assertThat(errorCount).isBetween(2000, 10_000);
    }

    @Test
    void writtenTextParsesToTheOriginal() throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        for (int sample = 0; sample < 5000; sample++) {
            StringBuilder text = new StringBuilder();
            for (int count = random.nextInt(40); count > 0; count--) {
                text.appendCodePoint(random.nextInt(random.nextInt(4) == 0 ? 0xD800 : 0x80));
            }

            byte[] body = JsonOutput.encodeObject(
                    json -> JsonOutput.writeTextField(json, "text", ByteString.copyFromUtf8(text.toString())));

            assertThat(mapper.readTree(body).path("text").asText()).isEqualTo(text.toString());
        }
    }

    /** Returns the values of the fields, followed by the message of the error if there is one. */
    private static List<Object> parseBody(String body, boolean asBytes) {
        List<Object> results = new ArrayList<>();
        try {
            JsonInput.parseBody(
                    body.getBytes(UTF_8),
                    _ -> {},
                    (input, name) -> results.add(
                            asBytes
                                    ? ByteString.copyFrom(input.readUtf8(name, 1000))
                                    : ByteString.copyFromUtf8(input.readString(name))));
        } catch (ApiException e) {
            results.add(String.valueOf(e.getMessage()));
        }
        return results;
    }
}
