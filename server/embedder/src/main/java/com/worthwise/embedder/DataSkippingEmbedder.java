package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.EncodedData;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Sends no {@link EncodedData} to the model. A text that is only data gets a fixed random vector, which is nearly
 * orthogonal to every query, so that the stores need no kind of chunk without a vector. Thread-safe.
 */
public final class DataSkippingEmbedder extends ForwardingEmbedder {
    private final float[] placeholderVector;

    public DataSkippingEmbedder(Embedder delegate) {
        super(delegate);
        placeholderVector = new float[delegate.getDimensions()];
        RandomGenerator random = new SplittableRandom(1);
        for (int index = 0; index < placeholderVector.length; index++) {
            placeholderVector[index] = (float) ((random.nextBoolean() ? 1 : -1) / Math.sqrt(placeholderVector.length));
        }
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts) {
        List<ByteString> remainders =
                texts.stream().map(EncodedData::removeData).toList();
        List<ByteString> inputs =
                remainders.stream().filter(text -> !text.isEmpty()).toList();
        CompletableFuture<List<float[]>> result =
                inputs.isEmpty() ? CompletableFuture.completedFuture(List.of()) : super.embedTexts(inputs);
        return inputs.size() == texts.size()
                ? result
                : result.thenApply(vectors -> {
                    Iterator<float[]> embedded = vectors.iterator();
                    return remainders.stream()
                            .map(text -> text.isEmpty() ? placeholderVector.clone() : embedded.next())
                            .toList();
                });
    }

    @Override
    public boolean exceedsInputLimit(ByteString text) {
        return super.exceedsInputLimit(text) && super.exceedsInputLimit(EncodedData.removeData(text));
    }
}
