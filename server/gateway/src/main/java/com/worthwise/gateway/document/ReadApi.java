package com.worthwise.gateway.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.gateway.search.FreshnessReader;
import com.worthwise.gateway.search.FreshnessReport;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.RejectedDocument;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The linearizable reads of documents and workspaces. */
public final class ReadApi {
    private static final int MAX_INLINE_RESPONSE_BYTES = 128 << 10;

    private final PartitionReader reader;
    private final LogReader logReader;
    private final FreshnessReader freshnessReader;
    private final Executor workerExecutor;

    public ReadApi(NodeContext context, LogReader logReader, FreshnessReader freshnessReader, Executor workerExecutor) {
        this.freshnessReader = freshnessReader;
        reader = new PartitionReader(context);
        this.logReader = logReader;
        this.workerExecutor = workerExecutor;
    }

    public CompletableFuture<HttpResponse> getDocument(ApiRequest request) {
        request.requireEmptyBody();
        ByteString key = request.createDocumentKey();
        String documentId = request.getPathParameter("document_id");
        Admission admission = request.getAdmission();
        return logReader.readDocument(key, admission).thenCompose(response -> {
            requireNotDeleted(response.getWorkspace());
            if (response.getLost()) {
                throw createDamagedException(key);
            }
            if (!response.hasDocument()) {
                throw new ApiException(
                        ErrorCode.NOT_FOUND, "document " + ApiException.quoteInput(documentId) + " does not exist");
            }
            Change document = response.getDocument();
            long responseBytes = estimateResponseBytes(document);
            admission.reserveBytes(DocumentText.getMaxTextBytes(document));
            return CompletableFuture.supplyAsync(
                    () -> JsonOutput.createVersionedResponse(
                            document.getVersion(),
                            JsonOutput.encodeObject(admission, json -> writeDocument(json, documentId, response))),
                    responseBytes > MAX_INLINE_RESPONSE_BYTES ? workerExecutor : Runnable::run);
        });
    }

    public CompletableFuture<HttpResponse> getWorkspace(ApiRequest request) {
        request.requireEmptyBody();
        ByteString workspaceKey = request.createWorkspaceKey();
        return reader.checkVersions(workspaceKey, List.of(), List.of(), PartitionReader.DEFAULT_TIMEOUT_MILLIS)
                .thenCompose(check -> {
                    WorkspaceState workspace = check.getWorkspace();
                    requireLive(workspace);
                    return freshnessReader
                            .readFreshness(workspaceKey, check)
                            .thenCompose(freshness -> freshnessReader
                                    .listRejectedDocuments(workspaceKey, freshness)
                                    .thenApply(rejected -> createWorkspaceResponse(workspace, freshness, rejected)));
                });
    }

    private static HttpResponse createWorkspaceResponse(
            WorkspaceState workspace, FreshnessReport freshness, List<RejectedDocument> rejectedDocuments) {
        return JsonOutput.createResponse(200, json -> {
            json.writeNumberField("document_count", workspace.getDocumentCount());
            json.writeNumberField("chunk_count", workspace.getChunkCount());
            freshness.writeField(json);
            json.writeArrayFieldStart("rejected_documents");
            for (RejectedDocument document : rejectedDocuments) {
                json.writeStartObject();
                json.writeStringField("document_id", Keys.getDocumentId(document.getDocumentKey()));
                json.writeNumberField("chunk_count", document.getChunkCount());
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    /** The response holds the text twice: whole and in chunks. */
    private static long estimateResponseBytes(Change document) {
        return document.getSerializedSize() + 2 * DocumentText.getMaxTextBytes(document);
    }

    private static void writeDocument(JsonGenerator json, String documentId, GetDocumentResponse response)
            throws IOException {
        Change document = response.getDocument();
        byte[] text = DocumentText.fromChange(document).readText();
        json.writeStringField("document_id", documentId);
        json.writeNumberField("version", document.getVersion());
        JsonOutput.writeOptionalField(json, "source_version", response.hasSourceVersion(), response.getSourceVersion());
        JsonOutput.writeTextField(json, "title", document.getHeader().getTitleBytes());
        json.writeFieldName("text");
        json.writeUTF8String(text, 0, text.length);
        JsonOutput.writeStringsField(json, "readers", document.getReadersList());
        AttributeJson.writeAttributesField(json, document.getHeader().getAttributesList());
        ChunkList chunks = new ChunkList(document.getHeader().getChunkList());
        json.writeArrayFieldStart("chunks");
        for (int chunkIndex = 0; chunkIndex < chunks.getChunkCount(); chunkIndex++) {
            json.writeStartObject();
            json.writeNumberField("chunk_index", chunkIndex);
            json.writeStringField("chunk_hash", chunks.getHash(chunkIndex).toString());
            json.writeNumberField("start_byte", chunks.getStartByte(chunkIndex));
            json.writeFieldName("text");
            json.writeUTF8String(text, chunks.getStartByte(chunkIndex), chunks.getLengthBytes(chunkIndex));
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void requireLive(WorkspaceState workspace) {
        requireNotDeleted(workspace);
        if (workspace.getLatestVersion() == 0) {
            throw new ApiException(ErrorCode.NOT_FOUND, "the workspace does not exist");
        }
    }

    private static void requireNotDeleted(WorkspaceState workspace) {
        if (workspace.getDeleted()) {
            throw ApiException.ofDeletedWorkspace(workspace.getDeletedVersion(), workspace.getDeletedTimeMillis());
        }
    }

    static ApiException createDamagedException(ByteString documentKey) {
        return new ApiException(
                ErrorCode.DOCUMENT_DAMAGED,
                "every stored copy of document " + ApiException.quoteInput(Keys.getDocumentId(documentKey))
                        + " is damaged: put it again or delete it, or if it has source versions, restore it with `import --overwrite`");
    }
}
