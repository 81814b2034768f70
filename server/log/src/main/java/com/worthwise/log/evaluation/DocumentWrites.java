package com.worthwise.log.evaluation;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.DocumentRestore;
import com.worthwise.log.rows.LostSources;
import com.worthwise.log.rows.OverwriteRecords;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.rows.VersionConditions;
import com.worthwise.log.rows.WorkspaceDeletions;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.ReaderLimit;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides one put, patch, delete or restore of a document. {@link SourceOrder} and {@link DocumentRestore} order it against earlier ones. */
public final class DocumentWrites {
    private static final StringList DEFAULT_READERS =
            StringList.newBuilder().addValues("*").build();

    private final WriteTransaction transaction;
    private final RuleSet rules;
    private final WriteOperation operation;
    private final TextStatus textStatus;
    private final WorkspaceRow workspace;
    private final DocumentRow previous;
    private final List<ReaderLimit> limits;
    private final boolean changesLimits;

    DocumentWrites(WriteTransaction transaction, WriteOperation operation, TextStatus textStatus) {
        this.transaction = transaction;
        this.textStatus = textStatus;
        rules = transaction.getRules();
        workspace = transaction.readWorkspace(Keys.getWorkspaceKey(operation.getKey()));
        previous = transaction.readDocument(operation.getKey());
        limits = rules.recordsOverwrites()
                ? ReaderLimits.listLimitsAfter(operation, previous)
                : previous.getReaderLimitsList();
        changesLimits = !limits.equals(previous.getReaderLimitsList());
        // A limit narrows the default readers of a document that was never put, which a put without readers keeps.
        this.operation = operation.hasRestriction()
                ? ReaderRestrictions.narrowPatch(
                        operation,
                        changesLimits && !previous.hasReaders()
                                ? previous.toBuilder()
                                        .setReaders(DEFAULT_READERS)
                                        .build()
                                : previous)
                : ReaderLimits.limitWrite(operation, previous);
    }

    Decision evaluateOperation() {
        WriteResult refusal = checkWorkspace();
        if (refusal != null) {
            return new Decision.Unchanged(refusal);
        }
        if (rules.tracksLostSources() && LostSources.refusesOperation(previous, operation)) {
            return new Decision.Unchanged(Outcome.SOURCE_VERSIONS_LOST, 0);
        }
        // A recovery can give a row a lower version, and the result must be one that the partition has assigned.
        long overwrittenVersion = Math.min(previous.getOverwrittenVersion(), previous.getVersion());
        // Operations without effect are refused too, so that a client can resend all of a document's in their order.
        if (operation.hasMaxOverwrittenVersion() && overwrittenVersion > operation.getMaxOverwrittenVersion()) {
            return new Decision.Unchanged(
                    Decision.createResult(Outcome.DOCUMENT_OVERWRITTEN, overwrittenVersion).toBuilder()
                            .setCommittedVersion(workspace.getLatestVersion())
                            .build());
        }
        if (operation.hasRestriction()
                && !changesLimits
                && operation.getPatch().getReaders().equals(previous.getReaders())) {
            // A document that was never written has no version of its own.
            return new Decision.Unchanged(DocumentRestore.createUnchangedResult(previous).toBuilder()
                    .setVersion(previous.getVersion() > 0 ? previous.getVersion() : workspace.getLatestVersion())
                    .build());
        }
        if (restoresLostText()) {
            return createChange(EnumSet.of(Field.TEXT));
        }
        Set<Field> fields = SourceOrder.selectFields(operation, previous);
        WriteResult result = operation.hasRestore()
                ? DocumentRestore.checkRestore(
                        operation,
                        previous,
                        workspace.getDeletedVersion(),
                        rules.tracksLostSources(),
                        rules.lowersSources(),
                        textStatus.lost(),
                        this::hasEqualText)
                : checkConditions(operation, fields, previous);
        if (result != null && result.getUnchanged() && operation.hasRestore() && changesLimits) {
            result = null;
        }
        if (result == null && ReaderLimits.exceedsLimits(operation, previous)) {
            result = Decision.createResult(Outcome.STALE_SOURCE_VERSION, 0);
        }
        if (result != null) {
            return new Decision.Unchanged(addStoredState(result));
        }
        return OverwriteRecords.isUndone(operation, previous)
                ? new Decision.Unchanged(Outcome.UNDONE_BY_RESTORE, overwrittenVersion)
                : createChange(fields);
    }

    /** Returns the result of an operation that must not change the document, or null. */
    public static @Nullable WriteResult checkConditions(
            WriteOperation operation, Set<Field> fields, DocumentRow previous) {
        // The source version comes first, so that the retry of a conditional write gets the first attempt's result.
        if (operation.hasSourceVersion()) {
            SourceVersion source = SourceOrder.findWrite(previous, operation.getSourceVersion());
            if (source != null) {
                boolean equivalent = !operation.getEquivalentDigest().isEmpty()
                        && operation.getEquivalentDigest().equals(source.getOperationDigest())
                        && previous.getReaders().equals(DEFAULT_READERS);
                if (!equivalent && !operation.getOperationDigest().equals(source.getOperationDigest())) {
                    return Decision.createResult(Outcome.SOURCE_VERSION_CONFLICT, 0);
                }
                return SourceOrder.isUndone(operation, previous)
                        ? Decision.createResult(Outcome.STALE_SOURCE_VERSION, 0)
                        : Decision.createResult(Outcome.APPLIED, source.getFirstVersion());
            }
            if (fields.isEmpty()
                    && operation.getSourceVersion()
                            < SourceOrder.findHighestSourceVersion(previous).orElse(0)) {
                long firstVersion = SourceOrder.findVersionOfKeptReaders(operation, previous);
                return Decision.createResult(
                        firstVersion == 0 ? Outcome.STALE_SOURCE_VERSION : Outcome.APPLIED, firstVersion);
            }
        }
        long liveVersion = previous.hasHeader() ? previous.getVersion() : 0;
        if (operation.hasIfVersion() && !VersionConditions.matchesVersion(operation, previous)) {
            return Decision.createResult(Outcome.VERSION_MISMATCH, liveVersion);
        }
        PutDocument put = operation.getPut();
        if (fields.contains(Field.TEXT) && put.hasDelta() && !Changes.hasBaseChunks(previous, put.getDelta())) {
            return Decision.createResult(Outcome.BASE_REPLACED, 0);
        }
        if (operation.hasPatch() && !operation.hasRestriction() && liveVersion == 0) {
            return Decision.createResult(Outcome.NOT_FOUND, 0);
        }
        // No field would record the source version of an empty patch, so each retry would get a new version.
        return operation.hasSourceVersion() && fields.isEmpty()
                ? Decision.createResult(Outcome.APPLIED, liveVersion)
                : null;
    }

    private @Nullable WriteResult checkWorkspace() {
        long publicDeletedVersion = WorkspaceDeletions.getPublicVersion(workspace);
        if (Changes.isDeleted(workspace)) {
            return WorkspaceWrites.createDeletionResult(Outcome.WORKSPACE_DELETED, publicDeletedVersion, workspace);
        }
        if ((operation.hasIfDeletedVersion() && publicDeletedVersion != operation.getIfDeletedVersion())
                || (operation.hasMaxDeletedVersion()
                        && workspace.getDeletedVersion() > operation.getMaxDeletedVersion())) {
            return WorkspaceWrites.createDeletionResult(Outcome.WORKSPACE_REOPENED, publicDeletedVersion, workspace)
                    .toBuilder()
                    .setDeletedTimeMillis(workspace.getDeletedTimeMillis())
                    .build();
        }
        return null;
    }

    /** Returns true if the operation is a redelivery of the put whose text is lost. */
    private boolean restoresLostText() {
        return textStatus.lost()
                && textStatus.isCompared(previous)
                && operation.hasSourceVersion()
                && operation.getSourceVersion() == previous.getSource().getSourceVersion()
                && operation.getOperationDigest().equals(previous.getSource().getOperationDigest());
    }

    /** Reads the text only if a concurrent write has replaced the one that the worker compared. */
    private boolean hasEqualText() {
        return textStatus.isCompared(previous)
                ? textStatus.equal()
                : transaction.hasText(operation.getKey(), previous, operation.getPut());
    }

    /** Returns {@code result} with the stored values that explain it, if it is a refusal. */
    private WriteResult addStoredState(WriteResult result) {
        WriteResult.Builder described = result.toBuilder();
        switch (result.getOutcome()) {
            case VERSION_MISMATCH -> {
                described
                        .setCommittedVersion(workspace.getLatestVersion())
                        .setRestricted(ReaderRestrictions.isRestricted(previous))
                        .setRetainsReaders(!previous.hasHeader()
                                && previous.hasReaders()
                                && !previous.getReaders().equals(DEFAULT_READERS));
                if (workspace.hasRestrictedCount() || workspace.getLatestVersion() == 0) {
                    described.setRestrictedCount(workspace.getRestrictedCount());
                }
            }
            case STALE_SOURCE_VERSION, SOURCE_VERSION_CONFLICT -> {
                described.setStoredVersion(previous.getVersion());
                SourceOrder.findHighestSourceVersion(previous).ifPresent(described::setStoredSourceVersion);
            }
            default -> {}
        }
        return described.build();
    }

    private Decision createChange(Set<Field> fields) {
        DocumentRow.Builder row = previous.toBuilder()
                .clearLost()
                .setSourcesLost(rules.tracksLostSources() && LostSources.isLostAfter(previous, operation))
                .setVersion(transaction.getLastVersion() + 1)
                .setLogTimeMillis(transaction.getLogTimeMillis());
        SourceOrder.recordWrite(operation, rules.ordersFields() ? fields : EnumSet.allOf(Field.class), previous, row);
        applyFields(operation, fields, row);
        row.clearReaderLimits().addAllReaderLimits(limits);
        if (operation.hasRestore()) {
            DocumentRestore.completeRow(operation, previous, row);
        }
        if (rules.recordsOverwrites() && operation.getRestore().getReplacesSources()) {
            OverwriteRecords.recordOverwrite(previous, row, transaction.getWallClockMillis());
        }
        StoredText newText = operation.hasPut() && fields.contains(Field.TEXT) ? applyText(row) : StoredText.NONE;
        // Entries of earlier releases have no if_unchanged_since, so they replay as other replicas have applied them.
        boolean startsImport = operation.getRestore().hasIfUnchangedSince() && workspace.getDocumentCount() == 0;
        DocumentRow written = rules.tracksLostSources() ? SourceOrder.dropUnusableFields(row.build()) : row.build();
        return new Decision.DocumentChange(
                operation.hasRestore()
                        ? DocumentRestore.createAppliedResult(previous, written)
                        : Decision.createResult(Outcome.APPLIED, written.getVersion()),
                operation.getKey(),
                previous,
                written,
                newText,
                textStatus.lost(),
                (workspace.getImported() && operation.hasRestore()) || startsImport);
    }

    /** Sets the text version and the delta of {@code row}, and returns the values of the text table that change. */
    private StoredText applyText(DocumentRow.Builder row) {
        PutDocument put = operation.getPut();
        if (put.hasDelta()) {
            row.setDelta(put.getDelta().toBuilder().clearLiterals().clearPreviousTextVersion());
        } else if (!previous.hasDelta()
                && Changes.hasChunks(previous, put)
                && textStatus.isCompared(previous)
                && textStatus.equal()) {
            return StoredText.NONE;
        } else {
            row.clearDelta();
        }
        row.setTextVersion(row.getVersion());
        return StoredText.fromPut(put);
    }

    /** Copies {@code fields} from {@code operation} to the header and the readers of {@code row}. */
    private static void applyFields(WriteOperation operation, Set<Field> fields, DocumentRow.Builder row) {
        // For a delete, both are empty.
        PutDocument put = operation.getPut();
        PatchDocument patch = operation.getPatch();
        DocumentHeader.Builder header = (row.hasHeader() ? row.getHeader() : row.getRetainedFields()).toBuilder();
        if (fields.contains(Field.TEXT)) {
            header.setChunkList(put.getHeader().getChunkList());
        }
        if (fields.contains(Field.TITLE)) {
            header.setTitle(
                    operation.hasPatch() ? patch.getTitle() : put.getHeader().getTitle());
        }
        if (fields.contains(Field.ATTRIBUTES)) {
            header.clearAttributes()
                    .addAllAttributes(
                            operation.hasPatch()
                                    ? patch.getAttributes().getAttributesList()
                                    : put.getHeader().getAttributesList());
        }
        if (fields.contains(Field.READERS)) {
            row.setReaders(operation.hasPatch() ? patch.getReaders() : put.getReaders());
        } else if (operation.hasPut() && !row.hasReaders()) {
            row.setReaders(DEFAULT_READERS);
        }
        row.clearRetainedFields();
        if (fields.contains(Field.TEXT) ? operation.hasPut() : row.hasHeader()) {
            row.setHeader(header);
            return;
        }
        row.clearHeader().clearTextVersion().clearDelta();
        if (!header.getTitle().isEmpty() || header.getAttributesCount() > 0) {
            row.setRetainedFields(header);
        }
    }
}
