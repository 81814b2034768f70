package com.worthwise.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.worthwise.client.ApiRequest.Effect;
import com.worthwise.client.model.Problem;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends requests to the gateways in turn, avoids those that failed recently, and applies the retry rules. */
final class GatewayPool implements AutoCloseable {
    private static final Duration AVOIDANCE_PERIOD = Duration.ofSeconds(5);
    private static final Duration SLOW_FAILURE = Duration.ofSeconds(1);

    private static final Set<String> UNAVAILABLE_CODES = Set.of("unavailable", "version_not_searchable");
    private static final String UNKNOWN_ENDPOINT = "unknown_endpoint";

    /** The outcome of one attempt: exactly one of {@code value} and {@code problem} is null. */
    record Attempt<T>(
            @Nullable T value,
            @Nullable Problem problem,
            Duration retryAfter,
            @Nullable Exception cause,
            HttpHeaders headers) {
        static <T> Attempt<T> ofFailure(Problem problem, @Nullable Exception cause) {
            return new Attempt<>(null, problem, Duration.ZERO, cause, HttpHeaders.of(Map.of(), (_, _) -> true));
        }

        @Nullable
        String findRequestId() {
            return headers.firstValue(TraceHeaders.REQUEST_ID).orElse(null);
        }

        /** Returns whether the failure is one of configuration, which no retry can fix. */
        boolean isCertificateRejected() {
            return cause instanceof SSLHandshakeException && hasCertificateCause(cause);
        }

        private static boolean hasCertificateCause(@Nullable Throwable error) {
            return error != null && (error instanceof CertificateException || hasCertificateCause(error.getCause()));
        }
    }

    private final HttpClient httpClient;
    private final ObjectReader responseReader;
    private final List<String> gatewayUrls;
    private final String authorization;
    private final Duration requestTimeout;
    private final Supplier<Backoff> backoffFactory;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicLongArray avoidedUntilNanos;
    private final DeletedVersions deletedVersions = new DeletedVersions();

    GatewayPool(
            HttpClient httpClient,
            ObjectReader responseReader,
            List<String> gatewayUrls,
            String apiKey,
            Duration requestTimeout,
            Supplier<Backoff> backoffFactory) {
        this.httpClient = httpClient;
        this.responseReader = responseReader;
        this.gatewayUrls = gatewayUrls;
        this.authorization = "Bearer " + apiKey;
        this.requestTimeout = requestTimeout;
        this.backoffFactory = backoffFactory;
        avoidedUntilNanos = new AtomicLongArray(gatewayUrls.size());
        for (int index = 0; index < gatewayUrls.size(); index++) {
            avoidedUntilNanos.set(index, System.nanoTime());
        }
    }

    DeletedVersions getDeletedVersions() {
        return deletedVersions;
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    Backoff createBackoff() {
        return backoffFactory.get();
    }

    /** Sends {@code request} until it succeeds or no retry is permitted. */
    <T> T sendRequest(ApiRequest request, Class<T> responseType) {
        return Objects.requireNonNull(sendUntilSuccess(request, responseType).value());
    }

    /** The same, but returns the successful attempt, which has the headers of the response. */
    <T> Attempt<T> sendUntilSuccess(ApiRequest request, Class<T> responseType) {
        Backoff backoff = createBackoff();
        boolean mayHaveApplied = false;
        while (true) {
            Attempt<T> attempt = sendOnce(request, responseType, backoff);
            Problem problem = attempt.problem();
            if (problem == null) {
                return attempt;
            }
            boolean retry = !attempt.isCertificateRejected() && isRetrySafe(problem, request.effect());
            if (!retry || !backoff.sleepBeforeRetry(attempt.retryAfter())) {
                throw new WorthwiseException(
                        mayHaveApplied ? describeFailedResend(problem) : problem,
                        attempt.cause(),
                        attempt.findRequestId());
            }
            mayHaveApplied |= request.effect() != Effect.READ && problem.isOutcomeUnknown();
        }
    }

    static boolean isRetrySafe(Problem problem, Effect effect) {
        return problem.isRefusal() || (problem.isOutcomeUnknown() && effect != Effect.WRITE);
    }

    /** A resend's error says nothing about the earlier attempt, so the outcome remains unknown. */
    static Problem describeFailedResend(Problem problem) {
        return problem.isOutcomeUnknown()
                ? problem
                : Problem.ofUnknownOutcome(
                        "an earlier attempt may have taken effect; its resend got " + problem.status() + " "
                                + problem.code() + ": " + problem.detail(),
                        problem.retryable());
    }

    /** Delivers {@code request} at most once. Gateways that accept no connection are skipped. */
    <T> Attempt<T> sendOnce(ApiRequest request, Class<T> responseType, Backoff backoff) {
        List<Integer> indexes = orderGateways(backoff);
        for (int attemptCount = 1; ; attemptCount++) {
            int index = indexes.get(attemptCount - 1);
            String url = gatewayUrls.get(index);
            Duration timeout = backoff.computeAttemptTimeout(request, requestTimeout, gatewayUrls.size());
            long startNanos = System.nanoTime();
            try {
                HttpResponse<ResponseBody> response =
                        httpClient.send(buildRequest(url, request, timeout), _ -> new ResponseBody());
                byte[] body = response.body().readBytes(startNanos + timeout.toNanos());
                long elapsedNanos = System.nanoTime() - startNanos;
                boolean failed = response.statusCode() >= 500;
                if (failed) {
                    backoff.recordFailure(index, false);
                }
                // A gateway that is cut off fails slowly, and one that is stopping closes its connections.
                if ((failed && elapsedNanos >= SLOW_FAILURE.toNanos())
                        || response.headers().allValues("Connection").contains("close")) {
                    avoidGateway(index);
                }
                return decodeResponse(url, request, response, body, responseType);
            } catch (ConnectException | HttpConnectTimeoutException | SSLHandshakeException e) {
                avoidGateway(index);
                if (attemptCount == gatewayUrls.size()) {
                    String reason = e.getMessage() == null ? "" : ": " + e.getMessage();
                    return Attempt.ofFailure(
                            Problem.ofUnavailable("cannot connect to " + String.join(", ", gatewayUrls) + reason), e);
                }
            } catch (IOException e) {
                avoidGateway(index);
                backoff.recordFailure(index, e instanceof HttpTimeoutException);
                return Attempt.ofFailure(describeLostResponse(request, "no valid response from " + url + ": " + e), e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return Attempt.ofFailure(describeLostResponse(request, "interrupted while waiting for " + url), e);
            }
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    /** Returns all indexes, starting with the next in turn. Gateways that failed this request, or recently, come last. */
    private List<Integer> orderGateways(Backoff backoff) {
        int startIndex = Math.floorMod(nextIndex.getAndIncrement(), gatewayUrls.size());
        long nowNanos = System.nanoTime();
        int[] ranks = new int[gatewayUrls.size()];
        Arrays.setAll(
                ranks,
                index -> 2 * backoff.getFailureCount(index) + (nowNanos - avoidedUntilNanos.get(index) < 0 ? 1 : 0));
        return IntStream.range(startIndex, startIndex + ranks.length)
                .mapToObj(index -> index % ranks.length)
                .sorted(Comparator.comparingInt(index -> ranks[index]))
                .toList();
    }

    private void avoidGateway(int index) {
        avoidedUntilNanos.set(index, System.nanoTime() + AVOIDANCE_PERIOD.toNanos());
    }

    private HttpRequest buildRequest(String gatewayUrl, ApiRequest request, Duration timeout) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(gatewayUrl + request.path()))
                .timeout(timeout)
                .header("Authorization", authorization);
        // With this header, a gateway refuses a path in which a proxy has resolved an ID such as "x/../keep".
        String path = request.path().split("\\?", 2)[0];
        if (path.contains("%2F") || path.contains("/.")) {
            builder.header("Worthwise-Path", path);
        }
        if (request.ifVersion() != null) {
            builder.header("If-Match", "\"" + request.ifVersion() + "\"");
        }
        if (request.maxOverwrittenVersion() != null) {
            builder.header(
                    "Worthwise-Max-Overwritten-Version",
                    request.maxOverwrittenVersion().toString());
        }
        if (request.trace().requestId() != null) {
            builder.header(TraceHeaders.REQUEST_ID, request.trace().requestId());
        }
        if (request.trace().traceparent() != null) {
            builder.header("traceparent", request.trace().traceparent());
        }
        if (request.body() == null) {
            return builder.method(request.method(), HttpRequest.BodyPublishers.noBody())
                    .build();
        }
        return builder.header("Content-Type", "application/json")
                .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
                .build();
    }

    private <T> Attempt<T> decodeResponse(
            String url, ApiRequest request, HttpResponse<?> response, byte[] body, Class<T> responseType)
            throws IOException {
        int status = response.statusCode();
        Duration retryAfter = response.headers()
                .firstValue("Retry-After")
                .filter(value -> value.matches("\\d{1,6}"))
                .map(value -> Duration.ofSeconds(Long.parseLong(value)))
                .orElse(Duration.ZERO);
        if (status / 100 == 2) {
            byte[] json = status == 204 ? new byte[] {'{', '}'} : body;
            return new Attempt<>(
                    responseReader.readValue(json, responseType), null, retryAfter, null, response.headers());
        }
        if (response.headers().firstValue("Content-Type").orElse("").startsWith("application/problem+json")) {
            Problem problem = parseGatewayProblem(status, body);
            if (problem != null) {
                return new Attempt<>(null, problem, retryAfter, null, response.headers());
            }
        }
        // A proxy can answer 503 after it forwarded the request, so only a gateway's own 503 is a refusal.
        String detail = url + " answered " + status
                + (status == 413
                        ? "; raise the limit of its proxy on request bodies"
                        : " without a problem document of a gateway");
        Problem problem = status >= 500
                ? describeLostResponse(request, detail)
                : new Problem(status, "unexpected_response", detail, status == 429, null);
        return new Attempt<>(null, problem, retryAfter, null, response.headers());
    }

    /** Returns null unless {@code body} has a gateway's fields. The media type is a standard, which proxies use too. */
    private static @Nullable Problem parseGatewayProblem(int status, byte[] body) {
        try {
            JsonNode fields = Json.MAPPER.readTree(body);
            if (fields.path("status").intValue() != status
                    || !fields.path("code").isTextual()
                    || !fields.path("detail").isTextual()) {
                return null;
            }
            Problem problem = Json.MAPPER.treeToValue(fields, Problem.class);
            if (fields.path(UNKNOWN_ENDPOINT).booleanValue()) {
                return new Problem(status, UNKNOWN_ENDPOINT, problem.detail(), false, null);
            }
            // These two statuses say that nothing was written, and that a document is absent.
            return switch (status) {
                case 503 -> problem.retryable() && UNAVAILABLE_CODES.contains(problem.code()) ? problem : null;
                case 404 -> fields.path("retryable").isBoolean() ? problem : null;
                default -> problem;
            };
        } catch (IOException _) {
            return null;
        }
    }

    private static Problem describeLostResponse(ApiRequest request, String detail) {
        return request.effect() == Effect.READ
                ? Problem.ofUnavailable(detail)
                : Problem.ofUnknownOutcome(detail, request.effect() != Effect.WRITE);
    }
}
