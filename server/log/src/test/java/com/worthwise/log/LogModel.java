package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The write semantics of the HTTP API on plain maps, one operation at a time. */
final class LogModel {
    private final Map<ByteString, Workspace> workspaces = new HashMap<>();
    /** Every change ever made, without log times and text versions. */
    final List<Change> history = new ArrayList<>();

    long lastVersion;

    private static final class Workspace {
        final Map<ByteString, Document> documents = new HashMap<>();
        long latestVersion;
        long deletedVersion;
        boolean deleted;
    }

    private static final class Document {
        Change live;
        List<String> readers = List.of("*");
        WriteOperation sourceOperation;
        long sourceResultVersion;
    }

    /** Removes the fields that the model does not predict. */
    static Change normalizeChange(Change change) {
        return change.toBuilder().clearLogTimeMillis().clearTextVersion().build();
    }

    WriteResult applyOperation(WriteOperation operation) {
        Workspace workspace = getWorkspace(operation.getKey());
        if (operation.hasDeleteWorkspace()) {
            if (!workspace.deleted) {
                workspace.deleted = true;
                workspace.deletedVersion = assignVersion(workspace);
                workspace.documents.clear();
                history.add(
                        createChange(Change.Kind.WORKSPACE_DELETION, operation).build());
            }
            return createResult(Outcome.APPLIED, workspace.deletedVersion);
        }
        boolean reopens = operation.hasPutWorkspace() && operation.getIfVersion() == workspace.deletedVersion;
        if (workspace.deleted && !reopens) {
            return createResult(Outcome.WORKSPACE_DELETED, workspace.deletedVersion);
        }
        if (operation.hasPutWorkspace()) {
            if (workspace.latestVersion == 0 && operation.hasIfVersion()) {
                return createResult(Outcome.VERSION_MISMATCH, 0);
            }
            if (workspace.deleted || workspace.latestVersion == 0) {
                workspace.deleted = false;
                assignVersion(workspace);
            }
            return createResult(Outcome.APPLIED, workspace.latestVersion);
        }
        return applyToDocument(operation, workspace);
    }

    long getLiveVersion(ByteString key) {
        Document document = getWorkspace(key).documents.get(key);
        return document == null || document.live == null ? 0 : document.live.getVersion();
    }

    /** Returns the highest source version of a document, or -1. */
    long getSourceVersion(ByteString key) {
        Document document = getWorkspace(key).documents.get(key);
        return document == null || document.sourceOperation == null ? -1 : document.sourceOperation.getSourceVersion();
    }

    WorkspaceState getWorkspaceState(ByteString workspaceKey) {
        Workspace workspace = getWorkspace(workspaceKey);
        Map<ByteString, Change> documents = collectLiveDocuments(Keys.getPrefixRange(workspaceKey));
        return WorkspaceState.newBuilder()
                .setLatestVersion(workspace.latestVersion)
                .setDeleted(workspace.deleted)
                .setDeletedVersion(workspace.deletedVersion)
                .setDocumentCount(documents.size())
                .setChunkCount(documents.values().stream()
                        .mapToInt(change ->
                                ChunkList.countChunks(change.getHeader().getChunkList()))
                        .sum())
                .build();
    }

    NavigableMap<ByteString, Change> collectLiveDocuments(KeyRange range) {
        NavigableMap<ByteString, Change> live = new TreeMap<>(Keys::compareKeys);
        for (Workspace workspace : workspaces.values()) {
            workspace.documents.forEach((key, document) -> {
                if (document.live != null && KeyRanges.containsKey(range, key)) {
                    live.put(key, document.live);
                }
            });
        }
        return live;
    }

    private WriteResult applyToDocument(WriteOperation operation, Workspace workspace) {
        Document document = workspace.documents.computeIfAbsent(operation.getKey(), _ -> new Document());
        long sourceVersion = getSourceVersion(operation.getKey());
        if (operation.hasSourceVersion() && operation.getSourceVersion() < sourceVersion) {
            return createResult(Outcome.STALE_SOURCE_VERSION, 0);
        }
        if (operation.hasSourceVersion() && operation.getSourceVersion() == sourceVersion) {
            return operation.getOperationDigest().equals(document.sourceOperation.getOperationDigest())
                    ? createResult(Outcome.APPLIED, document.sourceResultVersion)
                    : createResult(Outcome.SOURCE_VERSION_CONFLICT, 0);
        }
        if (operation.hasIfVersion()
                && (document.live == null || document.live.getVersion() != operation.getIfVersion())) {
            return createResult(Outcome.VERSION_MISMATCH, getLiveVersion(operation.getKey()));
        }
        if (operation.hasPatch() && document.live == null) {
            return createResult(Outcome.NOT_FOUND, 0);
        }
        assignVersion(workspace);
        if (operation.hasSourceVersion()) {
            document.sourceOperation = operation;
            document.sourceResultVersion = lastVersion;
        }
        if (operation.hasDelete()) {
            document.live = null;
            history.add(createChange(Change.Kind.DOCUMENT_TOMBSTONE, operation).build());
        } else {
            document.live = createDocument(operation, document);
            history.add(document.live);
        }
        return createResult(Outcome.APPLIED, lastVersion);
    }

    private Change createDocument(WriteOperation operation, Document document) {
        Change.Builder change = createChange(Change.Kind.DOCUMENT, operation);
        if (operation.hasPut()) {
            change.setHeader(operation.getPut().getHeader())
                    .setPageText(operation.getPut().getPageText());
            if (operation.getPut().hasReaders()) {
                document.readers = operation.getPut().getReaders().getValuesList();
            }
        } else {
            PatchDocument patch = operation.getPatch();
            DocumentHeader old = document.live.getHeader();
            change.setPageText(document.live.getPageText())
                    .getHeaderBuilder()
                    .setChunkList(old.getChunkList())
                    .setTitle(patch.hasTitle() ? patch.getTitle() : old.getTitle())
                    .addAllAttributes(
                            patch.hasAttributes()
                                    ? patch.getAttributes().getAttributesList()
                                    : old.getAttributesList());
            if (patch.hasReaders()) {
                document.readers = patch.getReaders().getValuesList();
            }
        }
        return change.addAllReaders(document.readers).build();
    }

    private Change.Builder createChange(Change.Kind kind, WriteOperation operation) {
        return Change.newBuilder().setKind(kind).setKey(operation.getKey()).setVersion(lastVersion);
    }

    private long assignVersion(Workspace workspace) {
        workspace.latestVersion = ++lastVersion;
        return lastVersion;
    }

    private Workspace getWorkspace(ByteString key) {
        return workspaces.computeIfAbsent(Keys.getWorkspaceKey(key), _ -> new Workspace());
    }

    private static WriteResult createResult(Outcome outcome, long version) {
        return WriteResult.newBuilder().setOutcome(outcome).setVersion(version).build();
    }
}
