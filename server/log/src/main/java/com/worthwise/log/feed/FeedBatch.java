package com.worthwise.log.feed;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Role;
import java.util.List;

/** Builds the answer to one feed request, with bounded work. For use by one thread. */
public final class FeedBatch {
    private static final int MAX_SCANNED_CHANGE_COUNT = 32_768;

    /** The changes of a response retain the commands that were read for it. */
    private static final int MAX_SCANNED_BYTES = 2 << 20;

    private final PartitionState state;
    private final FetchChangesRequest request;
    private final FetchChangesResponse.Builder response;
    private long remainingBytes;

    private FeedBatch(PartitionState state, FetchChangesRequest request) {
        this.state = state;
        this.request = request;
        remainingBytes = PartitionQueries.limitResponseBytes(request.getMaxBytes());
        response = FetchChangesResponse.newBuilder()
                .setAfterVersion(request.getAfterVersion())
                .setThroughVersion(request.getAfterVersion())
                .setRange(request.getRange());
    }

    /** Returns the batch for {@code request}, whose {@code after_version} the replica has applied. */
    public static FetchChangesResponse.Builder readBatch(
            PartitionState state, TailReader tail, FetchChangesRequest request) {
        AppliedState applied = state.getApplied();
        applied.requireReadable();
        applied.requireRange(request.getRange());
        FeedBatch batch = new FeedBatch(state, request);
        batch.response.setSourceAppliedVersion(applied.getAppliedVersion());
        if (!request.getOmitSuperseded()) {
            batch.addFromTail(tail, applied);
        }
        if (batch.response.getThroughVersion() == applied.getAppliedVersion()) {
            batch.response.setThroughLogTimeMillis(applied.position().getLogTimeMillis());
        } else if (batch.response.getThroughVersion() == request.getAfterVersion()) {
            state.readSnapshot(current -> current.requireRange(request.getRange()), batch::addFromIndex);
        }
        if (applied.partition().getEpoch() > request.getKnownEpoch()) {
            batch.response.setPartition(applied.partition());
        }
        return batch.response;
    }

    private void addFromTail(TailReader tail, AppliedState applied) {
        // Such a request reads rows for each change, and the index has fewer changes.
        long minLogTimeMillis = request.getIncludeText() && !request.getOmitUnchangedText()
                ? applied.position().getLogTimeMillis() - ChangeTail.MIN_AGE_MILLIS
                : Long.MIN_VALUE;
        int scannedCount = 0;
        long scannedBytes = 0;
        for (ChangeTail.Segment segment : tail.listSegments(request.getAfterVersion(), applied.getAppliedVersion())) {
            if (segment.afterVersion > response.getThroughVersion()
                    || segment.logTimeMillis < minLogTimeMillis
                    || scannedCount >= MAX_SCANNED_CHANGE_COUNT
                    || scannedBytes >= MAX_SCANNED_BYTES) {
                return;
            }
            TailReader.ParsedCommand command = tail.findCommand(segment, applied.getAppliedVersion());
            if (command == null) {
                return;
            }
            response.setThroughLogTimeMillis(segment.logTimeMillis);
            List<RowChange> rows = command.listRows();
            for (int index = 0; index < rows.size(); index++) {
                RowChange row = rows.get(index);
                if (row.getVersion() > request.getAfterVersion() && isInRange(row)) {
                    addTailChange(command.getChange(index));
                    if (remainingBytes <= 0) {
                        response.setThroughVersion(row.getVersion());
                        return;
                    }
                }
            }
            response.setThroughVersion(segment.throughVersion);
            scannedCount += rows.size();
            scannedBytes += segment.commandBytes;
        }
    }

    private boolean isInRange(RowChange change) {
        return change.getRow().isEmpty()
                ? KeyRanges.isOverlapping(Keys.getPrefixRange(change.getKey()), request.getRange())
                : KeyRanges.containsKey(request.getRange(), change.getKey());
    }

    private void addTailChange(Change change) {
        if (change.getKind() != Change.Kind.DOCUMENT
                || change.hasPageText()
                || !request.getIncludeText()
                || request.getOmitUnchangedText()
                || storeHasOmittedText(change)) {
            addChange(change);
            return;
        }
        // A patch or a delta does not carry the page. If a later change has replaced the text, this one is skipped.
        Change complete = state.completeChange(change);
        if (complete == null) {
            markSkipped(state.readStoredVersion(request.getRange()));
        } else {
            addChange(complete);
        }
    }

    private boolean storeHasOmittedText(Change change) {
        long omittedVersion =
                change.getDelta().hasLiterals() ? change.getDelta().getBaseVersion() : change.getTextVersion();
        return omittedVersion <= request.getCompleteVersion();
    }

    private FetchChangesResponse.Builder addFromIndex(PartitionReader reader) {
        PartitionReader.ScanEnd end =
                reader.scanChanges(request.getAfterVersion(), request.getRange(), (version, key, row) -> {
                    addIndexChange(reader, version, key, row);
                    return remainingBytes > 0;
                });
        return markSkipped(reader.readPosition().getAppliedVersion())
                .setThroughVersion(end.throughVersion())
                .setThroughLogTimeMillis(end.logTimeMillis());
    }

    private void addIndexChange(PartitionReader reader, long version, ByteString key, DocumentRow row) {
        if (row.getVersion() != 0) {
            addChange(reader.readChangeAfter(
                    key, row, request.getIncludeText() ? request.getCompleteVersion() : version));
            return;
        }
        WorkspaceRow workspace = reader.readWorkspace(key);
        if (workspace.getDeletedVersion() == version) {
            addChange(Changes.createDeletionChange(key, workspace));
        }
    }

    private FetchChangesResponse.Builder markSkipped(long sourceAppliedVersion) {
        return response.setMayHaveSkipped(true).setSourceAppliedVersion(sourceAppliedVersion);
    }

    private FetchChangesResponse.Builder addChange(Change change) {
        Change selected = selectFields(change);
        remainingBytes -= HeapSizes.estimateBytes(selected);
        return response.addChanges(selected);
    }

    private Change selectFields(Change document) {
        Change.Builder change = document.toBuilder();
        if (!request.getIncludeText()) {
            change.clearPageText().clearDelta();
        }
        Role store = request.getStore();
        if (document.hasPrevious() && !StoreTrait.CHUNK_ROWS.appliesTo(store)) {
            change.setPrevious(document.getPrevious().toBuilder().clearChunkList());
        }
        if (document.hasHeader()) {
            DocumentHeader.Builder header = document.getHeader().toBuilder();
            if (!StoreTrait.TITLES.appliesTo(store)) {
                header.clearTitle();
            }
            if (!StoreTrait.ACCESS_FIELDS.appliesTo(store)) {
                header.clearAttributes();
                change.clearReaders();
            }
            change.setHeader(header);
        }
        return change.build();
    }
}
