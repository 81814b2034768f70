package com.worthwise.embedder.fake;

import com.fasterxml.jackson.databind.node.TextNode;
import com.worthwise.embedder.Excerpts;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.http.HttpResponse;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One pool of the fake embedder. Without a rate limit, a request is embedded on the calling thread. With one, requests
 * wait in a bounded FIFO queue that belongs to the event loop, and get status 503 if their wait times out.
 */
final class EmbedderPool {
    private static final int MAX_QUEUED_REQUESTS = 4096;
    // Below the client's default timeout, so that an abandoned request is not embedded and counted later.
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration STALL_DURATION = Duration.ofMinutes(1);
    private static final int MAX_FAILED_REQUESTS = 64;
    private static final int BYTES_PER_TOKEN = 4;

    private final EventLoop loop;
    private final Clock clock;
    private final RandomGenerator seedSource;
    private final LongAdder inputCount = new LongAdder();
    private final LongAdder inputBytes = new LongAdder();
    private final ArrayDeque<QueuedRequest> queue = new ArrayDeque<>();
    private final ArrayDeque<EmbeddingsRequest> failedRequests = new ArrayDeque<>();
    private volatile PoolConfig config;
    private EventLoop.@Nullable ScheduledTask dequeueTask;
    private long busyUntilNanos;

    private record QueuedRequest(
            EmbeddingsRequest request, CompletableFuture<HttpResponse> response, long arrivalNanos) {}

    EmbedderPool(EventLoop loop, Clock clock, long seed, PoolConfig config) {
        this.loop = loop;
        this.clock = clock;
        this.seedSource = new SplittableRandom(seed);
        this.config = config;
        this.busyUntilNanos = clock.getMonotonicNanos();
    }

    static HttpResponse createError(int status, String message) {
        String body = "{\"error\":{\"message\":" + TextNode.valueOf(message) + ",\"code\":" + status + "}}";
        Map<String, String> headers = status == 429
                ? Map.of("content-type", "application/json", "retry-after", "1")
                : Map.of("content-type", "application/json");
        return new HttpResponse(status, headers, body.getBytes(StandardCharsets.UTF_8));
    }

    PoolConfig getConfig() {
        return config;
    }

    void setConfig(PoolConfig newConfig) {
        config = newConfig;
        loop.execute(() -> {
            busyUntilNanos = clock.getMonotonicNanos();
            drainQueue();
        });
    }

    long getInputCount() {
        return inputCount.sum();
    }

    long getInputBytes() {
        return inputBytes.sum();
    }

    CompletableFuture<HttpResponse> submitRequest(EmbeddingsRequest request) {
        CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        if (config.maxInputsPerSecond() == null) {
            serveRequest(request, response);
        } else {
            loop.execute(() -> enqueueRequest(new QueuedRequest(request, response, clock.getMonotonicNanos())));
        }
        return response.thenApply(result -> {
            if (result.status() != 200) {
                recordFailure(request);
            }
            return result;
        });
    }

    private synchronized void recordFailure(EmbeddingsRequest request) {
        if (failedRequests.size() == MAX_FAILED_REQUESTS) {
            failedRequests.remove();
        }
        failedRequests.add(request);
    }

    /** Returns true if {@code input} is an {@link Excerpts excerpt} of a text that has failed recently, and not itself such a text. */
    private boolean isExcerpt(byte[] input) {
        if (input.length > Excerpts.MAX_CODE_POINT_COUNT * Integer.BYTES) {
            return false;
        }
        String text = new String(input, StandardCharsets.UTF_8);
        synchronized (this) {
            if (Excerpts.isSubstitute(text)) {
                return !failedRequests.isEmpty();
            }
            return text.codePointCount(0, text.length()) <= Excerpts.MAX_CODE_POINT_COUNT
                    && failedRequests.stream().anyMatch(request -> request.containsText(text))
                    && failedRequests.stream()
                            .flatMap(request -> request.inputs().stream())
                            .noneMatch(failed -> Arrays.equals(failed, input));
        }
    }

    private void enqueueRequest(QueuedRequest queued) {
        if (queue.size() >= MAX_QUEUED_REQUESTS) {
            queued.response().complete(createError(429, "the queue holds " + queue.size() + " requests"));
            return;
        }
        queue.add(queued);
        if (queue.size() == 1) {
            drainQueue();
        }
    }

    /** Answers the requests that are due, and schedules itself for the next one. */
    private void drainQueue() {
        if (dequeueTask != null) {
            dequeueTask.cancel();
        }
        while (!queue.isEmpty()) {
            QueuedRequest head = queue.element();
            Double rate = config.maxInputsPerSecond();
            long startNanos = Math.max(busyUntilNanos, head.arrivalNanos());
            long deadlineNanos = head.arrivalNanos() + QUEUE_TIMEOUT.toNanos();
            boolean timesOut = rate != null && (rate == 0 || startNanos > deadlineNanos);
            double serviceNanos =
                    rate == null ? 0 : head.request().listContentInputs().size() * 1e9 / rate;
            long dueNanos = timesOut ? deadlineNanos : startNanos + (long) Math.min(serviceNanos, 1e15);
            long delayNanos = dueNanos - clock.getMonotonicNanos();
            if (delayNanos > 0) {
                dequeueTask = loop.schedule(Duration.ofNanos(delayNanos), this::drainQueue);
                return;
            }
            queue.remove();
            if (timesOut) {
                head.response().complete(createError(503, "the request timed out in the queue"));
            } else {
                busyUntilNanos = dueNanos;
                serveRequest(head.request(), head.response());
            }
        }
    }

    private void serveRequest(EmbeddingsRequest request, CompletableFuture<HttpResponse> result) {
        PoolConfig current = config;
        RandomGenerator random = new SplittableRandom(drawSeed());
        if (random.nextDouble() < current.stallRate()) {
            recordFailure(request);
            loop.schedule(STALL_DURATION, () -> result.complete(createError(503, "injected stall")));
            return;
        }
        HttpResponse response = createResponse(request, current, random);
        if (current.latencyMillis() == 0) {
            result.complete(response);
        } else {
            loop.schedule(Duration.ofNanos((long) (current.latencyMillis() * 1e6)), () -> result.complete(response));
        }
    }

    private synchronized long drawSeed() {
        return seedSource.nextLong();
    }

    private HttpResponse createResponse(EmbeddingsRequest request, PoolConfig faults, RandomGenerator random) {
        if (random.nextDouble() < faults.throttleRate()) {
            return createError(429, "injected rate limit");
        }
        String failingText = faults.failingText();
        if (random.nextDouble() < faults.errorRate() || (failingText != null && request.containsText(failingText))) {
            return createError(500, "injected error");
        }
        int dimensions = request.dimensions() + (random.nextDouble() < faults.wrongDimensionsRate() ? 1 : 0);
        List<float[]> vectors = new ArrayList<>();
        List<Integer> indexes = new ArrayList<>();
        for (byte[] input : request.inputs()) {
            indexes.add(vectors.size());
            vectors.add(FakeEmbedding.embedText(input, 0, input.length, dimensions));
        }
        for (byte[] input : request.listContentInputs()) {
            if (!isExcerpt(input)) {
                inputCount.increment();
                inputBytes.add(input.length);
            }
        }
        if (random.nextDouble() < faults.nanRate()) {
            vectors.getLast()[0] = Float.NaN;
        }
        if (random.nextDouble() < faults.shortBatchRate()) {
            indexes.removeLast();
        }
        if (random.nextDouble() < faults.shuffleRate()) {
            Collections.shuffle(indexes, random);
        }
        return HttpResponse.ofJson(200, encodeResponse(request, vectors, indexes));
    }

    private static byte[] encodeResponse(EmbeddingsRequest request, List<float[]> vectors, List<Integer> indexes) {
        ByteBuffer floats =
                ByteBuffer.allocate(vectors.getFirst().length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        byte[] base64 = new byte[Math.ceilDiv(floats.capacity(), 3) * 4];
        ByteArrayOutputStream body = new ByteArrayOutputStream(256 + vectors.size() * (base64.length + 64));
        writeText(body, "{\"object\":\"list\",\"data\":[");
        String separator = "";
        for (int index : indexes) {
            writeText(body, separator + "{\"object\":\"embedding\",\"index\":" + index + ",\"embedding\":");
            if (request.usesBase64()) {
                floats.asFloatBuffer().put(vectors.get(index));
                body.write('"');
                body.write(base64, 0, Base64.getEncoder().encode(floats.array(), base64));
                body.write('"');
            } else {
                writeText(body, Arrays.toString(vectors.get(index)));
            }
            body.write('}');
            separator = ",";
        }
        long tokenCount = Math.ceilDiv(request.countInputBytes(), BYTES_PER_TOKEN);
        writeText(
                body,
                "],\"model\":" + TextNode.valueOf(request.model()) + ",\"usage\":{\"prompt_tokens\":" + tokenCount
                        + ",\"total_tokens\":" + tokenCount + "}}");
        return body.toByteArray();
    }

    private static void writeText(ByteArrayOutputStream body, String text) {
        body.writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
