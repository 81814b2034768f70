package com.worthwise.embedder;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.EncodedData;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends no {@link EncodedData} to the model. A text that is only data gets a placeholder vector, which is nearly
 * orthogonal to those of the model, so that the stores need no kind of chunk without a vector. Thread-safe.
 */
public final class DataSkippingEmbedder extends ForwardingEmbedder {
    /** One sign in this many of a placeholder depends on its text. */
    private static final int TEXT_SIGN_INTERVAL = 16;

    public DataSkippingEmbedder(Embedder delegate) {
        super(delegate);
    }

    @Override
    public CompletableFuture<List<float[]>> embedTexts(List<ByteString> texts, Map<String, String> traceHeaders) {
        List<ByteString> remainders = new ArrayList<>(texts.size());
        List<ByteString> inputs = new ArrayList<>(texts.size());
        for (ByteString text : texts) {
            ByteString remainder = EncodedData.removeData(text);
            remainders.add(remainder);
            if (!remainder.isEmpty()) {
                inputs.add(remainder);
            }
        }
        CompletableFuture<List<float[]>> result = inputs.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : super.embedTexts(inputs, traceHeaders);
        return inputs.size() == texts.size()
                ? result
                : result.thenApply(vectors -> {
                    Iterator<float[]> embedded = vectors.iterator();
                    return IntStream.range(0, texts.size())
                            .mapToObj(index -> remainders.get(index).isEmpty()
                                    ? createPlaceholder(texts.get(index))
                                    : embedded.next())
                            .toList();
                });
    }

    @Override
    public boolean mayHaveTruncated(ByteString text) {
        return super.mayHaveTruncated(text) && super.mayHaveTruncated(EncodedData.removeData(text));
    }

    @Override
    public boolean exceedsInputLimit(ByteString text) {
        return super.exceedsInputLimit(text) && super.exceedsInputLimit(EncodedData.removeData(text));
    }

    /**
     * Most signs are the same for every text, so that the best of many placeholders scores little above one of them. The
     * others let a query that is a chunk's own text find that chunk.
     */
    private float[] createPlaceholder(ByteString text) {
        RandomGenerator commonSigns = new SplittableRandom(1);
        RandomGenerator textSigns = new SplittableRandom(
                ChunkHash.hashText(text.toByteArray(), 0, text.size()).low());
        float[] vector = new float[getDimensions()];
        float magnitude = (float) (1 / Math.sqrt(vector.length));
        for (int index = 0; index < vector.length; index++) {
            vector[index] =
                    commonSigns.nextBoolean() == (textSigns.nextInt(TEXT_SIGN_INTERVAL) == 0) ? magnitude : -magnitude;
        }
        return vector;
    }
}
