package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.Membership;
import com.worthwise.log.copy.CopyReader;
import com.worthwise.log.copy.RestoreSteps;
import com.worthwise.log.copy.StateCopy;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.rows.VersionWriters;
import com.worthwise.log.versionmap.VersionCheck;
import com.worthwise.log.versionmap.VersionMap;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.CatchUpProgress;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one partition replica. Each write batch includes the applied position. A command is one batch.
 * The group's event loop calls the methods that write; those that read are thread-safe.
 */
public final class PartitionState {
    /** More writes than a replica can be behind by. */
    private static final long SKIPPED_VERSION_COUNT = 1L << 36;

    private static final long CHILD_APPLIED_INDEX = 1;

    private final long partitionId;
    private final Database database;
    private final Listener listener;
    private final VersionMap versionMap;
    private final LargestWorkspaces largestWorkspaces = new LargestWorkspaces(this);
    private final AtomicLong lossCount = new AtomicLong();
    private volatile AppliedState applied;
    private volatile boolean hasLostTexts;
    private CatchUpProgress copyProgress = new CatchUpProgress();
    private double copyBacklogShare;
    private BacklogSummary backlogSummary;

    /** Receives the effects of commands, on the group's event loop. */
    public interface Listener {
        /** Is called before the database has the rows of {@code outcomes}, which assign at least one version. */
        void onOutcomesAccepted(WriteOutcomes outcomes);

        /** Is called before {@link #getApplied} includes the versions in ({@code afterVersion}, {@code position}]. */
        void onVersionsAssigned(long afterVersion, PositionRow position, WriteOutcomes outcomes);

        /** There is work for the {@code RowPurger}. */
        void onPurgeQueued();

        /** Returns false only if the {@code RowPurger} has found no work since the start and the last {@link #onPurgeQueued}. */
        boolean isPurging();

        /** The {@link VersionMap} was emptied. */
        void onVersionMapReset();

        /** Must pass a copy of the database to {@code initializer} and make it the child's replica, durably. */
        void createChild(long childPartitionId, List<Replica> members, Consumer<Database> initializer);
    }

    public PartitionState(long partitionId, Database database, VersionMap versionMap, Listener listener) {
        this.versionMap = versionMap;
        this.partitionId = partitionId;
        this.database = database;
        this.listener = listener;
        applied = loadAppliedState(0);
        backlogSummary = LogTables.parseValue(
                BacklogSummary.parser(), database.getValue(LogTables.CONTROL, LogTables.BACKLOG_KEY));
    }

    /** Call it on the event loop. */
    public BacklogSummary getBacklogSummary() {
        return backlogSummary;
    }

    public LargestWorkspaces getLargestWorkspaces() {
        return largestWorkspaces;
    }

    public AppliedState getApplied() {
        return applied;
    }

    /** Applies a command that has no writes and no partition change. */
    public void applyTick(long index, LogCommand command) {
        PositionRow position = advancePosition(index, command).build();
        if (command.getSkipVersions()) {
            skipVersions(position, command);
            return;
        }
        WriteBatch batch = new WriteBatch();
        if (command.hasBacklog()) {
            backlogSummary = command.getBacklog();
            batch.put(LogTables.CONTROL, LogTables.BACKLOG_KEY, backlogSummary.toByteArray());
        }
        writeBatch(database, batch, position);
        publishState(position, applied.partition());
    }

    /**
     * Stores {@code outcomes} and {@code entryPosition}, a result of {@link #advancePosition}. If the outcomes were evaluated against
     * another version or range, it stores only the position and returns false.
     */
    public boolean applyOutcomes(WriteOutcomes outcomes, PositionRow entryPosition) {
        if (applied.getAppliedVersion() < outcomes.getLeaderAppliedVersion()) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "partitionId=" + partitionId + " has diverged from its leader at index="
                            + entryPosition.getAppliedIndex() + ": appliedVersion=" + applied.getAppliedVersion()
                            + " leaderAppliedVersion=" + outcomes.getLeaderAppliedVersion(),
                    null);
        }
        if (outcomes.getPreviousVersion() != applied.getAppliedVersion()
                || !outcomes.getRange().equals(applied.partition().getRange())) {
            writeBatch(database, new WriteBatch(), entryPosition);
            publishState(entryPosition, applied.partition());
            return false;
        }
        PositionRow position = entryPosition.toBuilder()
                .setAppliedVersion(outcomes.getLastVersion())
                .build();
        if (outcomes.getLastVersion() > outcomes.getPreviousVersion()) {
            listener.onOutcomesAccepted(outcomes);
        }
        OutcomeBatch rows = new OutcomeBatch(outcomes, listener.isPurging() ? database : null);
        rows.commitRows(versionMap, batch -> writeBatch(database, batch, position));
        for (WorkspaceUpdate workspace : outcomes.getWorkspacesList()) {
            largestWorkspaces.offerRow(workspace.getKey(), workspace.getRow());
        }
        if (outcomes.getPreviousVersion() < position.getAppliedVersion()) {
            listener.onVersionsAssigned(outcomes.getPreviousVersion(), position, outcomes);
        }
        publishState(position, applied.partition());
        if (rows.isPurgeQueued()) {
            listener.onPurgeQueued();
        }
        return true;
    }

    private void skipVersions(PositionRow position, LogCommand command) {
        long afterVersion = position.getAppliedVersion();
        long beforeVersion = afterVersion + SKIPPED_VERSION_COUNT;
        long recoveryCountIncrement = command.hasSurvivors() ? 1 : 0;
        if (command.getSurvivors().hasHighestKnownEpoch()) {
            long ownCount = PartitionEpochs.getRecoveryCount(applied.partition().getEpoch());
            long knownCount =
                    PartitionEpochs.getRecoveryCount(command.getSurvivors().getHighestKnownEpoch());
            long newCount = Math.max(ownCount, knownCount) + 1;
            recoveryCountIncrement = newCount - ownCount;
            beforeVersion = Math.max(beforeVersion, PartitionEpochs.getBaseVersion(newCount));
        }
        PositionRow skipped =
                position.toBuilder().setAppliedVersion(beforeVersion).build();
        PartitionDescriptor recovered = new ShardTableEditor(applied.partition())
                .recordLostVersions(
                        afterVersion,
                        beforeVersion,
                        recoveryCountIncrement,
                        command.getSurvivors().getSourcePartitionId());
        MissedSplits.Result result = new MissedSplits(recovered, command.getSurvivors())
                .divideRange(applied.partition().getEpoch(), position.getAppliedIndex());
        for (MissedSplits.Child child : result.newChildren()) {
            listener.createChild(
                    child.partition().getPartitionId(),
                    child.members(),
                    childDatabase -> initializeChild(childDatabase, child.partition(), skipped));
        }
        listener.onVersionsAssigned(afterVersion, skipped, WriteOutcomes.getDefaultInstance());
        storePartition(
                result.partition(), skipped, !result.partition().getRange().equals(recovered.getRange()));
    }

    /** An empty partition that replaces a lost one must assign none of that one's versions again. */
    private PositionRow skipToBaseVersion(PositionRow position, ChangePartitionRequest.Initialize initialize) {
        if (initialize.getAwaitsBackup()) {
            return RestoreSteps.awaitBackup(position);
        }
        if (initialize.getRecoveryCount() == 0) {
            return position;
        }
        PositionRow skipped = position.toBuilder()
                .setAppliedVersion(PartitionEpochs.getBaseVersion(initialize.getRecoveryCount()))
                .build();
        listener.onVersionsAssigned(position.getAppliedVersion(), skipped, WriteOutcomes.getDefaultInstance());
        return skipped;
    }

    private void storePartition(PartitionDescriptor partition, PositionRow position, boolean rangeReduced) {
        WriteBatch batch = new WriteBatch();
        if (rangeReduced) {
            LogTables.deleteForeignRows(batch, partition.getRange());
        }
        batch.put(LogTables.CONTROL, LogTables.PARTITION_KEY, partition.toByteArray());
        // Published first: a reader whose snapshot lacks the child's rows must fail its range check.
        publishState(position, partition);
        writeBatch(database, batch, position);
        if (rangeReduced) {
            listener.onPurgeQueued();
            versionMap.resetState(position.getAppliedVersion());
            largestWorkspaces.reset();
            listener.onVersionMapReset();
        }
    }

    /** Applies a command with a step of a restore, and returns its refusal, if any. */
    public Optional<RpcException> applyRestoreStep(long index, LogCommand command) {
        PositionRow position = advancePosition(index, command).build();
        WriteBatch batch = new WriteBatch();
        RpcException refusal = null;
        try {
            applied.requireKey(command.getRestore().getKey());
            position = new RestoreSteps(database, applied.partition().getRange(), position, batch)
                    .applyStep(command.getRestore());
        } catch (RpcException e) {
            refusal = e;
        }
        boolean loadEnded = applied.position().getRestore().getLoading()
                && !position.getRestore().getLoading();
        PartitionDescriptor partition = applied.partition();
        if (loadEnded) {
            LogTables.invalidateStoredVersions(batch);
        }
        if (loadEnded && command.getRestore().getOverwrite()) {
            // The versions of a replacement start from the epoch, which is all that the controller keeps of a lost
            // partition.
            partition = partition.toBuilder()
                    .setEpoch(PartitionEpochs.coverVersion(partition.getEpoch(), position.getAppliedVersion()))
                    .build();
            batch.put(LogTables.CONTROL, LogTables.PARTITION_KEY, partition.toByteArray());
        }
        writeBatch(database, batch, position);
        if (loadEnded) {
            loadLossMarks();
            versionMap.resetState(position.getAppliedVersion());
        }
        publishState(position, partition);
        if (loadEnded) {
            listener.onPurgeQueued();
            largestWorkspaces.reset();
            listener.onVersionMapReset();
        }
        return Optional.ofNullable(refusal);
    }

    /** Applies a partition change and returns the new descriptor. It throws REJECTED after applying a refused one. */
    public PartitionDescriptor applyChange(long index, LogCommand command, Membership membership) {
        PositionRow position = advancePosition(index, command).build();
        ChangePartitionRequest request = command.getChange();
        ShardTableEditor.Result result;
        try {
            result = new ShardTableEditor(applied.partition()).applyChange(index, request, membership);
        } catch (RpcException rejection) {
            writeBatch(database, new WriteBatch(), position);
            publishState(position, applied.partition());
            throw rejection;
        }
        PartitionDescriptor child = result.child();
        if (child != null) {
            listener.createChild(
                    child.getPartitionId(),
                    request.getSplitPartition().getChildMembersList(),
                    childDatabase -> initializeChild(childDatabase, child, position));
        }
        storePartition(result.partition(), skipToBaseVersion(position, request.getInitialize()), child != null);
        return result.partition();
    }

    /**
     * Runs {@code query} on a consistent snapshot that is at least as recent as {@link #getApplied} was at the call.
     *
     * @param rangeCheck is given a descriptor at least as recent as the snapshot, and throws if the query needs keys
     *     outside it
     */
    public <R> R readSnapshot(Consumer<AppliedState> rangeCheck, Function<PartitionReader, R> query) {
        AppliedState before = applied;
        before.requireReadable();
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            checkStateSince(before, rangeCheck);
            return query.apply(new PartitionReader(snapshot));
        }
    }

    /** Answers a version check from one state that is at least as recent as {@link #getApplied} was at the call. */
    public CheckVersionsResponse.Builder checkVersions(CheckVersionsRequest request) {
        ByteString workspaceKey = request.getWorkspaceKey();
        Consumer<AppliedState> rangeCheck = state -> state.requireKey(workspaceKey);
        AppliedState before = applied;
        before.requireReadable();
        if (versionMap.findWorkspace(workspaceKey) == null) {
            // With this row in the map, the check need not read the rows of the documents.
            WorkspaceRow workspace = new PartitionReader(database).readWorkspace(workspaceKey);
            versionMap.offerWorkspace(workspaceKey, workspace, before.getAppliedVersion(), true);
        }
        VersionCheck check = new VersionCheck(request, versionMap);
        if (!check.isAnsweredFromMemory() && !check.readRows(database, before.getAppliedVersion())) {
            readSnapshot(rangeCheck, reader -> check.readRows(reader.getDatabase(), before.getAppliedVersion()));
        }
        checkStateSince(before, rangeCheck);
        return check.createResponse();
    }

    /** Like {@link #checkVersions}, but never blocks: it returns null if the answer needs a row. */
    public CheckVersionsResponse.@Nullable Builder checkVersionsInMemory(CheckVersionsRequest request) {
        AppliedState before = applied;
        before.requireReadable();
        VersionCheck check = new VersionCheck(request, versionMap);
        checkStateSince(before, state -> state.requireKey(request.getWorkspaceKey()));
        return check.isAnsweredFromMemory() ? check.createResponse() : null;
    }

    /**
     * Returns the applied change {@code document} with the text that it omits, or null if a later change has replaced
     * that. It treats unreadable text as {@link PartitionReader#readChangeAfter} does.
     */
    public @Nullable Change completeChange(Change document) {
        AppliedState before = applied;
        before.requireReadable();
        // A version never returns, so a row that still has it vouches for the text that was read before the row.
        PartitionReader reader = new PartitionReader(database);
        boolean needsLiterals = document.hasDelta() && !document.getDelta().hasLiterals();
        StoredText text = reader.readIntactText(document.getKey(), true, needsLiterals);
        DocumentRow row = reader.readDocument(document.getKey());
        checkStateSince(before, state -> state.requireKey(document.getKey()));
        boolean sameText = row.getTextVersion() == document.getTextVersion();
        boolean sameBase =
                document.getDelta().hasLiterals() && Changes.getBaseVersion(row) == TextDeltas.getBaseVersion(document);
        if (text.page() == null || (needsLiterals && text.literals() == null)) {
            return sameText ? reader.replaceUnreadable(document) : null;
        }
        Change complete = text.addToChange(document.toBuilder()).build();
        // The chunks that a later delta dropped from the same base can have been erased.
        return sameText
                        || (sameBase
                                && (TextDeltas.retainsBaseChunks(row.getDelta(), document.getDelta())
                                        || DocumentText.fromChange(complete).matchesChunkHashes()))
                ? complete
                : null;
    }

    /** Returns true if no member could supply the text of {@code row}, so that no delta may refer to it. */
    public boolean isTextLost(DocumentRow row) {
        return hasLostTexts && new PartitionReader(database).isTextLost(row.getTextVersion());
    }

    public boolean hasLostTexts() {
        return hasLostTexts;
    }

    /** Records that no member could supply the text of {@code row}. */
    public void markTextLost(DocumentRow row) {
        WriteBatch batch = new WriteBatch();
        batch.put(LogTables.CONTROL, LogTables.encodeLostTextKey(row.getTextVersion()), new byte[0]);
        hasLostTexts = true;
        database.write(batch);
        countLoss();
    }

    /** Changes whenever the rows can have gained a document without an intact copy. It is 0 if no loss was ever marked. */
    public long getLossCount() {
        return lossCount.get();
    }

    public void countLoss() {
        lossCount.incrementAndGet();
    }

    /** Returns the stored value of a document or workspace row, empty for an absent one. */
    public ByteString readStoredRow(ByteString key) {
        return LogTables.wrapValue(database.getValue(LogTables.ROWS, key.toByteArray()));
    }

    /** Like {@link #readStoredRow}, for one workspace, and from memory if possible. */
    public ByteString readStoredWorkspace(ByteString workspaceKey) {
        WorkspaceRow row = versionMap.findWorkspace(workspaceKey);
        return row != null ? row.toByteString() : readStoredRow(workspaceKey);
    }

    /** Returns true if {@code row} is still stored at {@code key} and has the text of {@code put}, a put of a page. */
    public boolean hasText(ByteString key, DocumentRow row, PutDocument put) {
        PartitionReader reader = new PartitionReader(database);
        StoredText text = reader.readIntactText(key, row, 0);
        return reader.readDocument(key).getTextVersion() == row.getTextVersion() && Changes.hasText(row, text, put);
    }

    /** Returns the version of the rows of {@code range}, which can be above that of {@link #getApplied}. */
    public long readStoredVersion(KeyRange range) {
        AppliedState before = applied;
        before.requireReadable();
        long version = new PartitionReader(database).readPosition().getAppliedVersion();
        checkStateSince(before, state -> state.requireRange(range));
        return version;
    }

    /** Returns the readable values of a document in the text table. */
    public StoredText readStoredText(ByteString key) {
        return new PartitionReader(database).readIntactText(key, true, true);
    }

    /** Returns true if a row of {@code key} that was read after {@code readVersion} had been applied is certainly still current. */
    public boolean isUnchangedSince(ByteString key, long readVersion) {
        return versionMap.isUnchangedSince(key, readVersion);
    }

    public ByteString createCopyRequest() {
        return StateCopy.readCursor(database).toByteString();
    }

    public ByteString readCopyBatch(ByteString request) {
        return CopyReader.readBatch(database, request, false);
    }

    /** Writes a batch of a state copy, and returns true if it was the last. */
    public boolean applyCopyBatch(ByteString copied) {
        applied = new AppliedState(applied.position(), applied.partition(), true, applied.copyBatchCount() + 1);
        versionMap.close();
        CopyBatch parsed = LogTables.parseMessage(CopyBatch.parser(), copied);
        copyBacklogShare = copyProgress.recordBatch(
                StateCopy.readCursor(database).getAfterVersion(),
                parsed.getThroughVersion(),
                parsed.getSourcePosition().getAppliedVersion());
        StateCopy.writeBatch(database, parsed);
        applied = loadAppliedState(applied.copyBatchCount());
        if (!applied.copying()) {
            copyProgress = new CatchUpProgress();
            listener.onPurgeQueued();
            largestWorkspaces.reset();
            listener.onVersionMapReset();
        }
        return !applied.copying();
    }

    public double getCopyBacklogShare() {
        return copyBacklogShare;
    }

    /** Throws unless the rows that were read since {@code before} are of no state copy and pass {@code rangeCheck}. */
    private void checkStateSince(AppliedState before, Consumer<AppliedState> rangeCheck) {
        AppliedState after = applied;
        if (after.copyBatchCount() != before.copyBatchCount()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "partitionId=" + partitionId + " began a state copy");
        }
        rangeCheck.accept(after);
    }

    private void loadLossMarks() {
        try (DatabaseReader.Cursor lostTexts = database.openCursor(
                LogTables.CONTROL, LogTables.encodeLostTextKey(0), LogTables.encodeLostTextKey(Long.MAX_VALUE))) {
            hasLostTexts = lostTexts.advance();
        }
        if (hasLostTexts || database.getValue(LogTables.CONTROL, LogTables.LOST_ROWS_KEY) != null) {
            countLoss();
        }
    }

    private AppliedState loadAppliedState(long copyBatchCount) {
        loadLossMarks();
        PartitionReader reader = new PartitionReader(database);
        AppliedState loaded = new AppliedState(
                reader.readPosition(),
                reader.readPartition().toBuilder().setPartitionId(partitionId).build(),
                StateCopy.isUnfinished(database),
                copyBatchCount);
        if (!loaded.copying()) {
            versionMap.loadStoredVersions(database, loaded.getAppliedVersion());
        }
        return loaded;
    }

    /** Returns the position after the command at {@code index}, without the versions that it assigns. It stores nothing. */
    public PositionRow.Builder advancePosition(long index, LogCommand command) {
        if (applied.copying()) {
            throw new IllegalStateException(
                    "partitionId=" + partitionId + " cannot apply index=" + index + " during a state copy");
        }
        long replayCheckIndex = applied.position().getReplayCheckIndex();
        PositionRow position = VersionWriters.recordWriter(applied.position(), command.getWriterId()).toBuilder()
                .setReplayCheckIndex(index < replayCheckIndex ? replayCheckIndex : 0)
                .clearPartialIndex()
                .clearPartialOperationCount()
                .build();
        if (command.getSkipVersions()) {
            // No leader has stamped this command, so the clocks of the previous one remain.
            return position.toBuilder().setAppliedIndex(index);
        }
        return position.toBuilder()
                .setAppliedIndex(index)
                .setLogTimeMillis(Math.max(position.getLogTimeMillis(), command.getLogTimeMillis()))
                .setWallClockMillis(command.getWallClockMillis())
                .setWallClockOffsetMillis(command.getWallClockOffsetMillis())
                .setNearBacklogBound(command.getNearBacklogBound());
    }

    private void publishState(PositionRow position, PartitionDescriptor partition) {
        applied = new AppliedState(position, partition, false, applied.copyBatchCount());
    }

    private static void initializeChild(Database childDatabase, PartitionDescriptor child, PositionRow position) {
        WriteBatch batch = new WriteBatch();
        LogTables.deleteForeignRows(batch, child.getRange());
        batch.put(LogTables.CONTROL, LogTables.PARTITION_KEY, child.toByteArray());
        writeBatch(
                childDatabase,
                batch,
                position.toBuilder()
                        .setAppliedIndex(CHILD_APPLIED_INDEX)
                        .clearReplayCheckIndex()
                        .build());
    }

    private static void writeBatch(Database target, WriteBatch batch, PositionRow position) {
        batch.put(LogTables.CONTROL, LogTables.POSITION_KEY, position.toByteArray());
        target.write(batch);
    }
}
