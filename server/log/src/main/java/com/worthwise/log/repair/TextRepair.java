package com.worthwise.log.repair;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.erasure.BaseTextEraser;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Overwrites the damaged texts of a serving replica with those of other members. Thread-safe. */
public final class TextRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(TextRepair.class);
    /** Each repair holds up to one text for each member. */
    private static final int MAX_RUNNING_COUNT = 4;

    private final RaftGroup group;
    private final Database database;
    private final PartitionState state;
    private final RepairSource source;
    private final Consumer<Result> resultListener;
    private final Map<ByteString, CompletableFuture<Result>> runningRepairs = new ConcurrentHashMap<>();

    /** Confined to the event loop. */
    private long lastWaitingVersion;

    /** How a repair ended. */
    public enum Result {
        INTACT,
        REPAIRED,
        LOST
    }

    public TextRepair(
            RaftGroup group,
            Database database,
            PartitionState state,
            RepairSource source,
            Consumer<Result> resultListener) {
        this.group = group;
        this.database = database;
        this.state = state;
        this.source = source;
        this.resultListener = resultListener;
    }

    /**
     * Completes on the group's event loop once the document's text is readable or recorded as lost. Fails with
     * UNAVAILABLE if neither can be established now.
     */
    public CompletableFuture<Result> repairText(ByteString documentKey) {
        if (runningRepairs.size() >= MAX_RUNNING_COUNT && !runningRepairs.containsKey(documentKey)) {
            return CompletableFuture.failedFuture(new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "partitionId=" + group.getGroupId() + " is repairing " + MAX_RUNNING_COUNT + " other texts"));
        }
        CompletableFuture<Result> repair = new CompletableFuture<>();
        CompletableFuture<Result> running = runningRepairs.putIfAbsent(documentKey, repair);
        if (running != null) {
            return running;
        }
        group.getEventLoop().execute(() -> startRepair(documentKey));
        return repair;
    }

    /** Fails the running repairs, whose tasks the closed event loop discards. */
    public void close() {
        runningRepairs
                .values()
                .forEach(repair -> repair.completeExceptionally(new RpcException(
                        RpcStatus.UNAVAILABLE, "the replica of partitionId=" + group.getGroupId() + " is closed")));
    }

    static void logLoss(ByteString key, long version) {
        LOGGER.error(
                "no replica has an intact copy of a document: workspaceId={} documentId={} version={}",
                Keys.getWorkspaceId(key),
                Keys.getDocumentId(key),
                version);
    }

    private void startRepair(ByteString key) {
        requireIntactReferences(key);
        PartitionReader reader = new PartitionReader(database);
        DocumentRow row = reader.readDocument(key);
        if (reader.readIntactText(key, row, 0).isCompleteAfter(row, 0)) {
            finishRepair(key, Result.INTACT);
        } else {
            MemberCopies.queryMembers(source, key, row.getVersion())
                    .thenAccept(copies -> group.getEventLoop().execute(() -> writeText(key, row, copies)));
        }
    }

    /** Throws CORRUPT if the table block of the references is damaged, which no overwritten row can repair. */
    private void requireIntactReferences(ByteString key) {
        try (DatabaseReader.Cursor references = database.openCursor(
                LogTables.TEXTS,
                key.toByteArray(),
                Keys.getPrefixRange(key).getEndKey().toByteArray())) {
            if (references.advance()) {
                references.advance();
            }
        }
    }

    private void writeText(ByteString key, DocumentRow row, MemberCopies copies) {
        PartitionReader reader = new PartitionReader(database);
        if (reader.readDocument(key).getVersion() != row.getVersion()) {
            startRepair(key);
            return;
        }
        StoredText text = copies.completeText(row, reader.readIntactText(key, row, 0));
        if (text.isCompleteAfter(row, 0)) {
            WriteBatch batch = new WriteBatch();
            LogTables.putDocument(batch, key.toByteArray(), row, row, BaseTextEraser.eraseUnusedText(row, text));
            batch.delete(LogTables.CONTROL, LogTables.encodeLostTextKey(row.getTextVersion()));
            database.write(batch);
            LOGGER.warn(
                    "repaired a damaged text from another replica: partitionId={} version={}",
                    group.getGroupId(),
                    row.getVersion());
            finishRepair(key, Result.REPAIRED);
        } else if (copies.findSupersedingState().isEmpty() && copies.isExhaustive()) {
            logLoss(key, row.getVersion());
            state.markTextLost(row);
            finishRepair(key, Result.LOST);
        } else {
            RpcException refusal = copies.createWaitingException(key);
            if (row.getVersion() != lastWaitingVersion) {
                lastWaitingVersion = row.getVersion();
                LOGGER.warn("partitionId={}: {}", group.getGroupId(), refusal.getMessage());
            }
            removeRepair(key).completeExceptionally(refusal);
        }
    }

    private void finishRepair(ByteString key, Result result) {
        resultListener.accept(result);
        removeRepair(key).complete(result);
    }

    private CompletableFuture<Result> removeRepair(ByteString key) {
        return Objects.requireNonNull(runningRepairs.remove(key));
    }
}
