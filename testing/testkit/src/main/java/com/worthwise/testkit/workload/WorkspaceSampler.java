package com.worthwise.testkit.workload;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws from a subset of the workspaces, in proportion to their traffic. Immutable. */
final class WorkspaceSampler {
    private final int[] workspaces;
    private final WeightedSampler sampler;

    WorkspaceSampler(Corpus corpus, TrafficShape traffic, IntPredicate isIncluded) {
        double[] shares = computeTrafficShares(corpus, traffic);
        workspaces = IntStream.range(0, shares.length).filter(isIncluded).toArray();
        sampler = new WeightedSampler(Arrays.stream(workspaces)
                .mapToDouble(workspace -> shares[workspace])
                .toArray());
    }

    /** Returns the subset's share of all traffic. */
    double getTrafficShare() {
        return sampler.getTotalWeight();
    }

    int drawWorkspace(RandomGenerator random) {
        return workspaces[sampler.drawIndex(random)];
    }

    private static double[] computeTrafficShares(Corpus corpus, TrafficShape traffic) {
        int first = corpus.hasLargeWorkspace() && corpus.getWorkspaceCount() > 1 ? 1 : 0;
        double[] shares = new double[corpus.getWorkspaceCount()];
        int[] ranks = IntStream.rangeClosed(1, shares.length - first).toArray();
        IntArrays.shuffle(ranks, new Random(corpus.getShape().seed()));
        for (int workspace = first; workspace < shares.length; workspace++) {
            shares[workspace] =
                    corpus.getPageCount(workspace) * Math.pow(ranks[workspace - first], -traffic.workspaceSkew());
        }
        double largeShare = first * traffic.largeWorkspaceShare();
        double scale = (1 - largeShare) / Arrays.stream(shares).sum();
        Arrays.setAll(shares, workspace -> workspace < first ? largeShare : shares[workspace] * scale);
        return shares;
    }
}
