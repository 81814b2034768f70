package com.worthwise.client;

import static com.worthwise.client.ApiRequest.encodeComponent;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.FeedOperation;
import com.worthwise.client.model.RecordListing;
import com.worthwise.client.model.RestoreOperation;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.Workspace;
import com.worthwise.client.model.WorkspaceDeletion;
import com.worthwise.client.model.WorkspaceListing;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client. Failed requests throw {@link WorthwiseException}. */
public final class WorthwiseClient implements AutoCloseable {
    private final GatewayPool gateways;
    private final BatchWriter batchWriter;

    private WorthwiseClient(GatewayPool gateways) {
        this.gateways = gateways;
        batchWriter = new BatchWriter(gateways);
    }

    public static Builder builder() {
        return new Builder();
    }

    public AdminClient getAdmin() {
        return new AdminClient(gateways);
    }

    public WriteResult putDocument(String workspaceId, String documentId, DocumentWrite fields) {
        return writeDocument(WriteOperation.put(workspaceId, documentId, fields));
    }

    public WriteResult patchDocument(String workspaceId, String documentId, DocumentWrite fields) {
        return writeDocument(WriteOperation.patch(workspaceId, documentId, fields));
    }

    public WriteResult deleteDocument(String workspaceId, String documentId) {
        return writeDocument(WriteOperation.delete(workspaceId, documentId));
    }

    /** Sends a put, patch or delete, with its conditions. The change is durable on return. */
    public WriteResult writeDocument(WriteOperation operation) {
        if (operation.op().equals("restrict")) {
            throw new IllegalArgumentException("the operation \"restrict\" needs writeBatch");
        }
        DeletedVersions deletedVersions = gateways.getDeletedVersions();
        DeletedVersions.Conditions conditions = deletedVersions.getConditions(operation.workspaceId());
        while (true) {
            try {
                return sendWrite(operation, conditions);
            } catch (WorthwiseException e) {
                DeletedVersions.Conditions sent = conditions;
                conditions = deletedVersions.correctConditions(operation.workspaceId(), sent, e.getProblem());
                if (conditions.equals(sent)) {
                    throw e;
                }
            }
        }
    }

    private WriteResult sendWrite(WriteOperation operation, DeletedVersions.Conditions conditions) {
        String path = formatDocumentPath(operation.workspaceId(), operation.documentId());
        boolean delete = operation.op().equals("delete");
        Long sourceVersion = operation.fields().sourceVersion();
        if (sourceVersion != null) {
            path += (delete ? "?source_version=" + sourceVersion + "&" : "?") + "if_deleted_version="
                    + conditions.deletedVersion();
        }
        ApiRequest request = ApiRequest.ofWrite(
                operation.op().toUpperCase(Locale.ROOT),
                path,
                delete ? null : operation.fields(),
                operation.ifVersion(),
                sourceVersion != null);
        if (sourceVersion != null) {
            request = request.withMaxOverwrittenVersion(conditions.maxOverwrittenVersion());
        }
        boolean conditional = sourceVersion == null && operation.isIdempotent();
        return gateways.sendRequest(
                conditional ? request.withEffect(ApiRequest.Effect.CONDITIONAL_WRITE) : request, WriteResult.class);
    }

    /**
     * Sends any number of operations, in as many requests as needed, and returns one result for each, in order. Failures,
     * those of a whole request included, are results and not exceptions. Retries never reorder a document's operations.
     */
    public List<BatchResult> writeBatch(List<WriteOperation> operations) {
        return batchWriter.writeOperations(operations);
    }

    /**
     * Sends each operation with {@code ifDeletedVersion} as its {@code if_deleted_version}. Unlike {@link #writeBatch(List)}, it
     * resends none after 412 {@code workspace_reopened} or an unknown outcome.
     */
    public List<BatchResult> writeBatch(List<WriteOperation> operations, long ifDeletedVersion) {
        return batchWriter.writeOperations(operations, ifDeletedVersion);
    }

    /**
     * For a caller that schedules its own retries. Unlike {@link #writeBatch(List)}, it returns a 429 or 412 at once, and resends
     * only a request that failed as a whole with 5xx or got no response.
     */
    public List<BatchResult> tryWriteBatch(List<FeedOperation> operations) {
        return batchWriter.tryOperations(operations);
    }

    /**
     * Makes each document as its record has it, and returns results as {@link #writeBatch} does. Without {@code overwrite},
     * a record gets 409 if it would replace content whose source version is as high as its own.
     */
    public List<BatchResult> restoreRecords(List<DocumentRecord> records, boolean overwrite) {
        return restoreRecords(records.stream()
                .map(record -> new RestoreOperation(record, overwrite, null))
                .toList());
    }

    /** Sends restores with their conditions, and returns results as {@link #writeBatch} does. */
    public List<BatchResult> restoreRecords(List<RestoreOperation> operations) {
        return batchWriter.restoreRecords(operations);
    }

    /** Returns the document, or nothing if it is absent. Throws with status 410 in a deleted workspace. */
    public Optional<Document> getDocument(String workspaceId, String documentId) {
        return readIfPresent(formatDocumentPath(workspaceId, documentId), Document.class);
    }

    /** Returns up to {@code limit} (1 to 1,000) documents after {@code cursor}, which is null for the first page. */
    public DocumentPage listDocuments(String workspaceId, int limit, @Nullable String cursor) {
        return readListing(formatWorkspacePath(workspaceId) + "/documents", limit, cursor, DocumentPage.class);
    }

    /** The same for the documents that pass {@code filter}. A page can be short or empty although more follow. */
    public DocumentPage listDocuments(
            String workspaceId, Map<String, Object> filter, int limit, @Nullable String cursor) {
        Map<String, Object> body = new LinkedHashMap<>(Map.of("filter", filter, "limit", limit));
        if (cursor != null) {
            body.put("cursor", cursor);
        }
        String path = formatWorkspacePath(workspaceId) + "/list";
        return gateways.sendRequest(
                new ApiRequest("POST", path, Json.encodeValue(body), null, ApiRequest.Effect.READ, Duration.ZERO),
                DocumentPage.class);
    }

    /** Returns up to {@code limit} (1 to 1,000) whole documents and tombstones after {@code cursor}, which is null at first. */
    public RecordListing listRecords(String workspaceId, int limit, @Nullable String cursor) {
        return readListing(formatWorkspacePath(workspaceId) + "/records", limit, cursor, RecordListing.class);
    }

    /** Like {@link #listRecords}, but names the documents that have no intact copy instead of throwing. */
    public RecordListing listIntactRecords(String workspaceId, int limit, @Nullable String cursor) {
        return readListing(
                formatWorkspacePath(workspaceId) + "/records?skip_damaged=1", limit, cursor, RecordListing.class);
    }

    /** Returns up to {@code limit} (1 to 1,000) of the key's workspaces after {@code cursor}, which is null at first. */
    public WorkspaceListing listWorkspaces(int limit, @Nullable String cursor) {
        return readListing("/v1/workspaces", limit, cursor, WorkspaceListing.class);
    }

    /** Returns the workspace, or nothing if it was never written. Throws with status 410 if it is deleted. */
    public Optional<Workspace> getWorkspace(String workspaceId) {
        return readIfPresent(formatWorkspacePath(workspaceId), Workspace.class);
    }

    public WriteResult createWorkspace(String workspaceId) {
        return gateways.sendRequest(
                ApiRequest.ofWrite("PUT", formatWorkspacePath(workspaceId), null, null, true), WriteResult.class);
    }

    /** Reopens, empty, the workspace that was deleted at {@code deletedVersion}. */
    public WriteResult reopenWorkspace(String workspaceId, long deletedVersion) {
        return gateways.sendRequest(
                ApiRequest.ofWrite("PUT", formatWorkspacePath(workspaceId), null, deletedVersion, true),
                WriteResult.class);
    }

    /** Not resent after an unknown outcome, because another client may have reopened the workspace. */
    public WriteResult deleteWorkspace(String workspaceId) {
        return gateways.sendRequest(
                ApiRequest.ofWrite("DELETE", formatWorkspacePath(workspaceId), null, null, false), WriteResult.class);
    }

    /** Gets 412 if the workspace is live and its latest version is not {@code ifUnchangedSince}, so a resend is safe. */
    public WriteResult deleteWorkspace(String workspaceId, long ifUnchangedSince) {
        String path = formatWorkspacePath(workspaceId) + "?if_unchanged_since=" + ifUnchangedSince;
        return gateways.sendRequest(ApiRequest.ofWrite("DELETE", path, null, null, true), WriteResult.class);
    }

    /**
     * Deletes the workspace, and gives the deletion the identity that it has in a backup. The result has the version for
     * {@link #reopenWorkspace}. Only a request with {@code ifUnchangedSince} is resent.
     */
    public WriteResult restoreDeletion(
            String workspaceId, WorkspaceDeletion deletion, @Nullable Long ifUnchangedSince) {
        String path = formatDeletionPath(workspaceId, deletion)
                + (ifUnchangedSince == null ? "" : "&if_unchanged_since=" + ifUnchangedSince);
        return gateways.sendRequest(
                ApiRequest.ofWrite("DELETE", path, null, null, ifUnchangedSince != null), WriteResult.class);
    }

    /**
     * Leaves a live workspace alone if it has had {@code deletion} or a later one. Otherwise the request gets 412, or with
     * {@code overwrite} deletes and reopens a copy in one step.
     */
    public WriteResult restoreReopening(String workspaceId, WorkspaceDeletion deletion, boolean overwrite) {
        String path = formatDeletionPath(workspaceId, deletion) + (overwrite ? "&overwrite=1" : "");
        return gateways.sendRequest(ApiRequest.ofWrite("PUT", path, null, null, true), WriteResult.class);
    }

    public SearchResponse searchWorkspace(String workspaceId, SearchRequest request) {
        return searchWorkspace(workspaceId, request, TraceHeaders.NONE);
    }

    /** The gateway logs {@code trace} with a slow search, and passes it to the embedder. */
    public SearchResponse searchWorkspace(String workspaceId, SearchRequest request, TraceHeaders trace) {
        Duration serverWait = Duration.ofMillis(request.timeoutMs() == null ? 0 : Math.max(0, request.timeoutMs()));
        GatewayPool.Attempt<SearchResponse> attempt = gateways.sendUntilSuccess(
                new ApiRequest(
                        "POST",
                        formatWorkspacePath(workspaceId) + "/search",
                        Json.encodeValue(request),
                        null,
                        ApiRequest.Effect.READ,
                        serverWait,
                        trace,
                        null),
                SearchResponse.class);
        SearchResponse body = Objects.requireNonNull(attempt.value());
        return new SearchResponse(
                body.hits(),
                body.freshness(),
                body.partial(),
                body.embedder(),
                body.explanation(),
                attempt.findRequestId(),
                TraceHeaders.parseServerTiming(
                        String.join(",", attempt.headers().allValues("Server-Timing"))));
    }

    /** Closes the connections. Requests in flight fail. */
    @Override
    public void close() {
        gateways.close();
    }

    private static String formatDeletionPath(String workspaceId, WorkspaceDeletion deletion) {
        return formatWorkspacePath(workspaceId) + "?deleted_version=" + deletion.version() + "&deleted_time_ms="
                + deletion.timeMs();
    }

    private <T> T readListing(String path, int limit, @Nullable String cursor, Class<T> type) {
        String query = (path.contains("?") ? "&" : "?") + "limit=" + limit
                + (cursor == null ? "" : "&cursor=" + encodeComponent(cursor));
        return gateways.sendRequest(ApiRequest.ofRead(path + query), type);
    }

    private <T> Optional<T> readIfPresent(String path, Class<T> type) {
        try {
            return Optional.of(gateways.sendRequest(ApiRequest.ofRead(path), type));
        } catch (WorthwiseException e) {
            if (e.getProblem().code().equals("not_found")) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static String formatWorkspacePath(String workspaceId) {
        return "/v1/workspaces/" + encodeComponent(workspaceId);
    }

    private static String formatDocumentPath(String workspaceId, String documentId) {
        return formatWorkspacePath(workspaceId) + "/documents/" + encodeComponent(documentId);
    }

    /** The gateways and the API key are required. */
    public static final class Builder {
        private List<String> gatewayUrls = List.of();
        private String apiKey = "";
        private @Nullable Path caFile;
        private Duration requestTimeout = Duration.ofSeconds(30);
        private Duration retryTimeout = Duration.ofSeconds(30);
        private Backoff.Sleeper sleeper = Thread::sleep;
        private ObjectReader responseReader = Json.MAPPER.reader();

        private Builder() {}

        /** Sets base URLs such as {@code https://search-1.example.com:7400}. */
        public Builder setGateways(List<String> urls) {
            for (String url : urls) {
                if (!url.matches("https?://[^/?#\\s]+(/[^?#\\s]*)?")
                        || URI.create(url).getHost() == null) {
                    throw new IllegalArgumentException("invalid gateway URL \"" + url
                            + "\": expected http://HOST:PORT or https://HOST:PORT, without \"_\" in HOST");
                }
            }
            gatewayUrls = urls.stream().map(url -> url.replaceFirst("/+$", "")).toList();
            return this;
        }

        public Builder setApiKey(String apiKey) {
            this.apiKey = apiKey.strip();
            return this;
        }

        /** Trusts the PEM certificates in {@code caFile} instead of the JDK's. Null selects the JDK's. */
        public Builder setCaFile(@Nullable Path caFile) {
            this.caFile = caFile;
            return this;
        }

        /** Sets the timeout of one attempt. The default is 30 s. */
        public Builder setRequestTimeout(Duration requestTimeout) {
            this.requestTimeout = requestTimeout;
            return this;
        }

        /** Sets the time after which no retry begins, without the wait for a failing gateway. The default is 30 s, and zero disables retries. */
        public Builder setRetryTimeout(Duration retryTimeout) {
            this.retryTimeout = retryTimeout;
            return this;
        }

        /** Makes the numbers in the attributes of documents and hits print as written, like those of records. None is then a {@code Double}. */
        public Builder keepNumberNotation() {
            responseReader = responseReader.with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
            return this;
        }

        Builder setSleeper(Backoff.Sleeper sleeper) {
            this.sleeper = sleeper;
            return this;
        }

        public WorthwiseClient build() {
            if (gatewayUrls.isEmpty()) {
                throw new IllegalArgumentException("at least one gateway URL is required");
            }
            if (!apiKey.matches("[!-~]+")) {
                throw new IllegalArgumentException("an API key of printable ASCII characters is required");
            }
            HttpClient.Builder http =
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(3));
            if (caFile != null) {
                http.sslContext(TrustedCertificates.createSslContext(caFile));
            }
            return new WorthwiseClient(new GatewayPool(
                    http.build(),
                    responseReader,
                    gatewayUrls,
                    apiKey,
                    requestTimeout,
                    createBackoffFactory(retryTimeout, sleeper)));
        }

        private static Supplier<Backoff> createBackoffFactory(Duration retryTimeout, Backoff.Sleeper sleeper) {
            return () -> new Backoff(retryTimeout, sleeper);
        }
    }
}
