package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The base of a decorator: it passes every call to another embedder. */
public abstract class ForwardingEmbedder implements Embedder {
    private final Embedder delegate;

    protected ForwardingEmbedder(Embedder delegate) {
        this.delegate = delegate;
    }

    @Override
    public final CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts) {
        return embedTexts(texts, Map.of());
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        return delegate.embedTexts(texts, traceHeaders);
    }

    @Override
    public boolean mayHaveTruncated(ByteString text) {
        return delegate.mayHaveTruncated(text);
    }

    @Override
    public boolean exceedsInputLimit(ByteString text) {
        return delegate.exceedsInputLimit(text);
    }

    @Override
    public boolean skipsModelCheck() {
        return delegate.skipsModelCheck();
    }

    @Override
    public CompletableFuture<?> checkModelLate() {
        return delegate.checkModelLate();
    }

    @Override
    public String getModel() {
        return delegate.getModel();
    }

    @Override
    public int getDimensions() {
        return delegate.getDimensions();
    }

    @Override
    public int getMaxBatchInputs() {
        return delegate.getMaxBatchInputs();
    }

    @Override
    public int getMaxBatchBytes() {
        return delegate.getMaxBatchBytes();
    }
}
