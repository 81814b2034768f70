package com.worthwise.gateway.admin;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.WorkspaceState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps the compaction or verification of a mistyped workspace ID from passing for an erasure. */
final class ErasureTargetCheck {
    /** A workspace with more tombstones is not the result of a typing error. */
    private static final int MAX_TOMBSTONE_COUNT = 1000;

    private final PartitionReader reader;

    ErasureTargetCheck(PartitionReader reader) {
        this.reader = reader;
    }

    /** Fails with 404 unless the workspace was created or had a document. The empty key means all, and passes. */
    CompletableFuture<ByteString> requireWrittenWorkspace(ByteString workspaceKey) {
        if (workspaceKey.isEmpty()) {
            return CompletableFuture.completedFuture(workspaceKey);
        }
        return reader.checkVersions(workspaceKey, List.of(), List.of(), PartitionReader.DEFAULT_TIMEOUT_MILLIS)
                .thenCompose(check -> {
                    WorkspaceState workspace = check.getWorkspace();
                    if (workspace.getLatestVersion() == 0) {
                        throw createNotFound(workspaceKey, "does not exist");
                    }
                    if (workspace.getOnlyDeleted()) {
                        throw createNotFound(workspaceKey, "was deleted, but never written. Check the ID, or omit it");
                    }
                    return workspace.getDocumentCount() > 0 || workspace.getDeletedVersion() > 0
                            ? CompletableFuture.completedFuture(workspaceKey)
                            : requireFormerDocument(workspaceKey);
                });
    }

    /** The delete of an absent document creates its workspace, but only the tombstone of a former document has readers. */
    private CompletableFuture<ByteString> requireFormerDocument(ByteString workspaceKey) {
        return reader.readLargeResponse(
                        workspaceKey,
                        LogMethods.LIST_RECORDS,
                        route -> ListDocumentsRequest.newBuilder()
                                .setPartitionId(route.getPartitionId())
                                .setWorkspaceKey(workspaceKey)
                                .setLimit(MAX_TOMBSTONE_COUNT)
                                .build())
                .thenApply(listing -> {
                    if (listing.getRecordsCount() > 0
                            && !listing.hasNextAfterKey()
                            && listing.getRecordsList().stream().noneMatch(ListRecordsResponse.Record::hasReaders)) {
                        throw createNotFound(
                                workspaceKey,
                                "has only deletes of documents that it never had. Check the ID, or omit it");
                    }
                    return workspaceKey;
                });
    }

    private static ApiException createNotFound(ByteString workspaceKey, String reason) {
        return new ApiException(
                ErrorCode.NOT_FOUND,
                "workspace " + ApiException.quoteInput(Keys.getWorkspaceId(workspaceKey)) + " " + reason);
    }
}
