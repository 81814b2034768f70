package com.worthwise.cli.transfer;

import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.Problem;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A document that has no outcome in the report yet, and the state of its attempts. One thread uses it. */
final class PendingRecord {
    final ImportRecord.OfDocument record;
    DocumentRecord document;
    boolean probed;
    boolean mayHaveApplied;
    long ifUnchangedSince;
    long ifDeletedVersion;
    int mismatchCount;
    boolean restrictionSent;

    /** The restriction followed a 429, so a final refusal needs another. */
    boolean restrictedWhileWaiting;

    /** The stored document is an earlier line of this import, which a line of an export replaces. */
    boolean replacesEarlierLine;

    /** Of the latest restore, or of a probe that failed. */
    @Nullable
    BatchResult result;

    /** The 409 of the restore. Once it is set, the attempts and {@code result} are those of the write of the readers. */
    @Nullable
    Problem restoreConflict;

    /** If it is set, the restore only succeeds on an equal document, and otherwise has this result. */
    @Nullable
    Problem changeRefusal;

    PendingRecord(ImportRecord.OfDocument record) {
        this.record = record;
        document = record.document().withWorkspaceId(record.workspaceId());
    }

    BatchResult getResult() {
        return Objects.requireNonNull(result);
    }
}
