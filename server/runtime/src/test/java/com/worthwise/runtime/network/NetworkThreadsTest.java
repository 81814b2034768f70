package com.worthwise.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NetworkThreadsTest {
    private static final long TASK_NANOS = 100_000;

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
            Semaphore finishedTasks = new Semaphore(0);
            loop.execute(new Runnable() {
                @Override
                public void run() {
                    LockSupport.parkNanos(TASK_NANOS);
                    finishedTasks.release();
                    if (!closing.isDone()) {
                        loop.execute(this);
                    }
                }
            });
            finishedTasks.acquire();
            server.accept().close();
            finishedTasks.drainPermits();
            closing.get();

            assertThat(finishedTasks.availablePermits())
                    .as("tasks before the close was read")
                    .isLessThan(500);
        }
    }
}
