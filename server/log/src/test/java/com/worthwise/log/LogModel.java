package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.ChunkList;
import java.util.ArrayList;
import java.util.Comparator;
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
        long version;
        final Map<String, WriteOperation> writesByField = new HashMap<>();
        final Map<String, Source> sourcesByField = new HashMap<>();

        Source getSource(String field) {
            return sourcesByField.getOrDefault(field, Source.NONE);
        }

        Source getHighestSource() {
            return sourcesByField.values().stream()
                    .max(Comparator.comparingLong(Source::sourceVersion))
                    .orElse(Source.NONE);
        }
    }

    private record Source(long sourceVersion, ByteString digest, long resultVersion) {
        static final Source NONE = new Source(-1, ByteString.EMPTY, 0);
    }

    /** Removes the fields that the model does not predict. */
    static Change normalizeChange(Change change) {
        return change.toBuilder()
                .clearLogTimeMillis()
                .clearTextVersion()
                .clearPrevious()
                .build();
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
        WriteResult.Builder result = applyToDocument(operation, workspace).toBuilder();
        switch (result.getOutcome()) {
            case STALE_SOURCE_VERSION, SOURCE_VERSION_CONFLICT ->
                result.setStoredSourceVersion(getSourceVersion(operation.getKey()))
                        .setStoredVersion(workspace.documents.get(operation.getKey()).version);
            case VERSION_MISMATCH ->
                result.setRestrictedCount(workspace.documents.values().stream()
                        .filter(document -> !listReaders(document).contains("*"))
                        .count());
            default -> {}
        }
        return result.build();
    }

    long getLiveVersion(ByteString key) {
        Document document = getWorkspace(key).documents.get(key);
        return document == null || document.live == null ? 0 : document.live.getVersion();
    }

    /** Returns the highest source version of a document, or -1. */
    long getSourceVersion(ByteString key) {
        Document document = getWorkspace(key).documents.get(key);
        return document == null ? -1 : document.getHighestSource().sourceVersion();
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
        List<String> fields = listFields(operation);
        if (operation.hasSourceVersion()) {
            long sourceVersion = operation.getSourceVersion();
            for (Source source : document.sourcesByField.values()) {
                if (source.sourceVersion() == sourceVersion
                        && sourceVersion >= document.getSource("text").sourceVersion()) {
                    if (!operation.getOperationDigest().equals(source.digest())) {
                        return createResult(Outcome.SOURCE_VERSION_CONFLICT, 0);
                    }
                    return isInEffect(operation, document)
                            ? createResult(Outcome.APPLIED, source.resultVersion())
                            : createResult(Outcome.STALE_SOURCE_VERSION, 0);
                }
            }
            Source readersSource = document.getSource("readers");
            if (fields.equals(List.of("readers"))
                    && readersSource.sourceVersion() == sourceVersion
                    && isInEffect(operation, document)) {
                return createResult(Outcome.APPLIED, readersSource.resultVersion());
            }
            fields.removeIf(field -> document.getSource(field).sourceVersion() >= sourceVersion);
            if (fields.isEmpty() && sourceVersion < getSourceVersion(operation.getKey())) {
                return createResult(Outcome.STALE_SOURCE_VERSION, 0);
            }
        }
        if (operation.hasIfVersion()
                && (document.live == null || document.live.getVersion() != operation.getIfVersion())) {
            return createResult(Outcome.VERSION_MISMATCH, getLiveVersion(operation.getKey())).toBuilder()
                    .setCommittedVersion(workspace.latestVersion)
                    .setRestricted(!listReaders(document).contains("*"))
                    .setRetainsReaders(
                            document.live == null && !listReaders(document).equals(List.of("*")))
                    .build();
        }
        if (operation.hasPatch() && document.live == null) {
            return createResult(Outcome.NOT_FOUND, 0);
        }
        if (operation.hasSourceVersion() && fields.isEmpty()) {
            return createResult(Outcome.APPLIED, document.live.getVersion());
        }
        document.version = assignVersion(workspace);
        Source source = operation.hasSourceVersion()
                ? new Source(operation.getSourceVersion(), operation.getOperationDigest(), lastVersion)
                : document.getHighestSource();
        for (String field : fields) {
            document.sourcesByField.put(field, source);
            document.writesByField.put(field, operation);
        }
        document.live = document.writesByField.get("text").hasPut() ? createDocument(operation, document) : null;
        history.add(
                document.live != null
                        ? document.live
                        : createChange(Change.Kind.DOCUMENT_TOMBSTONE, operation)
                                .build());
        return createResult(Outcome.APPLIED, lastVersion);
    }

    private boolean isInEffect(WriteOperation operation, Document document) {
        Change current = createDocument(operation, document);
        List<String> readers = (operation.hasPatch()
                        ? operation.getPatch().getReaders()
                        : operation.getPut().getReaders())
                .getValuesList();
        // An unversioned write before the first versioned one has undone nothing.
        boolean readersOverwritten = !document.getSource("readers").equals(Source.NONE)
                && !document.writesByField.get("readers").hasSourceVersion();
        if (listFields(operation).contains("readers")
                && (readersOverwritten || document.getSource("readers").sourceVersion() == operation.getSourceVersion())
                && !readers.equals(current.getReadersList())) {
            return false;
        }
        if (!operation.hasPatch()) {
            return operation.hasPut() == (document.live != null)
                    && operation
                            .getPut()
                            .getHeader()
                            .getChunkList()
                            .equals(current.getHeader().getChunkList());
        }
        PatchDocument patch = operation.getPatch();
        DocumentHeader header = document.live == null ? DocumentHeader.getDefaultInstance() : current.getHeader();
        return (document.live == null
                        && operation.getSourceVersion()
                                > document.getSource("text").sourceVersion())
                || (patch.hasTitle() && patch.getTitle().equals(header.getTitle()))
                || (patch.hasAttributes()
                        && patch.getAttributes().getAttributesList().equals(header.getAttributesList()))
                || (patch.hasReaders() && patch.getReaders().getValuesList().equals(current.getReadersList()));
    }

    private static List<String> listFields(WriteOperation operation) {
        List<String> fields =
                new ArrayList<>(operation.hasPatch() ? List.of() : List.of("text", "title", "attributes"));
        if (operation.getPatch().hasTitle()) {
            fields.add("title");
        }
        if (operation.getPatch().hasAttributes()) {
            fields.add("attributes");
        }
        if (operation.getPatch().hasReaders() || operation.getPut().hasReaders()) {
            fields.add("readers");
        }
        return fields;
    }

    private Change createDocument(WriteOperation operation, Document document) {
        PutDocument put = document.writesByField.get("text").getPut();
        WriteOperation title = document.writesByField.get("title");
        WriteOperation attributes = document.writesByField.get("attributes");
        return createChange(Change.Kind.DOCUMENT, operation)
                .setPageText(put.getPageText())
                .setHeader(DocumentHeader.newBuilder()
                        .setChunkList(put.getHeader().getChunkList())
                        .setTitle(
                                title.hasPatch()
                                        ? title.getPatch().getTitle()
                                        : title.getPut().getHeader().getTitle())
                        .addAllAttributes(attributes.getPatch().getAttributes().getAttributesList())
                        .addAllAttributes(attributes.getPut().getHeader().getAttributesList()))
                .addAllReaders(listReaders(document))
                .build();
    }

    private static List<String> listReaders(Document document) {
        WriteOperation readers = document.writesByField.get("readers");
        return readers == null
                ? List.of("*")
                : (readers.hasPatch()
                                ? readers.getPatch().getReaders()
                                : readers.getPut().getReaders())
                        .getValuesList();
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
