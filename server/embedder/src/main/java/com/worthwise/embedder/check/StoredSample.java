package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;

/** The {@code text} of a stored chunk. {@code scorer} returns the cosine of a vector with its stored vector. */
public record StoredSample(ByteString text, ToDoubleFunction<float[]> scorer) {
    /** The vector replicas of a node. */
    public interface Source {
        Source NONE = () -> CompletableFuture.completedFuture(List.of());

        /** Returns a few random chunks, or none if the node has no vector. Fails if their texts are unavailable. */
        CompletableFuture<List<StoredSample>> readSamples();

        /** The same for all nodes. Returns no chunk only if every shard has answered that it has none. */
        default CompletableFuture<List<StoredSample>> readClusterSamples() {
            return readSamples();
        }
    }
}
