package com.worthwise.vector;

import com.worthwise.embedder.check.StoredSample;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.embedding.EmbeddingContext;
import com.worthwise.vector.extent.ExtentContext;
import com.worthwise.vector.search.SearchContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the vector replicas of one embedder share on a node. Thread-safe. */
public final class VectorModel {
    final EmbeddingContext embedding;
    final SearchContext search;
    final ExtentContext extents;
    final ModelSamples samples;
    private final String modelName;
    private volatile Supplier<@Nullable String> modelMismatch = () -> null;

    VectorModel(
            String modelName,
            EmbeddingContext embedding,
            SearchContext search,
            ExtentContext extents,
            OpenStores openStores) {
        this.modelName = modelName;
        this.embedding = embedding;
        this.search = search;
        this.extents = extents;
        samples = new ModelSamples(embedding, openStores);
    }

    /** Refuses the vectors of text queries while {@code cause} returns a description of a model mismatch. */
    public void refuseTextQueriesWhile(Supplier<@Nullable String> cause) {
        modelMismatch = cause;
    }

    public StoredSample.Source getSampleSource() {
        return samples;
    }

    /** Throws REJECTED unless the query of {@code request} can be compared with this model's vectors. */
    void validateQuery(SearchVectorsRequest request) {
        // Only a query that a gateway has embedded names a model.
        String mismatch = request.getModel().isEmpty() ? null : modelMismatch.get();
        if (mismatch != null) {
            throw new RpcException(RpcStatus.REJECTED, mismatch);
        }
        int queryBytes = request.getQueryVector().size();
        boolean otherModel =
                !request.getModel().isEmpty() && !request.getModel().equals(modelName);
        if (request.getCandidateCount() > 0
                && (otherModel || queryBytes != search.codec().getDimensions() * Float.BYTES)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the query has model=" + request.getModel() + " dimensions=" + queryBytes / Float.BYTES
                            + ", but the vectors have " + embedding.model().description());
        }
    }
}
