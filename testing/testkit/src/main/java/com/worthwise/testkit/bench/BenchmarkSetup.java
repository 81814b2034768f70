package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.TrafficShape;

/** The parameters that all workers and runs of one benchmark share. */
public record BenchmarkSetup(CorpusShape corpus, TrafficShape traffic, int dimensions) {
    static final int REFERENCE_DIMENSIONS = 768;

    /** Returns whether only the seed, the size and the workspace IDs can differ from the reference workload. */
    boolean matchesReference() {
        return corpus.equals(CorpusShape.createReference(corpus.seed(), corpus.workspacePrefix(), corpus.chunkCount()))
                && traffic.equals(TrafficShape.REFERENCE)
                && dimensions == REFERENCE_DIMENSIONS;
    }
}
