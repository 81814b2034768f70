package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.ForwardingEmbedder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Fails with {@code INPUT_TOO_LONG} where the server would silently ignore the end of a text, so that the caller divides
 * it. The limit is measured after the server has accepted a text of a new size, and before that text's vector is
 * returned. Thread-safe.
 */
public final class TruncationCheckingEmbedder extends ForwardingEmbedder {
    private final InputLimit tokenLimit;
    private final InputLimit byteLimit;

    public TruncationCheckingEmbedder(ModelCheckingEmbedder delegate) {
        super(delegate);
        tokenLimit = new InputLimit(InputLimit.Unit.TOKENS, delegate.getCheckRequests());
        byteLimit = new InputLimit(InputLimit.Unit.BYTES, delegate.getCheckRequests());
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        if (hasLongText(texts)) {
            return createLengthFailure();
        }
        return super.embedTexts(texts, traceHeaders)
                .thenCompose(
                        vectors -> CompletableFuture.allOf(tokenLimit.measureFor(texts), byteLimit.measureFor(texts))
                                .thenCompose(_ -> hasLongText(texts)
                                        ? createLengthFailure()
                                        : CompletableFuture.completedFuture(vectors)));
    }

    @Override
    public boolean mayHaveTruncated(ByteString text) {
        return byteLimit.mayBeExceededBy(text) || tokenLimit.mayBeExceededBy(text);
    }

    @Override
    public boolean exceedsInputLimit(ByteString text) {
        return byteLimit.isExceededBy(text) || tokenLimit.isExceededBy(text);
    }

    private boolean hasLongText(List<ByteString> texts) {
        for (ByteString text : texts) {
            if (exceedsInputLimit(text)) {
                return true;
            }
        }
        return false;
    }

    private static CompletableFuture<List<float[]>> createLengthFailure() {
        return CompletableFuture.failedFuture(new EmbeddingException(
                EmbeddingException.Kind.INPUT_TOO_LONG, "an input is longer than the embedder reads"));
    }
}
