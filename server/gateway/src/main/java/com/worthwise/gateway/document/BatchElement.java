package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The fields of one element of {@code operations}, which can come in any order. */
final class BatchElement {
    private final OperationFields fields = new OperationFields(true);
    private final RecordJson record = new RecordJson();
    private @Nullable String restoreFieldName;
    private @Nullable String kind;
    private @Nullable String workspaceId;
    private @Nullable String documentId;

    /** The element's own {@code max_overwritten_version} replaces {@code defaultMaxOverwrittenVersion}. */
    BatchElement(@Nullable Long defaultMaxOverwrittenVersion) {
        fields.setMaxOverwrittenVersion(defaultMaxOverwrittenVersion);
    }

    void readField(JsonInput input, String name) throws IOException {
        switch (name) {
            case "op" -> kind = input.readString(name);
            case "workspace_id" -> workspaceId = input.readIdentifier(name);
            case "document_id" -> documentId = input.readIdentifier(name);
            case "if_version" -> fields.setIfVersion(input.readInteger(name, 1, JsonInput.MAX_VERSION));
            case WriteApi.IF_DELETED_VERSION ->
                fields.setIfDeletedVersion(input.readInteger(name, 0, JsonInput.MAX_VERSION));
            case "max_overwritten_version" ->
                fields.setMaxOverwrittenVersion(input.readInteger(name, 0, JsonInput.MAX_VERSION));
            case "source_time_ms" -> fields.setSourceTimeMillis(input.readInteger(name, 0, JsonInput.MAX_VERSION));
            case "deleted",
                    "overwrite",
                    "keep_changes",
                    "keep_attributes",
                    "field_sources",
                    WriteApi.IF_UNCHANGED_SINCE -> {
                restoreFieldName = name;
                record.readField(input, name);
            }
            default -> fields.readField(input, name);
        }
    }

    WriteOperation buildOperation(Permissions permissions) {
        String operationKind = JsonInput.requireField(kind, "op");
        String workspace = JsonInput.requireField(workspaceId, "workspace_id");
        permissions.requireWorkspace(workspace);
        ByteString key = Keys.createDocumentKey(
                Keys.createWorkspaceKey(workspace), JsonInput.requireField(documentId, "document_id"));
        if (restoreFieldName != null && !operationKind.equals("restore")) {
            throw JsonInput.createUnknownFieldError(restoreFieldName);
        }
        return switch (operationKind) {
            case "put" -> fields.buildPut(key);
            case "patch" -> fields.buildPatch(key);
            case "delete" -> fields.buildDelete(key);
            case "restrict" -> fields.buildRestriction(key);
            case "restore" -> fields.buildRestore(key, record);
            default ->
                throw ApiException.ofInvalidRequest("op must be put, patch, delete, restrict or restore, but is "
                        + ApiException.quoteInput(operationKind));
        };
    }
}
