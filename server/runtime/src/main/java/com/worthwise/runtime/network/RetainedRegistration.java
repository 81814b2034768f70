package com.worthwise.runtime.network;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in the epoll set while it waits for no event, as after the peer has closed its side. Netty 4.2.21
 * removes it and does not add it again, so the next write that fills the send buffer would fail with ENOENT.
 */
record RetainedRegistration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps ops) {
        // Edge-triggered, because epoll reports a hang-up without being asked.
        return delegate.submit(ops instanceof EpollIoOps events && events.value() == 0 ? EpollIoOps.EPOLLET : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
    public <T> T attachment() {
        return delegate.attachment();
    }

    @Override
    public boolean isValid() {
        return delegate.isValid();
    }

    @Override
    public boolean cancel() {
        return delegate.cancel();
    }
}
