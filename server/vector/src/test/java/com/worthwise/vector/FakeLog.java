package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FetchDocumentsResponse;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The changes of one partition, and a node that answers FetchDocuments from them. */
final class FakeLog {
    static final String ADDRESS = "log:1";

    final List<Change> history = new ArrayList<>();
    final TreeMap<ByteString, Change> liveDocuments = new TreeMap<>(Keys::compareKeys);

    private final Simulation simulation;

    FakeLog(Simulation simulation) {
        this.simulation = simulation;
        simulation
                .startNode(ADDRESS, Settings.DEFAULTS)
                .getTransport()
                .registerHandler(LogMethods.FETCH_DOCUMENTS, request -> {
                    // Like the log at its size limit, it processes only some of the keys.
                    List<ByteString> keys =
                            request.getDocumentKeysList().stream().limit(48).toList();
                    return CompletableFuture.completedFuture(FetchDocumentsResponse.newBuilder()
                            .addAllDocuments(keys.stream()
                                    .map(liveDocuments::get)
                                    .filter(Objects::nonNull)
                                    .toList())
                            .setProcessedCount(keys.size())
                            .build());
                });
    }

    static ByteString createKey(String workspaceId, String documentId) {
        return Keys.createDocumentKey(Keys.createWorkspaceKey(workspaceId), documentId);
    }

    long getTimeMillis() {
        return 1 + simulation.getNowNanos() / 1_000_000;
    }

    Change putDocument(String workspaceId, String documentId, String... chunks) {
        byte[] text = String.join("", chunks).getBytes(StandardCharsets.UTF_8);
        ChunkList.Builder chunkList = new ChunkList.Builder(text);
        int startByte = 0;
        for (String chunk : chunks) {
            chunkList.addChunk(startByte, chunk.length());
            startByte += chunk.length();
        }
        return appendChange(Change.newBuilder()
                .setKey(createKey(workspaceId, documentId))
                .setHeader(DocumentHeader.newBuilder()
                        .setChunkList(chunkList.build().toBytes()))
                .addReaders("*")
                .setPageText(PageText.compressText(text)));
    }

    Change patchReaders(String workspaceId, String documentId, String reader) {
        return appendChange(liveDocuments.get(createKey(workspaceId, documentId)).toBuilder()
                .clearReaders()
                .addReaders(reader));
    }

    Change patchAttribute(String workspaceId, String documentId, Attribute attribute) {
        Change.Builder change = liveDocuments.get(createKey(workspaceId, documentId)).toBuilder();
        change.getHeaderBuilder().clearAttributes().addAttributes(attribute);
        return appendChange(change);
    }

    Change deleteDocument(String workspaceId, String documentId) {
        return appendChange(
                Change.newBuilder().setKind(Change.Kind.DOCUMENT_TOMBSTONE).setKey(createKey(workspaceId, documentId)));
    }

    Change deleteWorkspace(String workspaceId) {
        return appendChange(Change.newBuilder()
                .setKind(Change.Kind.WORKSPACE_DELETION)
                .setKey(Keys.createWorkspaceKey(workspaceId)));
    }

    private Change appendChange(Change.Builder builder) {
        Change change = builder.setVersion(history.size() + 1L)
                .setLogTimeMillis(getTimeMillis())
                .build();
        history.add(change);
        switch (change.getKind()) {
            case DOCUMENT -> liveDocuments.put(change.getKey(), change);
            case DOCUMENT_TOMBSTONE -> liveDocuments.remove(change.getKey());
            default -> liveDocuments.keySet().removeIf(key -> key.startsWith(change.getKey()));
        }
        return change;
    }
}
