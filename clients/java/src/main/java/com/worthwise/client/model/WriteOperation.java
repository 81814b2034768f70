package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change of a document, sent alone or in a batch. {@code op} is {@code put}, {@code patch}, {@code delete} or {@code restrict}. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record WriteOperation(
        String op,
        String workspaceId,
        String documentId,
        @Nullable Long ifVersion,
        @JsonUnwrapped DocumentWrite fields) {
    public static WriteOperation put(String workspaceId, String documentId, DocumentWrite fields) {
        return new WriteOperation("put", workspaceId, documentId, null, fields);
    }

    public static WriteOperation patch(String workspaceId, String documentId, DocumentWrite fields) {
        return new WriteOperation("patch", workspaceId, documentId, null, fields);
    }

    public static WriteOperation delete(String workspaceId, String documentId) {
        return new WriteOperation("delete", workspaceId, documentId, null, DocumentWrite.EMPTY);
    }

    /** Returns a batch operation that narrows the stored readers to those of a refused put, which stays retryable. */
    public static WriteOperation restrict(String workspaceId, String documentId, List<String> readers) {
        return new WriteOperation("restrict", workspaceId, documentId, null, DocumentWrite.EMPTY.withReaders(readers));
    }

    /** Returns a copy that fails with 412 unless the document is live at {@code version}. */
    public WriteOperation withIfVersion(long version) {
        return new WriteOperation(op, workspaceId, documentId, version, fields);
    }

    public WriteOperation withSourceVersion(long sourceVersion) {
        return new WriteOperation(op, workspaceId, documentId, ifVersion, fields.withSourceVersion(sourceVersion));
    }

    /** Returns whether a resend after an unknown outcome cannot apply the change twice. */
    @JsonIgnore
    public boolean isIdempotent() {
        return !op.equals("restrict") && (ifVersion != null || storesSourceVersion());
    }

    /** Returns true if no older write can undo this one. A {@code restrict} only compares its source version. */
    public boolean storesSourceVersion() {
        return !op.equals("restrict") && fields.sourceVersion() != null;
    }
}
