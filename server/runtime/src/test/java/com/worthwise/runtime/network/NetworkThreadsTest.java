package com.worthwise.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NetworkThreadsTest {
    /** A slower machine only lowers the count, because each task takes at least 0.35 ms of the quantum. */
    @Test
    @Timeout(30)
    void pollsItsSocketsAlthoughTasksKeepArriving() throws Exception {
        try (NetworkThreads threads = new NetworkThreads(1);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            EventLoop loop = threads.getGroup().next();
            var closing = threads.connect(
                            loop,
                            (InetSocketAddress) server.getLocalSocketAddress(),
                            new ChannelInboundHandlerAdapter())
                    .get()
                    .closeFuture();
            Socket peer = server.accept();
            AtomicInteger taskCount = new AtomicInteger();
            loop.submit(new Callable<Void>() {
                @Override
                public Void call() throws Exception {
                    peer.close();
                    Thread.sleep(0, 350_000);
                    if (!closing.isDone()) {
                        taskCount.incrementAndGet();
                        loop.submit(this);
                    }
                    return null;
                }
            });
            closing.get();

            // Netty checks the quantum after every 64 tasks.
            assertThat(taskCount.get()).as("tasks before the close was read").isLessThanOrEqualTo(3 * 64);
        }
    }
}
