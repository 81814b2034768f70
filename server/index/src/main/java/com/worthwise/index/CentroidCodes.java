package com.worthwise.index;

import java.util.Arrays;

/** The codes of centroids by cluster ID, in one array so that reading one follows no reference. */
final class CentroidCodes {
    private final VectorCodec codec;
    private final int codeBytes;
    private byte[] codes = {};

    CentroidCodes(VectorCodec codec) {
        this.codec = codec;
        codeBytes = codec.getCodeBytes();
    }

    VectorCodec getCodec() {
        return codec;
    }

    void setCode(int clusterId, byte[] code) {
        if (codes.length <= clusterId * codeBytes) {
            codes = Arrays.copyOf(codes, (clusterId + clusterId / 8 + 1) * codeBytes);
        }
        System.arraycopy(code, 0, codes, clusterId * codeBytes, codeBytes);
    }

    long[] readSignCode(int clusterId) {
        return codec.readSignCode(codes, clusterId * codeBytes);
    }

    float scoreCentroid(int clusterId, VectorCodec.CodeScorer scorer) {
        return scorer.scoreCode(codes, clusterId * codeBytes);
    }
}
