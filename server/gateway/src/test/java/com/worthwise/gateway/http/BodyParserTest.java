package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class BodyParserTest {
    /** A parser that returns the string of an earlier request has kept it. */
    @Test
    void retainsNoFieldNameOfAnEarlierRequest() throws IOException {
        for (String name : new String[] {"a", "größe", "n".repeat(48_000)}) {
            String first = parseFieldName(name);

            assertThat(parseFieldName(name)).isEqualTo(name).isNotSameAs(first);
        }
    }

    private static String parseFieldName(String name) throws IOException {
        try (BodyParser parser = BodyParser.createParser(("{\"" + name + "\": 1}").getBytes(UTF_8))) {
            parser.nextToken();
            return parser.nextFieldName();
        }
    }
}
