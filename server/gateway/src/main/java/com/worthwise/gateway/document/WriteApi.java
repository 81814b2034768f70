package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.admission.WorkspaceLimiter;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.message.DeleteWorkspace;
import com.worthwise.protocol.message.PutWorkspace;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The requests that write one document or workspace. */
public final class WriteApi {
    public static final String IF_DELETED_VERSION = "if_deleted_version";
    public static final String IF_UNCHANGED_SINCE = "if_unchanged_since";
    public static final String DELETED_VERSION = "deleted_version";
    public static final String DELETED_TIME = "deleted_time_ms";
    public static final String OVERWRITE = "overwrite";

    private final LogWriter writer;
    private final Clock clock;
    private final WorkspaceLimiter limiter;

    public WriteApi(LogWriter writer, WorkspaceLimiter limiter, Clock clock) {
        this.limiter = limiter;
        this.writer = writer;
        this.clock = clock;
    }

    public CompletableFuture<HttpResponse> putDocument(ApiRequest request) {
        ByteString key = request.createDocumentKey();
        String workspaceId = request.getPathParameter("workspace_id");
        limiter.admitWrite(workspaceId);
        OperationFields fields = parseFields(request);
        WriteOperation operation = limiter.addQuota(workspaceId, fields.buildPutWithoutText(key));
        int chunkCount = ChunkList.countChunks(operation.getPut().getHeader().getChunkList());
        CompletableFuture<Long> written =
                fields.mayBecomeDelta(operation) && writer.encodesEdit(operation, fields.getText().length)
                        ? writer.writeEdit(new EditEncoder.Edit(operation, fields.getText(), true))
                        : writer.writeOperation(fields.addText(operation));
        return written.thenApply(
                version -> createResponse(version, "{\"version\":" + version + ",\"chunk_count\":" + chunkCount + "}"));
    }

    public CompletableFuture<HttpResponse> patchDocument(ApiRequest request) {
        WriteOperation operation = parseFields(request).buildPatch(request.createDocumentKey());
        if (WorkspaceLimiter.isLimited(operation)) {
            limiter.admitWrite(request.getPathParameter("workspace_id"));
        }
        return writeOperation(operation);
    }

    public CompletableFuture<HttpResponse> deleteDocument(ApiRequest request) {
        request.requireEmptyBody();
        OperationFields fields = parseConditions(request);
        fields.setSourceVersion(request.findIntegerParameter("source_version", 0, JsonInput.MAX_VERSION));
        return writeOperation(fields.buildDelete(request.createDocumentKey()));
    }

    public CompletableFuture<HttpResponse> putWorkspace(ApiRequest request) {
        request.requireEmptyBody();
        WriteOperation.Builder operation = WriteOperation.newBuilder()
                .setKey(request.createWorkspaceKey())
                .setPutWorkspace(PutWorkspace.getDefaultInstance());
        DeleteWorkspace deletion = findExportedDeletion(request);
        if (deletion != null) {
            operation.setPutWorkspace(PutWorkspace.newBuilder()
                    .setDeletion(deletion)
                    .setOverwrite(Objects.equals(request.findIntegerParameter(OVERWRITE, 0, 1), 1L)));
        }
        Long ifVersion = request.findIfMatchVersion();
        if (ifVersion != null) {
            operation.setIfVersion(ifVersion);
        }
        return writeOperation(operation.build());
    }

    public CompletableFuture<HttpResponse> deleteWorkspace(ApiRequest request) {
        request.requireEmptyBody();
        WriteOperation.Builder operation = WriteOperation.newBuilder()
                .setKey(request.createWorkspaceKey())
                .setDeleteWorkspace(Objects.requireNonNullElse(
                        findExportedDeletion(request),
                        DeleteWorkspace.newBuilder()
                                .setTimeMillis(Math.max(0, clock.getWallClockMillis()))
                                .setReservesVersion(true)
                                .build()));
        Long ifUnchangedSince = request.findIntegerParameter(IF_UNCHANGED_SINCE, 0, JsonInput.MAX_VERSION);
        if (ifUnchangedSince != null) {
            operation.setIfVersion(ifUnchangedSince);
        }
        return writeOperation(operation.build());
    }

    /** Returns the deletion that the request restores from a backup, or null. */
    private static @Nullable DeleteWorkspace findExportedDeletion(ApiRequest request) {
        Long version = request.findIntegerParameter(DELETED_VERSION, 0, JsonInput.MAX_VERSION);
        Long timeMillis = request.findIntegerParameter(DELETED_TIME, 0, JsonInput.MAX_VERSION);
        if (version == null && timeMillis == null && request.findParameter(OVERWRITE) == null) {
            return null;
        }
        if (version == null || timeMillis == null) {
            throw ApiException.ofInvalidRequest(
                    "restoring a deletion needs both query parameters " + DELETED_VERSION + " and " + DELETED_TIME);
        }
        return DeleteWorkspace.newBuilder()
                .setExportedVersion(version)
                .setTimeMillis(timeMillis)
                .setReservesVersion(true)
                .build();
    }

    private CompletableFuture<HttpResponse> writeOperation(WriteOperation operation) {
        return writer.writeOperation(operation)
                .thenApply(version -> createResponse(version, "{\"version\":" + version + "}"));
    }

    /** These bodies hold only integers, and setting up a JSON generator would cost more than the rest of the response. */
    private static HttpResponse createResponse(long version, String body) {
        return JsonOutput.createVersionedResponse(version, List.of(body.getBytes(StandardCharsets.US_ASCII)));
    }

    private static OperationFields parseFields(ApiRequest request) {
        OperationFields fields = parseConditions(request);
        request.parseBody(fields::readField);
        fields.setBulk(request.getAdmission().isBulkRequest());
        return fields;
    }

    private static OperationFields parseConditions(ApiRequest request) {
        OperationFields fields = new OperationFields(false);
        fields.setIfVersion(request.findIfMatchVersion());
        fields.setIfDeletedVersion(request.findIntegerParameter(IF_DELETED_VERSION, 0, JsonInput.MAX_VERSION));
        fields.setMaxOverwrittenVersion(request.findMaxOverwrittenVersion());
        return fields;
    }
}
