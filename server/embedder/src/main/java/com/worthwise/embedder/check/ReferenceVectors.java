package com.worthwise.embedder.check;

import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.runtime.settings.Settings;

/** Compares the reference vectors of two {@link ModelRecord}s, such as those of a cluster and of a backup. */
public final class ReferenceVectors {
    private ReferenceVectors() {}

    /** Applies the tolerance that {@code settings} has for the embedder of {@code own}. */
    public static boolean isSameModel(Settings settings, ModelRecord own, ModelRecord other) {
        float[] vector = new float[other.getReferenceVectorCount()];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = other.getReferenceVector(index);
        }
        return vector.length == own.getReferenceVectorCount()
                && ModelVerifier.computeSimilarity(own, vector)
                        >= ModelVerifier.computeThreshold(
                                ModelVerifier.readMinSimilarity(settings, own.getEmbedder()),
                                own,
                                other.getServedModel());
    }
}
