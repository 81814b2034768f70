package com.worthwise.testkit.workload;

import static com.worthwise.testkit.workload.CorpusShape.requireRange;

import com.worthwise.client.model.SearchMode;
import java.util.List;

/**
 * The distribution of edits and searches.
 *
 * @param largeWorkspaceShare the share of requests that go to the large workspace
 * @param workspaceSkew any other workspace's weight is its size times a random rank to the power {@code -workspaceSkew}
 * @param pageSkew the Zipf exponent of the pages in a workspace
 * @param editWeights the relative frequency of each {@link EditKind}, in its order
 * @param topKs the values of {@code top_k}, with the relative frequencies {@code topKWeights}
 * @param principalShare the share of searches that name {@code principalCount} users besides {@code *}
 * @param burstShare the share of searches that arrive in bursts of {@link #BURST_SIZE} for one workspace
 * @param typingShare the share of edits that are the saves of a {@link TypingSession}
 */
public record TrafficShape(
        double largeWorkspaceShare,
        double workspaceSkew,
        double pageSkew,
        List<Double> editWeights,
        List<Integer> topKs,
        List<Double> topKWeights,
        double principalShare,
        int principalCount,
        int minQueryWords,
        int maxQueryWords,
        SearchMode searchMode,
        double burstShare,
        double typingShare) {
    public static final int BURST_SIZE = 6;
    public static final TrafficShape REFERENCE = new TrafficShape(
            0.08,
            0.5,
            0.8,
            List.of(60.0, 10.0, 12.0, 3.0, 8.0, 7.0),
            List.of(10, 50),
            List.of(70.0, 30.0),
            0.5,
            5,
            4,
            30,
            SearchMode.VECTOR,
            0,
            0);

    public TrafficShape {
        requireRange("largeWorkspaceShare", largeWorkspaceShare, 0, 1);
        requireRange("workspaceSkew", workspaceSkew, 0, 4);
        requireRange("pageSkew", pageSkew, 0, 4);
        requireWeights("editWeights", editWeights, EditKind.values().length);
        requireWeights("topKWeights", topKWeights, topKs.size());
        topKs.forEach(topK -> requireRange("topK", topK, 1, 1000));
        requireRange("principalShare", principalShare, 0, 1);
        requireRange("principalCount", principalCount, 1, 9999);
        requireRange("minQueryWords", minQueryWords, 1, 500);
        requireRange("maxQueryWords", maxQueryWords, minQueryWords, 500);
        requireRange("burstShare", burstShare, 0, 1);
        requireRange("typingShare", typingShare, 0, 1);
    }

    public TrafficShape withRequests(SearchMode searchMode, double burstShare, double typingShare) {
        return new TrafficShape(
                largeWorkspaceShare,
                workspaceSkew,
                pageSkew,
                editWeights,
                topKs,
                topKWeights,
                principalShare,
                principalCount,
                minQueryWords,
                maxQueryWords,
                searchMode,
                burstShare,
                typingShare);
    }

    private static void requireWeights(String name, List<Double> weights, int expectedCount) {
        if (weights.size() != expectedCount
                || !weights.stream().allMatch(weight -> weight >= 0 && Double.isFinite(weight))
                || weights.stream().noneMatch(weight -> weight > 0)) {
            throw new IllegalArgumentException(
                    name + "=" + weights + " must be " + expectedCount + " non-negative numbers with a positive sum");
        }
    }
}
