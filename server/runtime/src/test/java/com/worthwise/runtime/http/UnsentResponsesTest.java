package com.worthwise.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class UnsentResponsesTest {
    private final UnsentResponses responses = new UnsentResponses(100);

    @Test
    void closesTheConnectionThatHasWaitedLongest() {
        ChannelPromise sent = startWrite(40);
        ChannelPromise oldest = startWrite(40);
        sent.setSuccess();
        ChannelPromise second = startWrite(40);
        assertThat(oldest.channel().isOpen()).isTrue();

        ChannelPromise newest = startWrite(40);

        assertThat(oldest.channel().isOpen()).isFalse();
        assertThat(sent.channel().isOpen()).isTrue();
        assertThat(second.channel().isOpen()).isTrue();
        assertThat(newest.channel().isOpen()).isTrue();
    }

    private ChannelPromise startWrite(int responseBytes) {
        ChannelPromise write = new EmbeddedChannel().newPromise();
        responses.trackWrite(write, responseBytes);
        return write;
    }
}
