package com.worthwise.testkit.bench;

import static com.worthwise.testkit.workload.TrafficShape.REFERENCE;

import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.TrafficShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that determine the mix of requests. */
final class TrafficOptions {
    @Option(
            names = "--large-traffic-share",
            paramLabel = "X",
            description = "Share of the requests that go to the large workspace.")
    private double largeWorkspaceShare = REFERENCE.largeWorkspaceShare();

    @Option(names = "--workspace-skew", paramLabel = "X", description = "Exponent of a workspace's random rank.")
    private double workspaceSkew = REFERENCE.workspaceSkew();

    @Option(names = "--page-skew", paramLabel = "X", description = "Zipf exponent of the pages in a workspace.")
    private double pageSkew = REFERENCE.pageSkew();

    @Option(
            names = "--edit-weights",
            split = ",",
            paramLabel = "X",
            description = "Weights of: change words, insert a paragraph, patch, save unchanged, create, delete.")
    private List<Double> editWeights = new ArrayList<>(REFERENCE.editWeights());

    @Option(names = "--top-k", split = ",", paramLabel = "N", description = "Values of top_k.")
    private List<Integer> topKs = new ArrayList<>(REFERENCE.topKs());

    @Option(
            names = "--top-k-weights",
            split = ",",
            paramLabel = "X",
            description = "Their weights, if there are several values.")
    private List<Double> topKWeights = new ArrayList<>(REFERENCE.topKWeights());

    @Option(names = "--principal-share", paramLabel = "X", description = "Share of the searches that have principals.")
    private double principalShare = REFERENCE.principalShare();

    @Option(names = "--principals", paramLabel = "N", description = "Users in such a search; at most --users.")
    private int principalCount = REFERENCE.principalCount();

    @Option(names = "--min-query-words", paramLabel = "N", description = "Minimum length of a query.")
    private int minQueryWords = REFERENCE.minQueryWords();

    @Option(names = "--max-query-words", paramLabel = "N", description = "Maximum length of a query.")
    private int maxQueryWords = REFERENCE.maxQueryWords();

    @Option(
            names = "--search-mode",
            paramLabel = "MODE",
            showDefaultValue = Visibility.NEVER,
            description = "vector, keyword or hybrid. Reference: vector. Production: hybrid.")
    private @Nullable SearchMode searchMode;

    @Option(
            names = "--burst-share",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "X",
            description = "Share of the searches that arrive in bursts of six for one workspace. Production: 0.1.")
    private @Nullable Double burstShare;

    @Option(
            names = "--typing-share",
            paramLabel = "X",
            description = "Share of the edits in typing sessions, which save one paragraph every second for 30 s.")
    private double typingShare;

    TrafficShape createShape(Profile profile) {
        return new TrafficShape(
                largeWorkspaceShare,
                workspaceSkew,
                pageSkew,
                editWeights,
                topKs,
                topKs.size() == 1 ? List.of(1.0) : topKWeights,
                principalShare,
                principalCount,
                minQueryWords,
                maxQueryWords,
                Objects.requireNonNullElse(searchMode, profile.searchMode),
                Objects.requireNonNullElse(burstShare, profile.burstShare),
                typingShare);
    }
}
