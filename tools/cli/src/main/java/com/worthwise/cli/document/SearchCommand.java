package com.worthwise.cli.document;

import com.worthwise.cli.terminal.JsonObjects;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.TraceHeaders;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Freshness;
import com.worthwise.client.model.SearchMode;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "search", description = "Search a workspace.")
public final class SearchCommand extends WorkspaceCommand {
    private static final int EXCERPT_LENGTH = 200;

    @Parameters(arity = "1..*", paramLabel = "QUERY", description = "The words to search for.")
    private List<String> queryWords = new ArrayList<>();

    @Option(names = "--mode", paramLabel = "MODE", description = "vector, keyword or hybrid. Default: vector.")
    private @Nullable SearchMode mode;

    @Option(
            names = "--phrase",
            paramLabel = "TEXT",
            description = "Words that a hit must have in this order, in the mode keyword or hybrid. Repeatable.")
    private @Nullable List<String> phrases;

    @Option(
            names = "--vector",
            paramLabel = "NUMBER",
            split = ",",
            description = "Replaces the embedding of QUERY, in the mode hybrid.")
    private float @Nullable [] vector;

    @Option(names = "--max-hits-per-document", paramLabel = "N", description = "Default: no limit.")
    private @Nullable Integer maxHitsPerDocument;

    @Option(names = "--embedder", paramLabel = "NAME", description = "The model of --vector. Default: default.")
    private @Nullable String embedder;

    @Option(names = "--top-k", paramLabel = "N", description = "Number of hits. Default: 10.")
    private @Nullable Integer topK;

    @Option(
            names = "--principal",
            paramLabel = "PRINCIPAL",
            description = "Search as this principal. Repeatable. Default: *.")
    private @Nullable List<String> principals;

    @Option(names = "--filter", paramLabel = "JSON", description = "Conditions on attributes, as a JSON object.")
    private @Nullable String filter;

    @Option(names = "--document", paramLabel = "ID", description = "Search only this document. Repeatable.")
    private @Nullable List<String> documentIds;

    @Option(
            names = "--context-chunks",
            paramLabel = "N",
            description = "Print each hit in full, with N (0 to 5) chunks before and after it.")
    private @Nullable Integer contextChunks;

    @Option(names = "--explain", paramLabel = "ID", description = "Say why this document is or is not among the hits.")
    private @Nullable String explainedId;

    @Option(names = "--timing", description = "Print the request ID and the duration of each phase.")
    private boolean printsTiming;

    @Option(names = "--request-id", paramLabel = "ID", description = "Sent as X-Request-Id.")
    private @Nullable String requestId;

    @Option(names = "--traceparent", paramLabel = "VALUE", description = "Sent as traceparent.")
    private @Nullable String traceparent;

    @Option(names = "--min-version", paramLabel = "N", description = "Wait until this version is searchable.")
    private @Nullable Long minVersion;

    @Option(names = "--exact", description = "Score every chunk instead of using the approximate index.")
    private @Nullable Boolean exact;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Timeout of the search. Default: 2s.")
    private @Nullable Duration timeout;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        String query = String.join(" ", queryWords);
        SearchResponse response = client.searchWorkspace(
                workspaceId,
                new SearchRequest(
                        query,
                        vector,
                        topK,
                        principals,
                        filter == null ? null : JsonObjects.parseObject("--filter", filter),
                        minVersion,
                        exact,
                        timeout == null ? null : timeout.toMillis(),
                        mode,
                        maxHitsPerDocument,
                        phrases,
                        documentIds,
                        contextChunks,
                        explainedId,
                        embedder),
                new TraceHeaders(requestId, traceparent));
        printResult(response, () -> formatResponse(query, response) + formatDiagnosis(response));
        return 0;
    }

    private String formatDiagnosis(SearchResponse response) {
        StringBuilder text = new StringBuilder();
        SearchResponse.Explanation explanation = response.explanation();
        if (explanation != null) {
            text.append('\n')
                    .append(TerminalText.escapeLine(
                            explainedId + ": " + explanation.reason() + " (" + explanation.detail() + ")"));
        }
        if (printsTiming) {
            String phases =
                    Objects.requireNonNullElse(response.serverTiming(), Map.<String, Double>of()).entrySet().stream()
                            .map(phase -> String.format(Locale.ROOT, "%s %.2f ms", phase.getKey(), phase.getValue()))
                            .collect(Collectors.joining(", "));
            text.append('\n').append(TerminalText.escapeLine("request " + response.requestId() + ": " + phases));
        }
        return text.toString();
    }

    /** Returns the hits, each with an excerpt, and then the freshness. */
    public static String formatResponse(String query, SearchResponse response) {
        StringBuilder text = new StringBuilder();
        for (SearchResponse.Hit hit : response.hits()) {
            String title = hit.title().isEmpty() ? "" : "  \"" + hit.title() + "\"";
            String heading = String.format(
                    Locale.ROOT,
                    "%.2f  %s%s  (version %d, chunk %d)",
                    hit.score(),
                    hit.documentId(),
                    title,
                    hit.version(),
                    hit.chunkIndex());
            text.append(TerminalText.escapeLine(heading))
                    .append("\n      ")
                    .append(
                            hit.context() == null
                                    ? TerminalText.escapeLine(selectExcerpt(query, hit.text()))
                                    : hit.context()
                                            .text()
                                            .lines()
                                            .filter(line -> !line.isBlank())
                                            .map(TerminalText::escapeLine)
                                            .collect(Collectors.joining("\n      ")))
                    .append('\n');
        }
        Freshness freshness = response.freshness();
        text.append(TerminalText.formatCount(response.hits().size(), "hit"))
                .append(response.partial() ? " (partial), " : ", ");
        return text.append(
                        freshness.lagMs() == 0
                                ? "up to date at version " + freshness.committedVersion()
                                : (freshness.lagIsLowerBound() ? "at least " : "") + freshness.lagMs()
                                        + " ms behind: version " + freshness.searchableVersion() + " of "
                                        + freshness.committedVersion() + " is searchable")
                .append(
                        freshness.rejectedChunkCount() == 0
                                ? ""
                                : "; the embedder rejects "
                                        + TerminalText.formatCount(freshness.rejectedChunkCount(), "chunk"))
                .toString();
    }

    /** Returns the start of the paragraph that contains the most words of {@code query}. */
    private static String selectExcerpt(String query, String chunkText) {
        List<String> words = List.of(query.toLowerCase(Locale.ROOT).split("\\s+"));
        String paragraph = Pattern.compile("\\n\\s*\\n")
                .splitAsStream(chunkText)
                .max(Comparator.comparingLong(candidate -> words.stream()
                        .filter(candidate.toLowerCase(Locale.ROOT)::contains)
                        .count()))
                .orElse(chunkText)
                .strip()
                .replaceAll("\\s+", " ");
        return paragraph.codePointCount(0, paragraph.length()) <= EXCERPT_LENGTH
                ? paragraph
                : paragraph.substring(0, paragraph.offsetByCodePoints(0, EXCERPT_LENGTH)) + "...";
    }
}
