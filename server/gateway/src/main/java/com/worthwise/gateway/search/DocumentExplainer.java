package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.search.Explanation.Reason;
import com.worthwise.keyword.analysis.Phrases;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.EmbeddingState;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.GetEmbeddingStateRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.DocumentText;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code explain_document_id}. Thread-safe.
 *
 * <p>The workspace's {@code searchable_version} cannot tell a pending document from one that is merely newer than a pending one.
 * So the stores are asked about the document itself: before the search, because a document that becomes searchable during
 * it was not outranked, and after it, because a search with {@code min_version} waits.
 */
public final class DocumentExplainer {
    /** A keyword search must not depend on the vector store, so the wait for that store is short. */
    private static final long MAX_STATE_MILLIS = 500;

    private final SearchContext context;
    private final LogSource logSource;

    /** Reads a document linearizably, and charges it to {@code admission}. */
    @FunctionalInterface
    public interface LogSource {
        CompletableFuture<GetDocumentResponse> readDocument(ByteString documentKey, Admission admission);
    }

    /** {@code embedding} is null, and {@code textVersion} too low, if the shard did not answer. */
    private record StoreState(@Nullable EmbeddingState embedding, long textVersion) {
        /** Returns true only if a shard has answered that it lacks {@code version}. */
        boolean isPending(long version, SearchMode mode) {
            return (textVersion > 0 && textVersion < version)
                    || (mode != SearchMode.KEYWORD && embedding != null && !isSearchable(version, SearchMode.VECTOR));
        }

        boolean isSearchable(long version, SearchMode mode) {
            return (mode == SearchMode.VECTOR || textVersion >= version)
                    && (mode == SearchMode.KEYWORD
                            || (embedding != null
                                    && embedding.getVersion() >= version
                                    && embedding.getPendingChunkCount() == 0));
        }
    }

    DocumentExplainer(SearchContext context, LogSource logSource) {
        this.context = context;
        this.logSource = logSource;
    }

    /** Returns the result of {@code search} with the explanation that {@code query} asks for. */
    CompletableFuture<SearchResult> explainSearch(
            SearchQuery query, long deadlineMillis, Supplier<CompletableFuture<SearchResult>> search) {
        ByteString key = Objects.requireNonNull(query.getExplainedKey());
        long timeoutMillis = Math.clamp((deadlineMillis - context.getNowMillis()) / 4, 1, MAX_STATE_MILLIS);
        return readState(key, timeoutMillis)
                .thenCompose(before -> search.get()
                        .thenCompose(result -> logSource
                                .readDocument(key, query.getAdmission())
                                .thenCombineAsync(
                                        readState(key, MAX_STATE_MILLIS),
                                        (stored, after) -> new SearchResult(
                                                result.hits(),
                                                result.freshness(),
                                                result.partial(),
                                                createExplanation(query, result, stored, before, after)),
                                        context.environment().getWorkerExecutor())));
    }

    private CompletableFuture<StoreState> readState(ByteString key, long timeoutMillis) {
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        long deadlineMillis = context.getNowMillis() + timeoutMillis;
        ShardRequest<GetEmbeddingStateRequest, EmbeddingState> vectorRead = new ShardRequest<>(
                StoreMethods.GET_EMBEDDING_STATE,
                target -> GetEmbeddingStateRequest.newBuilder()
                        .setTarget(target)
                        .setDocumentKey(key)
                        .build(),
                EmbeddingState::getFreshness,
                false);
        return ShardPlan.runWithPlan(
                        context,
                        workspaceKey,
                        deadlineMillis,
                        plan -> plan.readShard(findShard(plan, Role.VECTOR, key), vectorRead, 0, deadlineMillis)
                                .thenCombine(
                                        plan.readShard(
                                                findShard(plan, Role.TEXT, key),
                                                ShardRequest.forFreshness(Role.TEXT, workspaceKey, 0),
                                                0,
                                                deadlineMillis),
                                        (vectors, text) -> new StoreState(
                                                vectors.response(),
                                                text.freshness().getVersion())))
                .exceptionally(_ -> new StoreState(null, 0));
    }

    private static ShardDescriptor findShard(ShardPlan plan, Role store, ByteString key) {
        return plan.groupByShard(store, List.of(key), _ -> key).getFirst().getKey();
    }

    private static Explanation createExplanation(
            SearchQuery query, SearchResult result, GetDocumentResponse stored, StoreState before, StoreState after) {
        Change document = stored.getDocument();
        ByteString key = Objects.requireNonNull(query.getExplainedKey());
        EmbeddingState embedding =
                after.embedding != null && stored.hasDocument() && after.embedding.getVersion() == document.getVersion()
                        ? after.embedding
                        : null;
        DocumentMatcher matcher = new DocumentMatcher(query.getFilter());
        long version = document.getVersion();
        Reason reason;
        String detail;
        if (result.hits().stream()
                .anyMatch(hit -> hit.candidate().getDocumentKey().equals(key))) {
            reason = Reason.RETURNED;
            detail = "the document has a hit";
        } else if (!stored.hasDocument()) {
            reason = Reason.ABSENT;
            detail = describeAbsence(stored);
        } else if (!matcher.matchesReaders(document.getReadersList())) {
            reason = Reason.READERS;
            detail = "none of principals is in the document's readers";
        } else if (!query.includesDocument(key)) {
            reason = Reason.FILTER;
            detail = "the document is not in document_ids";
        } else if (!matcher.matchesAttributes(document.getHeader().getAttributesList())) {
            reason = Reason.FILTER;
            detail = "the document's attributes fail filter";
        } else if (!matchesPhrases(query, key, document)) {
            reason = Reason.FILTER;
            detail = "no chunk of the document, with its title, has all of phrases";
        } else if (version > result.freshness().searchableVersion()
                && (result.partial()
                        ? before.isPending(version, query.getMode())
                        : !before.isSearchable(version, query.getMode()))) {
            reason = Reason.PENDING;
            detail = "version " + version + " was not searchable yet: pass it as min_version to wait for it";
        } else if (query.getMode() != SearchMode.KEYWORD
                && embedding != null
                && embedding.getRejectedChunkCount() > 0) {
            reason = Reason.REJECTED;
            detail = "the embedder refuses chunks of the document, which only keywords can find";
        } else if (result.partial()) {
            reason = Reason.PARTIAL;
            detail = "the response is partial, so the document may be in a shard that did not answer";
        } else {
            reason = Reason.OUTRANKED;
            detail = result.hits().size() < query.getTopK()
                    ? "no chunk of the document matches the query"
                    : "no chunk of the document is among the best top_k";
        }
        return new Explanation(reason, detail, stored, embedding);
    }

    private static String describeAbsence(GetDocumentResponse stored) {
        if (stored.getWorkspace().getDeleted()) {
            return "the workspace was deleted";
        }
        if (stored.getWorkspace().getLatestVersion() == 0) {
            return "the workspace does not exist";
        }
        if (stored.getLost()) {
            return "every stored copy of the document is damaged";
        }
        return stored.getTombstoneVersion() > 0 ? "the document was deleted" : "the document does not exist";
    }

    private static boolean matchesPhrases(SearchQuery query, ByteString key, Change document) {
        Phrases phrases = query.getPhrases();
        if (phrases == null) {
            return true;
        }
        String title = document.getHeader().getTitle();
        DocumentText text = DocumentText.fromChange(document);
        return phrases.matchesChunk(key, title, ByteString.EMPTY)
                || IntStream.range(0, text.getChunks().getChunkCount())
                        .anyMatch(index -> phrases.matchesChunk(
                                key, title, UnsafeByteOperations.unsafeWrap(text.readChunk(index))));
    }
}
