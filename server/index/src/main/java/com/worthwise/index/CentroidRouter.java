package com.worthwise.index;

import static com.worthwise.index.BitPlanes.computeSignCosine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Allocates cluster IDs and finds the nearest centroid of a sign code. The centroids are themselves clustered into
 * groups, so a lookup reads a number of them that grows with the square root of their count.
 *
 * <p>Only maintenance uses it, so it can change while searches run. Lookups may run concurrently with each other only.
 */
final class CentroidRouter {
    static final int NO_CLUSTER = -1;

    /** The number of groups, relative to the square root of the number of centroids. */
    private static final int GROUP_COUNT_FACTOR = 3;

    private static final int GROUPS_PER_CENTROID = 2;
    private static final int PROBED_GROUP_COUNT = 4;
    private static final int REGROUP_ITERATION_COUNT = 2;

    /** The groups are recomputed after each centroid has changed this many times on average. */
    private static final int REGROUP_CHANGE_COUNT = 2;

    /** How many of the centroids nearest by Hamming distance are compared by their full codes. */
    private static final int RESCORED_COUNT = 6;

    /** The share of an entry's projection on its primary centroid that its residual leaves out. */
    private static final float PROJECTION_WEIGHT = 0.9f;

    private final VectorCodec codec;
    private final CentroidCodes centroids;

    /** The nearest group comes first. Null for an unused ID. */
    private final List<int @Nullable []> groupIndexesByClusterId = new ArrayList<>();

    private final IntArrayList freeClusterIds = new IntArrayList();
    private final List<CodeList> groups = new ArrayList<>();
    private final NearestCodes ownGroups = new NearestCodes(GROUPS_PER_CENTROID);

    /** The entry IDs are indexes of {@link #groups}. */
    private CodeList groupCenters;

    private int changesUntilRegroup;

    CentroidRouter(VectorCodec codec) {
        this.codec = codec;
        centroids = new CentroidCodes(codec);
        groupCenters = new CodeList(codec.getWordsPerPlane());
    }

    VectorCodec getCodec() {
        return codec;
    }

    boolean hasCentroid(int clusterId) {
        return groupIndexesByClusterId.get(clusterId) != null;
    }

    /** Returns the ID of the new cluster. IDs are dense, and reused after removal. */
    int addCentroid(byte[] centroid) {
        if (freeClusterIds.isEmpty()) {
            freeClusterIds.add(groupIndexesByClusterId.size());
            groupIndexesByClusterId.add(null);
        }
        int clusterId = freeClusterIds.popInt();
        centroids.setCode(clusterId, centroid);
        joinGroups(clusterId);
        return clusterId;
    }

    void replaceCentroid(int clusterId, byte[] centroid) {
        leaveGroups(clusterId);
        centroids.setCode(clusterId, centroid);
        joinGroups(clusterId);
    }

    void removeCentroid(int clusterId) {
        leaveGroups(clusterId);
        freeClusterIds.add(clusterId);
    }

    /** Returns by how much {@code secondaryId} fits the residual of an entry better than {@code primaryId} fits it. */
    float scoreSecondary(long[] signCode, int primaryId, int secondaryId) {
        long[] primarySigns = centroids.readSignCode(primaryId);
        long[] secondarySigns = centroids.readSignCode(secondaryId);
        float weight = PROJECTION_WEIGHT * computeSignCosine(signCode, primarySigns);
        return computeSignCosine(signCode, secondarySigns)
                - weight * computeSignCosine(primarySigns, secondarySigns)
                - weight;
    }

    /** Recomputes the groups if enough centroids have changed. Call it between changes and lookups. */
    void updateGroups() {
        if (changesUntilRegroup > 0) {
            return;
        }
        IntArrayList clusterIds = new IntArrayList();
        for (int clusterId = 0; clusterId < groupIndexesByClusterId.size(); clusterId++) {
            if (groupIndexesByClusterId.get(clusterId) != null) {
                clusterIds.add(clusterId);
            }
        }
        int count = clusterIds.size();
        int groupCount = Math.min(Math.ceilDiv(count, 8), (int) (GROUP_COUNT_FACTOR * Math.sqrt(count)));
        SplittableRandom random = new SplittableRandom(count);
        for (int iteration = 0; iteration < REGROUP_ITERATION_COUNT; iteration++) {
            groupCenters = computeGroupCenters(clusterIds, groupCount);
            while (groupCenters.getSize() < groupCount) {
                groupCenters.addEntry(
                        groupCenters.getSize(), centroids.readSignCode(clusterIds.getInt(random.nextInt(count))));
            }
            groups.clear();
            while (groups.size() < groupCount) {
                groups.add(new CodeList(codec.getWordsPerPlane()));
            }
            clusterIds.forEach(this::joinGroups);
        }
        changesUntilRegroup = REGROUP_CHANGE_COUNT * count;
    }

    /** Returns, for at most {@code maxCount} groups, the mean of the centroids that are nearest to it. */
    private CodeList computeGroupCenters(IntArrayList clusterIds, int maxCount) {
        List<CodeList> primaryMembers =
                groups.stream().map(_ -> new CodeList(codec.getWordsPerPlane())).toList();
        if (!groups.isEmpty()) {
            clusterIds.forEach(clusterId -> primaryMembers
                    .get(getGroupIndexes(clusterId)[0])
                    .addEntry(clusterId, centroids.readSignCode(clusterId)));
        }
        CodeList centers = new CodeList(codec.getWordsPerPlane());
        for (CodeList members : primaryMembers) {
            if (members.getSize() > 1 && centers.getSize() < maxCount) {
                centers.addEntry(
                        centers.getSize(), codec.readSignCode(codec.encodeRotatedVector(members.sumSigns()), 0));
            }
        }
        return centers;
    }

    private void joinGroups(int clusterId) {
        long[] signCode = centroids.readSignCode(clusterId);
        ownGroups.clearEntries();
        ownGroups.scanList(groupCenters, signCode);
        int[] groupIndexes = new int[ownGroups.getSize()];
        for (int rank = 0; rank < groupIndexes.length; rank++) {
            groupIndexes[rank] = ownGroups.getEntryId(rank);
            groups.get(groupIndexes[rank]).addEntry(clusterId, signCode);
        }
        groupIndexesByClusterId.set(clusterId, groupIndexes);
        changesUntilRegroup--;
    }

    private void leaveGroups(int clusterId) {
        for (int groupIndex : getGroupIndexes(clusterId)) {
            groups.get(groupIndex).removeEntry(clusterId);
        }
        groupIndexesByClusterId.set(clusterId, null);
    }

    private int[] getGroupIndexes(int clusterId) {
        return Objects.requireNonNull(groupIndexesByClusterId.get(clusterId));
    }

    /** The buffers for the lookups of one thread. */
    final class Lookup {
        private final NearestCodes nearestGroups = new NearestCodes(PROBED_GROUP_COUNT);
        private final NearestCodes nearestClusters = new NearestCodes(RESCORED_COUNT);

        /** Two, because one may be the primary cluster. */
        private final NearestCodes secondaryClusters = new NearestCodes(2);

        /** Returns {@code currentClusterId}, which may be NO_CLUSTER, unless it finds a nearer cluster. */
        int findNearestCluster(long[] signCode, int currentClusterId) {
            nearestGroups.clearEntries();
            nearestGroups.scanList(groupCenters, signCode);
            nearestClusters.clearEntries();
            for (int rank = 0; rank < nearestGroups.getSize(); rank++) {
                nearestClusters.scanList(groups.get(nearestGroups.getEntryId(rank)), signCode);
            }
            if (nearestClusters.getSize() == 0) {
                // Removals have emptied the nearest groups.
                groups.forEach(group -> nearestClusters.scanList(group, signCode));
            }
            VectorCodec.CodeScorer scorer = codec.createScorer(new BitPlanes(signCode, 1, 1));
            int bestId = currentClusterId;
            float bestScore = bestId == NO_CLUSTER ? Float.NEGATIVE_INFINITY : centroids.scoreCentroid(bestId, scorer);
            for (int rank = 0; rank < nearestClusters.getSize(); rank++) {
                int clusterId = nearestClusters.getEntryId(rank);
                float score = centroids.scoreCentroid(clusterId, scorer);
                if (score > bestScore) {
                    bestScore = score;
                    bestId = clusterId;
                }
            }
            return bestId;
        }

        /**
         * Returns the cluster nearest to the part of {@code signCode} that the centroid of {@code primaryId} lacks, or
         * NO_CLUSTER. The queries that match an entry but not its primary centroid are those that match that residual.
         *
         * @param choices the sign codes of the centroids to choose from, or null for all
         */
        int findSecondaryCluster(long[] signCode, int primaryId, @Nullable CodeList choices) {
            long[] primarySigns = centroids.readSignCode(primaryId);
            float weight = PROJECTION_WEIGHT * computeSignCosine(signCode, primarySigns);
            secondaryClusters.clearEntries();
            if (choices == null) {
                nearestGroups.clearEntries();
                nearestGroups.scanListForResidual(groupCenters, signCode, primarySigns, weight);
                for (int rank = 0; rank < nearestGroups.getSize(); rank++) {
                    CodeList group = groups.get(nearestGroups.getEntryId(rank));
                    secondaryClusters.scanListForResidual(group, signCode, primarySigns, weight);
                }
            } else {
                secondaryClusters.scanListForResidual(choices, signCode, primarySigns, weight);
            }
            for (int rank = 0; rank < secondaryClusters.getSize(); rank++) {
                if (secondaryClusters.getEntryId(rank) != primaryId) {
                    return secondaryClusters.getEntryId(rank);
                }
            }
            return NO_CLUSTER;
        }
    }
}
