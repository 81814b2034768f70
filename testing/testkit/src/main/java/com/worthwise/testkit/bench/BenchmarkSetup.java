package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.CorpusShape;
import com.worthwise.testkit.workload.TrafficShape;

/**
 * The parameters that all workers and runs of one benchmark share.
 *
 * @param age the number of edits for each page that precede the first run
 */
public record BenchmarkSetup(CorpusShape corpus, TrafficShape traffic, int dimensions, double age) {
    static final int REFERENCE_DIMENSIONS = 768;

    public BenchmarkSetup {
        CorpusShape.requireRange("--age", age, 0, 1000);
    }

    /** Returns whether only the seed, the size and the workspace prefix can differ from the reference workload. */
    boolean matchesReference() {
        return matchesProfile(Profile.REFERENCE, CorpusShape.REFERENCE_LARGE_WORKSPACE_SHARE);
    }

    /** The same for the production profile, in which the size of the large workspace is free too. */
    boolean matchesProduction() {
        return matchesProfile(Profile.PRODUCTION, corpus.largeWorkspaceShare());
    }

    /** Returns the size of all copies, by a linear fit to 725 bytes for a narrow chunk and 3,700 for a reference one. */
    double estimateDiskBytes() {
        int textBytes = switch (corpus.textStyle()) {
            case NARROW -> 40;
            case SHORT -> 680;
            case REFERENCE, PROSE -> 1360;
        };
        return corpus.chunkCount() * (650 + 2.2 * dimensions + textBytes);
    }

    private boolean matchesProfile(Profile profile, double largeWorkspaceShare) {
        return corpus.equals(CorpusShape.createReference(
                                corpus.seed(), corpus.workspacePrefix(), corpus.chunkCount(), largeWorkspaceShare)
                        .withStyles(profile.textStyle, profile.idStyle))
                && traffic.equals(TrafficShape.REFERENCE.withRequests(profile.searchMode, profile.burstShare, 0))
                && dimensions == REFERENCE_DIMENSIONS
                && age >= profile.age;
    }
}
