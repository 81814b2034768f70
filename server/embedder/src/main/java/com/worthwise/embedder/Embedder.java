package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An embedding model. Thread-safe. It neither queues nor retries: the caller bounds its concurrent calls. */
public interface Embedder {
    /**
     * Embeds {@code texts} in one request. The future may complete on a network thread.
     *
     * @param texts 1 to {@link #getMaxBatchInputs} non-empty UTF-8 texts; if there are several, their total size is at
     *     most {@link #getMaxBatchBytes}
     * @return one vector for each text, in order, each of {@link #getDimensions} finite values and of unit length, or a
     *     failure with an {@link EmbeddingException}
     */
    CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts);

    /** The same, with {@code traceHeaders} added to the HTTP request that carries {@code texts}. */
    default CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        return embedTexts(texts);
    }

    /** Returns true if the server is known to truncate {@code text}, so {@link #embedTexts} would refuse it as too long. */
    default boolean exceedsInputLimit(ByteString text) {
        return false;
    }

    /** Returns true if the vector just returned for {@code text} may omit its end, because measuring the input limit failed. */
    default boolean mayHaveTruncated(ByteString text) {
        return false;
    }

    /** Returns true if a call now would not be compared with the model of the stored vectors, because none is known. */
    default boolean skipsModelCheck() {
        return false;
    }

    /** Makes the check that an earlier call has skipped, once stored chunks were found. Fails only with {@code MODEL_MISMATCH}. */
    default CompletableFuture<?> checkModelLate() {
        return CompletableFuture.completedFuture(true);
    }

    String getModel();

    int getDimensions();

    int getMaxBatchInputs();

    int getMaxBatchBytes();
}
