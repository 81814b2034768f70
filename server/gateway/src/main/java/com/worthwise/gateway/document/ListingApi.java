package com.worthwise.gateway.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.FilterParser;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.ListWorkspacesRequest;
import com.worthwise.protocol.message.ListWorkspacesResponse;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.RpcMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The paginated listings. A cursor is a key in Base64, so it stays valid across writes and splits. */
public final class ListingApi {
    public static final String SKIP_DAMAGED = "skip_damaged";

    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1000;
    /** Bounds the work for one response, if most rows are tombstones or most partitions are empty. */
    private static final int MAX_READS_PER_RESPONSE = 64;

    /** A listing of documents starts no further read after this time, and returns a short page. */
    private static final long MAX_SCAN_MILLIS = 1000;

    /** A key with two IDs of the maximum length, and one of them as JSON. */
    private static final long MAX_ENTRY_BYTES = 1024;
    /** The log returns 1 MiB of records and one more, of any size. */
    private static final long MAX_RECORDS_BYTES = 7 << 20;

    private static final long EXPECTED_LISTING_BYTES = 2 << 20;

    private static final ByteString WORKSPACE_CURSOR_PREFIX = ByteString.copyFromUtf8("ws:");

    private final PartitionReader reader;
    private final Clock clock;
    private final Executor workerExecutor;

    public ListingApi(NodeContext context, Executor workerExecutor) {
        reader = new PartitionReader(context);
        clock = context.environment().getClock();
        this.workerExecutor = workerExecutor;
    }

    public CompletableFuture<HttpResponse> listWorkspaces(ApiRequest request, Permissions permissions) {
        request.requireEmptyBody();
        ByteString startKey = parseCursor(request.findParameter("cursor"), WORKSPACE_CURSOR_PREFIX)
                .substring(WORKSPACE_CURSOR_PREFIX.size());
        if (!Keys.isWorkspaceBoundary(startKey)) {
            throw createCursorError();
        }
        return permissions.workspaceIds().isEmpty()
                ? scanWorkspaces(startKey, reserveEntries(request), new ArrayList<>(), MAX_READS_PER_RESPONSE)
                : readWorkspaces(permissions.workspaceIds(), startKey, reserveEntries(request));
    }

    public CompletableFuture<HttpResponse> listDocuments(ApiRequest request) {
        return scanDocuments(parseDocumentListing(request), MAX_READS_PER_RESPONSE);
    }

    /** {@code POST W/list}. The log evaluates the filter, so a page is as current as one of {@link #listDocuments}. */
    public CompletableFuture<HttpResponse> listMatchingDocuments(ApiRequest request) {
        ByteString workspaceKey = request.createWorkspaceKey();
        DocumentFilter.Builder filter = DocumentFilter.newBuilder();
        ListDocumentsRequest.Builder listing = ListDocumentsRequest.newBuilder()
                .setWorkspaceKey(workspaceKey)
                .setAfterKey(workspaceKey)
                .setLimit(DEFAULT_LIMIT);
        request.parseBody((input, name) -> {
            switch (name) {
                case "filter" -> FilterParser.readFilter(input, filter);
                case "limit" -> listing.setLimit((int) input.readInteger(name, 1, MAX_LIMIT));
                case "cursor" -> listing.setAfterKey(parseCursor(input.readString(name), workspaceKey));
                default -> throw JsonInput.createUnknownFieldError(name);
            }
        });
        listing.setFilter(filter);
        request.getAdmission()
                .reserveBytes(MAX_ENTRY_BYTES * listing.getLimit() + HeapSizes.estimateBytes(listing.getFilter()) / 2);
        // Each read sends the filter again.
        int maxReadCount = Math.clamp(
                EXPECTED_LISTING_BYTES / (1 + listing.getFilter().getSerializedSize()), 1, MAX_READS_PER_RESPONSE);
        return scanDocuments(listing.build(), maxReadCount);
    }

    public CompletableFuture<HttpResponse> listRecords(ApiRequest request) {
        Admission admission = request.getAdmission();
        admission.reserveBytes(MAX_RECORDS_BYTES);
        boolean skipsDamaged = Objects.equals(request.findIntegerParameter(SKIP_DAMAGED, 0, 1), 1L);
        return readListing(LogMethods.LIST_RECORDS, parseDocumentListing(request))
                .thenApplyAsync(
                        response -> {
                            ReadApi.requireLive(response.getWorkspace());
                            if (response.getLostDocumentKeysCount() > 0 && !skipsDamaged) {
                                throw ReadApi.createDamagedException(response.getLostDocumentKeys(0));
                            }
                            return createResponse(
                                    admission,
                                    "records",
                                    response.getRecordsList(),
                                    RecordJson::writeRecord,
                                    json -> {
                                        writeDeletedVersion(json, response.getWorkspace());
                                        if (skipsDamaged) {
                                            JsonOutput.writeStringsField(
                                                    json,
                                                    "damaged_document_ids",
                                                    response.getLostDocumentKeysList().stream()
                                                            .map(Keys::getDocumentId)
                                                            .toList());
                                        }
                                    },
                                    response.hasNextAfterKey() ? response.getNextAfterKey() : null);
                        },
                        workerExecutor);
    }

    /** Reads one partition after another, up to the first workspace beyond {@code limit}, whose key is the cursor. */
    private CompletableFuture<HttpResponse> scanWorkspaces(
            ByteString startKey, int limit, List<ListWorkspacesResponse.Entry> entries, int remainingReadCount) {
        ListWorkspacesRequest.Builder request =
                ListWorkspacesRequest.newBuilder().setStartKey(startKey).setLimit(limit + 1 - entries.size());
        return reader.readFromLeader(
                        startKey,
                        LogMethods.LIST_WORKSPACES,
                        PartitionReader.DEFAULT_TIMEOUT_MILLIS,
                        route -> request.setPartitionId(route.getPartitionId()).build())
                .thenCompose(response -> {
                    entries.addAll(response.getEntriesList());
                    boolean full = entries.size() > limit;
                    ByteString nextKey = full ? entries.removeLast().getWorkspaceKey() : response.getEndKey();
                    return full || nextKey.isEmpty() || remainingReadCount == 1
                            ? CompletableFuture.completedFuture(createWorkspacesResponse(entries, nextKey))
                            : scanWorkspaces(nextKey, limit, entries, remainingReadCount - 1);
                });
    }

    /** Reads only {@code workspaceIds}, so that not even the cursor names another workspace. */
    private CompletableFuture<HttpResponse> readWorkspaces(Set<String> workspaceIds, ByteString startKey, int limit) {
        List<ByteString> keys = workspaceIds.stream()
                .map(Keys::createWorkspaceKey)
                .filter(key -> Keys.compareKeys(key, startKey) >= 0)
                .sorted(Keys::compareKeys)
                .toList();
        return Futures.collectResults(
                        keys.stream().limit(limit).map(this::readWorkspace).toList())
                .thenApply(entries -> createWorkspacesResponse(
                        entries.stream()
                                .filter(entry -> entry.getWorkspace().getLatestVersion() != 0)
                                .toList(),
                        keys.size() > limit ? keys.get(limit) : ByteString.EMPTY));
    }

    private CompletableFuture<ListWorkspacesResponse.Entry> readWorkspace(ByteString key) {
        return reader.checkVersions(key, List.of(), List.of(), PartitionReader.DEFAULT_TIMEOUT_MILLIS)
                .thenApply(check -> ListWorkspacesResponse.Entry.newBuilder()
                        .setWorkspaceKey(key)
                        .setWorkspace(check.getWorkspace())
                        .build());
    }

    private CompletableFuture<HttpResponse> scanDocuments(ListDocumentsRequest request, int maxReadCount) {
        return scanDocuments(request, new ArrayList<>(), maxReadCount, clock.getMonotonicMillis() + MAX_SCAN_MILLIS);
    }

    private CompletableFuture<HttpResponse> scanDocuments(
            ListDocumentsRequest request,
            List<ListDocumentsResponse.Entry> entries,
            int remainingReadCount,
            long stopMillis) {
        return readListing(LogMethods.LIST_DOCUMENTS, request).thenCompose(response -> {
            ReadApi.requireLive(response.getWorkspace());
            entries.addAll(response.getEntriesList());
            int missingCount = request.getLimit() - response.getEntriesCount();
            if (response.hasNextAfterKey()
                    && missingCount > 0
                    && remainingReadCount > 1
                    && clock.getMonotonicMillis() < stopMillis) {
                ListDocumentsRequest next = request.toBuilder()
                        .setAfterKey(response.getNextAfterKey())
                        .setLimit(missingCount)
                        .build();
                return scanDocuments(next, entries, remainingReadCount - 1, stopMillis);
            }
            return CompletableFuture.completedFuture(createResponse(
                    null,
                    "documents",
                    entries,
                    ListingApi::writeDocument,
                    _ -> {},
                    response.hasNextAfterKey() ? response.getNextAfterKey() : null));
        });
    }

    private <R extends MessageLite> CompletableFuture<R> readListing(
            RpcMethod<ListDocumentsRequest, R> method, ListDocumentsRequest request) {
        return reader.readLargeResponse(
                request.getWorkspaceKey(),
                method,
                route -> request.toBuilder()
                        .setPartitionId(route.getPartitionId())
                        .build());
    }

    private static ListDocumentsRequest parseDocumentListing(ApiRequest request) {
        request.requireEmptyBody();
        ByteString workspaceKey = request.createWorkspaceKey();
        return ListDocumentsRequest.newBuilder()
                .setWorkspaceKey(workspaceKey)
                .setLimit(reserveEntries(request))
                .setAfterKey(parseCursor(request.findParameter("cursor"), workspaceKey))
                .build();
    }

    /** Returns the {@code limit} of {@code request}, after reserving the memory for as many entries. */
    private static int reserveEntries(ApiRequest request) {
        Long limit = request.findIntegerParameter("limit", 1, MAX_LIMIT);
        int entryCount = limit == null ? DEFAULT_LIMIT : limit.intValue();
        request.getAdmission().reserveBytes(MAX_ENTRY_BYTES * entryCount);
        return entryCount;
    }

    /** Returns the decoded cursor, which must start with {@code prefix}, or {@code prefix} without a cursor. */
    private static ByteString parseCursor(@Nullable String cursor, ByteString prefix) {
        ByteString key;
        try {
            key = cursor == null
                    ? prefix
                    : UnsafeByteOperations.unsafeWrap(Base64.getUrlDecoder().decode(cursor));
        } catch (IllegalArgumentException _) {
            throw createCursorError();
        }
        if (!key.startsWith(prefix)) {
            throw createCursorError();
        }
        return key;
    }

    private static ApiException createCursorError() {
        return ApiException.ofInvalidRequest("cursor is not a next_cursor of this listing");
    }

    private static HttpResponse createWorkspacesResponse(
            List<ListWorkspacesResponse.Entry> entries, ByteString nextKey) {
        return createResponse(
                null,
                "workspaces",
                entries,
                ListingApi::writeWorkspace,
                _ -> {},
                nextKey.isEmpty() ? null : WORKSPACE_CURSOR_PREFIX.concat(nextKey));
    }

    private static <T> HttpResponse createResponse(
            @Nullable Admission admission,
            String fieldName,
            List<T> entries,
            JsonOutput.ElementWriter<T> writer,
            JsonOutput.FieldWriter extraFields,
            @Nullable ByteString cursor) {
        return HttpResponse.ofJson(200, JsonOutput.encodeObject(admission, json -> {
            JsonOutput.writeObjectsField(json, fieldName, entries, writer);
            extraFields.writeFields(json);
            json.writeStringField(
                    "next_cursor",
                    cursor == null
                            ? null
                            : Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray()));
        }));
    }

    private static void writeWorkspace(JsonGenerator json, ListWorkspacesResponse.Entry entry) throws IOException {
        json.writeStringField("workspace_id", Keys.getWorkspaceId(entry.getWorkspaceKey()));
        json.writeStringField(
                "state",
                entry.getRestoring() ? "restoring" : entry.getWorkspace().getDeleted() ? "deleted" : "live");
        json.writeNumberField("document_count", entry.getWorkspace().getDocumentCount());
        json.writeNumberField("chunk_count", entry.getWorkspace().getChunkCount());
        if (!entry.getWorkspace().getDeleted()) {
            writeDeletedVersion(json, entry.getWorkspace());
        }
    }

    /** Only a reopened workspace has these fields. */
    private static void writeDeletedVersion(JsonGenerator json, WorkspaceState workspace) throws IOException {
        if (workspace.getDeletedVersion() != 0) {
            json.writeNumberField(WriteApi.DELETED_VERSION, workspace.getDeletedVersion());
            json.writeNumberField(WriteApi.DELETED_TIME, workspace.getDeletedTimeMillis());
        }
    }

    private static void writeDocument(JsonGenerator json, ListDocumentsResponse.Entry entry) throws IOException {
        json.writeStringField("document_id", Keys.getDocumentId(entry.getDocumentKey()));
        json.writeNumberField("version", entry.getVersion());
        JsonOutput.writeOptionalField(json, "source_version", entry.hasSourceVersion(), entry.getSourceVersion());
    }
}
