package com.worthwise.embedder.fake;

import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.SystemClock;
import com.worthwise.runtime.ThreadEventLoop;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.server.NodeServer;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the fake embedder as a process. {@code GET /metrics} gives its CPU time, for the benchmark. */
@Command(name = "fake-embedder", description = "Serve hash-based embeddings over the OpenAI protocol, for tests.")
public final class FakeEmbedderMain implements Callable<Integer> {
    private static final int MAX_THREAD_COUNT = 8;

    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "Address to listen on.")
    private String listenAddress = "";

    @Option(names = "--dimensions", paramLabel = "N", description = "Values in a vector (default: ${DEFAULT-VALUE}).")
    private int dimensions = Integer.parseInt(EmbedderSettings.DIMENSIONS.defaultValue());

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FakeEmbedderMain()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (dimensions < 1 || dimensions > EmbedderSettings.MAX_DIMENSIONS) {
            throw new IllegalArgumentException(
                    "--dimensions=" + dimensions + " is outside 1.." + EmbedderSettings.MAX_DIMENSIONS);
        }
        CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        try (ThreadEventLoop loop = new ThreadEventLoop("embedder", exitStatus::completeExceptionally);
                NetworkThreads threads = new NetworkThreads(threadCount)) {
            HttpHandler embedder = new FakeEmbedderHandler(loop, new SystemClock(), new SplittableRandom(), dimensions);
            HttpHandler handler = request -> request.uri().equals("/metrics")
                    ? CompletableFuture.completedFuture(createMetrics())
                    : embedder.handleRequest(request);
            try (var _ = new NodeServer(Addresses.resolveAddress(listenAddress), threads, null, handler, null)) {
                return exitStatus.join();
            }
        }
    }

    private static HttpResponse createMetrics() {
        Duration cpuTime = ProcessResources.getCpuTime();
        return HttpResponse.ofText(200, "process_cpu_seconds_total " + cpuTime.toMillis() / 1e3 + "\n");
    }
}
