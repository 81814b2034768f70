package com.worthwise.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyBufferTest {
    private static final int BODY_BYTES = 1_200_000;

    /** The old array is not charged during its copy. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 6000, 60_000})
    void copiesAtMostHalfOfTheDeclaredLength(int partBytes) {
        BodyBuffer buffer = new BodyBuffer(BODY_BYTES);
        int capacity = 0;
        while (buffer.getLength() < BODY_BYTES) {
            int growthBytes = buffer.computeGrowth(partBytes);
            if (growthBytes > 0) {
                assertThat(capacity).isLessThanOrEqualTo(BODY_BYTES / 2);
            }
            capacity += growthBytes;
            buffer.appendContent(Unpooled.wrappedBuffer(new byte[partBytes]));
            assertThat(capacity).isBetween(buffer.getLength(), 2 * buffer.getLength());
        }
        assertThat(capacity).isEqualTo(BODY_BYTES);
    }
}
