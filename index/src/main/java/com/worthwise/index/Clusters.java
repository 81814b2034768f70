package com.worthwise.index;

import java.util.ArrayList;
import java.util.List;

/** The lists and centroids of an inverted file as searches see them, by cluster ID. An unused ID has an empty list. */
final class Clusters {
    static final int SPLIT_SIZE = Integer.getInteger("max", 2048);

    /** A cluster with fewer members is dissolved. */
    static final int MIN_SIZE = SPLIT_SIZE / 12;

    private final List<Cluster> lists = new ArrayList<>();
    private final CentroidCodes centroids;
    private final int wordCount;

    Clusters(VectorCodec codec) {
        wordCount = codec.getWordsPerPlane();
        centroids = new CentroidCodes(codec);
    }

    int getIdCount() {
        return lists.size();
    }

    Cluster getCluster(int clusterId) {
        return lists.get(clusterId);
    }

    float scoreCentroid(int clusterId, QueryVector query) {
        return centroids.scoreCentroid(clusterId, query.getScorer());
    }

    /** {@code clusterId} is an existing ID or the next one. */
    void setCentroid(int clusterId, byte[] centroid) {
        if (clusterId == lists.size()) {
            lists.add(new Cluster(wordCount));
        }
        centroids.setCode(clusterId, centroid);
    }
}
