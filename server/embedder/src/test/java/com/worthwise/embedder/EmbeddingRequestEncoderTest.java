package com.worthwise.embedder;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmbeddingRequestEncoderTest {
    private static final int[] CODE_POINTS =
            "abc /\"\\\n\t\r\0\u001f\u007fé日😀".codePoints().toArray();

    @Test
    void encodesRandomTextsAsJacksonDoes() throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        EmbeddingRequestEncoder encoder = new EmbeddingRequestEncoder("a \"model\"", 8, "base64");
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            List<String> texts = IntStream.range(0, 1 + random.nextInt(4))
                    .mapToObj(_ -> createText(random))
                    .toList();

            byte[] body = encoder.encodeRequest(
                    texts.stream().map(ByteString::copyFromUtf8).toList());

            JsonNode expected = mapper.valueToTree(
                    Map.of("model", "a \"model\"", "encoding_format", "base64", "dimensions", 8, "input", texts));
            assertThat(mapper.readTree(body)).isEqualTo(expected);
            assertThat(body).endsWith(']', '}');
        }
    }

    private static String createText(Random random) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(40), 0, CODE_POINTS.length)
                .forEach(index -> text.appendCodePoint(CODE_POINTS[index]));
        return text.toString();
    }
}
