package com.worthwise.gateway.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/batch}. The whole body is parsed first, so a request that fails as a whole has written nothing. */
public final class BatchApi {
    private static final int MAX_OPERATION_COUNT = 10_000;

    private final LogWriter writer;
    private final GatewayMetrics metrics;

    public BatchApi(LogWriter writer, GatewayMetrics metrics) {
        this.writer = writer;
        this.metrics = metrics;
    }

    public CompletableFuture<HttpResponse> writeBatch(ApiRequest request, Permissions permissions) {
        Batch batch = new Batch(permissions);
        request.parseBody(batch::readField);
        if (!batch.hasOperationsField) {
            throw ApiException.ofInvalidRequest("operations is required");
        }
        return Futures.collectResults(writer.writeGroups(batch.operationsByKey.values()))
                .thenApply(groupOutcomes -> JsonOutput.createResponse(
                        200,
                        json -> JsonOutput.writeObjectsField(
                                json, "results", batch.orderOutcomes(groupOutcomes), this::writeOutcome)));
    }

    private void writeOutcome(JsonGenerator json, WriteOutcome outcome) throws IOException {
        switch (outcome) {
            case WriteOutcome.Acknowledged acknowledged -> {
                metrics.countEvent(GatewayMetrics.Event.ACKNOWLEDGED_WRITE);
                json.writeNumberField("status", 200);
                json.writeNumberField("version", acknowledged.version());
                if (acknowledged.unchanged()) {
                    json.writeBooleanField("unchanged", true);
                }
            }
            case WriteOutcome.Failed failed -> {
                metrics.countFailedWrite(failed.error().getCode());
                failed.error().writeFields(json);
            }
        }
    }

    /** The operations of one request, grouped by document. Both maps have the same key order. */
    private static final class Batch {
        private final Permissions permissions;
        private final Map<ByteString, List<WriteOperation>> operationsByKey = new LinkedHashMap<>();
        private final Map<ByteString, List<Integer>> indexesByKey = new LinkedHashMap<>();
        private final Map<Integer, WriteOutcome> outcomesByIndex = new TreeMap<>();
        private boolean hasOperationsField;

        Batch(Permissions permissions) {
            this.permissions = permissions;
        }

        void readField(JsonInput input, String name) throws IOException {
            if (!name.equals("operations")) {
                throw JsonInput.createUnknownFieldError(name);
            }
            hasOperationsField = true;
            input.enterList(name);
            int listDepth = input.getDepth();
            for (int index = 0; input.advanceToElement(); index++) {
                if (index == MAX_OPERATION_COUNT) {
                    throw ApiException.ofExceededLimit(name, MAX_OPERATION_COUNT, "elements");
                }
                try {
                    Element element = new Element();
                    input.readObject("an operation", element::readField);
                    WriteOperation operation = element.buildOperation(permissions);
                    operationsByKey
                            .computeIfAbsent(operation.getKey(), _ -> new ArrayList<>(1))
                            .add(operation);
                    indexesByKey
                            .computeIfAbsent(operation.getKey(), _ -> new ArrayList<>(1))
                            .add(index);
                } catch (ApiException e) {
                    outcomesByIndex.put(index, new WriteOutcome.Failed(e));
                    input.skipToDepth(listDepth);
                }
            }
        }

        /** Returns all outcomes in request order, given those of the groups in {@link #operationsByKey}. */
        List<WriteOutcome> orderOutcomes(List<List<WriteOutcome>> groupOutcomes) {
            Iterator<List<WriteOutcome>> groups = groupOutcomes.iterator();
            for (List<Integer> indexes : indexesByKey.values()) {
                Iterator<WriteOutcome> outcomes = groups.next().iterator();
                indexes.forEach(index -> outcomesByIndex.put(index, outcomes.next()));
            }
            return List.copyOf(outcomesByIndex.values());
        }
    }

    /** The fields of one element of {@code operations}, which can come in any order. */
    private static final class Element {
        private final OperationFields fields = new OperationFields(true);
        private final RecordJson record = new RecordJson();
        private @Nullable String restoreFieldName;
        private @Nullable String kind;
        private @Nullable String workspaceId;
        private @Nullable String documentId;

        void readField(JsonInput input, String name) throws IOException {
            switch (name) {
                case "op" -> kind = input.readString(name);
                case "workspace_id" -> workspaceId = input.readIdentifier(name);
                case "document_id" -> documentId = input.readIdentifier(name);
                case "if_version" -> fields.setIfVersion(input.readInteger(name, 1, JsonInput.MAX_VERSION));
                case WriteApi.IF_DELETED_VERSION ->
                    fields.setIfDeletedVersion(input.readInteger(name, 0, JsonInput.MAX_VERSION));
                case "deleted", "overwrite", "field_sources" -> {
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
                case "restore" -> fields.buildRestore(key, record);
                default ->
                    throw ApiException.ofInvalidRequest("op must be put, patch, delete or restore, but is "
                            + ApiException.quoteInput(operationKind));
            };
        }
    }
}
