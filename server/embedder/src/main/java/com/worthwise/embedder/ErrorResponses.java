package com.worthwise.embedder;

import com.worthwise.embedder.EmbeddingException.Kind;
import com.worthwise.runtime.http.HttpResponse;
import io.netty.handler.codec.DateFormatter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Classifies the error responses of embedding servers. A body is never quoted, because it can echo an input or key. */
final class ErrorResponses {
    private static final long MAX_RETRY_DELAY_MILLIS = 120_000;
    private static final int INSPECTED_BODY_BYTES = 4096;

    /** Common wordings. After a refusal in other words, the vector of the divided chunk is provisional. */
    private static final Pattern INPUT_TOO_LONG = Pattern.compile(
            "context (length|size)|too large to process|input is too long|too many tokens|less than \\d+ tokens",
            Pattern.CASE_INSENSITIVE);

    private static final Set<Integer> INPUT_STATUSES = Set.of(400, 413, 422, 424, 500);

    private ErrorResponses() {}

    static EmbeddingException classifyResponse(HttpResponse response, long wallClockMillis) {
        int status = response.status();
        String message = "embedder answered with status " + status;
        String body = new String(
                response.body(), 0, Math.min(response.body().length, INSPECTED_BODY_BYTES), StandardCharsets.UTF_8);
        if (status == 429 && body.contains("insufficient_quota")) {
            return new EmbeddingException(
                    Kind.CONFIGURATION, message + ": the account's quota is exhausted", null, status);
        }
        if (INPUT_STATUSES.contains(status) && INPUT_TOO_LONG.matcher(body).find()) {
            return new EmbeddingException(Kind.INPUT_TOO_LONG, message + ": an input is too long for the model");
        }
        if (status == 413 || (status == 429 && body.contains("Request too large"))) {
            return new EmbeddingException(
                    Kind.REQUEST_TOO_LARGE,
                    message + ": one request exceeds its " + (status == 413 ? "size limit" : "token rate limit"));
        }
        Duration retryDelay = parseRetryDelay(response.headers(), wallClockMillis);
        return switch (status) {
            case 400, 422 ->
                new EmbeddingException(
                        Kind.INPUT,
                        message + "; if every batch fails, check " + EmbedderSettings.MODEL.key() + ", "
                                + EmbedderSettings.MAX_BATCH_INPUTS.key() + ", "
                                + EmbedderSettings.ENCODING_FORMAT.key() + " and "
                                + EmbedderSettings.SEND_DIMENSIONS.key());
            // Ollama (500) and Text Embeddings Inference (424) report a model failure on one input in this way.
            case 424, 500 -> new EmbeddingException(Kind.INPUT, message, retryDelay, status);
            case 429 -> new EmbeddingException(Kind.RETRYABLE, message, retryDelay, status);
            case 408, 409 -> new EmbeddingException(Kind.RETRYABLE, message, retryDelay);
            case 401, 403 ->
                new EmbeddingException(Kind.CONFIGURATION, message + "; check " + EmbedderSettings.API_KEY_FILE.key());
            default ->
                status > 500
                        ? new EmbeddingException(Kind.RETRYABLE, message, retryDelay)
                        : new EmbeddingException(
                                Kind.CONFIGURATION, message + "; check its URL and " + EmbedderSettings.MODEL.key());
        };
    }

    private static @Nullable Duration parseRetryDelay(Map<String, String> headers, long wallClockMillis) {
        Optional<String> retryAfter = Optional.ofNullable(headers.get("retry-after"));
        return Optional.ofNullable(headers.get("retry-after-ms"))
                .flatMap(ErrorResponses::parseNumber)
                .or(() -> retryAfter.flatMap(ErrorResponses::parseNumber).map(seconds -> seconds * 1000))
                .or(() -> retryAfter.map(DateFormatter::parseHttpDate).map(date ->
                        (double) (date.toInstant().toEpochMilli() - wallClockMillis)))
                .map(millis -> Duration.ofMillis(Math.clamp(millis.longValue(), 0, MAX_RETRY_DELAY_MILLIS)))
                .orElse(null);
    }

    private static Optional<Double> parseNumber(String text) {
        return text.matches("\\d+(\\.\\d+)?") ? Optional.of(Double.valueOf(text)) : Optional.empty();
    }
}
