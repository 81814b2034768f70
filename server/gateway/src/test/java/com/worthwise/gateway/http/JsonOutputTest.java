package com.worthwise.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
    @Test
    void allocatesALargeResponseOnce() {
        String text = "a".repeat(8 << 20);
        ByteString utf8 = ByteString.copyFromUtf8(text);
        JsonOutput.FieldWriter writer = json -> JsonOutput.writeTextField(json, "text", utf8);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        // This call also loads the classes.
        assertThat(JsonOutput.createResponse(200, writer).body())
                .isEqualTo(("{\"text\":\"" + text + "\"}").getBytes(UTF_8));

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        JsonOutput.createResponse(200, writer);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(allocatedBytes).isLessThan(utf8.size() * 5L / 4);
    }
}
