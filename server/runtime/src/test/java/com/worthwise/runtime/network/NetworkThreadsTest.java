package com.worthwise.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NetworkThreadsTest {
    @Test
    @Timeout(60)
    void poolsReceiveBuffersWithTheHeapOfASmallNode() throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx512m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        AllocationCounter.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(process.inputReader().readAllLines())
                .containsAnyOf("nativeAllocationCount=0", "nativeAllocationCount=1");
    }

    /** Prints the number of native allocations behind 32 receive buffers of a connection. */
    static final class AllocationCounter {
        private AllocationCounter() {}

        static void main() throws Exception {
            BufferPoolMXBean directBuffers = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                    .filter(pool -> pool.getName().equals("direct"))
                    .findFirst()
                    .orElseThrow();
            try (NetworkThreads threads = new NetworkThreads(1);
                    ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                ByteBufAllocator allocator = threads.connect(
                                threads.getGroup().next(),
                                (InetSocketAddress) server.getLocalSocketAddress(),
                                new ChannelInboundHandlerAdapter())
                        .get()
                        .alloc();
                long initialCount = directBuffers.getCount();
                List<ByteBuf> buffers = Stream.generate(() -> allocator.ioBuffer(32 << 10))
                        .limit(32)
                        .toList();
                System.out.println("nativeAllocationCount=" + (directBuffers.getCount() - initialCount));
                buffers.forEach(ByteBuf::release);
            }
        }
    }

    /** A slower machine only lowers the count, because each task takes at least 0.1 ms of the quantum. */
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
                    Thread.sleep(0, 100_000);
                    if (!closing.isDone()) {
                        taskCount.incrementAndGet();
                        loop.submit(this);
                    }
                    return null;
                }
            });
            closing.get();

            assertThat(taskCount.get()).as("tasks before the close was read").isLessThan(500);
        }
    }
}
