package com.worthwise.vector.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VectorBlock;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Exports the vectors of one replica, and keeps those of a restore in {@link VectorTables#RESTORED} until their documents
 * arrive from the log. Thread-safe, unless a method names the replica's loop.
 */
public final class VectorBackup implements BackupReplica {
    /** With a larger backlog, an export does not advance the chain's version. */
    private static final int MAX_EXAMINED_PENDING_COUNT = 4096;

    /** An erasure deletes the loaded vectors if no restore has used them for this long, or it has waited that long. */
    private static final Duration LOAD_IDLE_TIMEOUT = Duration.ofMinutes(10);

    private final ReplicaHandle replica;
    private final NodeEnvironment environment;
    private final String modelIdentity;
    private final VectorBackupContext context;
    private final BackupJournal journal;

    /** The final vectors in the write batch that is being built. Confined to the replica's loop. */
    private final VectorBlock.Builder uncommittedVectors = VectorBlock.newBuilder();

    /** Counts the commits of vectors from a random start, so that no other replica or process has the same positions. It is 0 until the first export. */
    private long journalPosition;

    private boolean hasLoadedVectors;
    private long lastUseMillis;

    /** When an erasure first waited for the loaded vectors, or {@code Long.MAX_VALUE}. */
    private long erasureWaitStartMillis = Long.MAX_VALUE;

    /** True if no restore has loaded vectors since the last rebuild or unload, or since the replica was opened with rows. */
    private volatile boolean loadedByRebuild;

    public VectorBackup(ReplicaHandle replica, NodeContext node, String modelIdentity, VectorBackupContext context) {
        this.context = context;
        this.replica = replica;
        environment = node.environment();
        this.modelIdentity = modelIdentity;
        journal = node.backupJournals().createJournal();
        hasLoadedVectors = hasRestoredRow();
        // A restart forgets their origin. If a restore still runs, an erasure only makes it embed the rest again.
        loadedByRebuild = replica.getAppliedVersion() > 0;
        lastUseMillis = environment.getClock().getMonotonicMillis();
    }

    /** Takes a row of {@link VectorTables#VECTORS} that is not marked for a retry. Call it on the replica's loop. */
    public void addVector(byte[] key, byte[] value) {
        uncommittedVectors.addDocuments(VectorBlock.Document.newBuilder()
                .setKey(VectorRows.getDocumentKey(key))
                .addVectors(UnsafeByteOperations.unsafeWrap(value)));
    }

    /** Call it on the replica's loop, after the vectors of {@link #addVector} have been written. */
    public void recordAddedVectors() {
        if (uncommittedVectors.getDocumentsCount() > 0) {
            synchronized (this) {
                if (journalPosition != 0) {
                    journal.appendRecord(journalPosition, journalPosition + 1, uncommittedVectors.build());
                    journalPosition++;
                }
            }
            uncommittedVectors.clear();
        }
    }

    /** Returns the values of {@link VectorRows} that a restore has loaded for {@code hashes}. Call it on the replica's loop. */
    public Map<ChunkHash, byte[]> findLoadedVectors(ByteString documentKey, List<ChunkHash> hashes) {
        if (!hasLoadedVectors || hashes.isEmpty()) {
            return Map.of();
        }
        Map<ChunkHash, byte[]> found = new LinkedHashMap<>();
        for (byte[] value : replica.getDatabase()
                .getValues(
                        VectorTables.RESTORED,
                        hashes.stream()
                                .map(hash -> VectorRows.createKey(documentKey, hash))
                                .toList())) {
            if (value != null) {
                found.put(VectorRows.getHash(value), value);
                lastUseMillis = environment.getClock().getMonotonicMillis();
            }
        }
        return found;
    }

    /**
     * Expires the journal, and deletes the vectors that a rebuild or an interrupted restore has left. Throws UNAVAILABLE while a
     * restore can still need them, because they can be those of deleted documents. Call it on the replica's loop.
     */
    public void eraseIdleVectors() {
        long nowMillis = environment.getClock().getMonotonicMillis();
        boolean isRebuilt = loadedByRebuild && replica.getState() == StoreReplicaStatus.State.SERVING;
        if (hasLoadedVectors && !isRebuilt) {
            // Ordinary edits can use them too, so only a load extends the wait of an erasure.
            erasureWaitStartMillis = Math.min(erasureWaitStartMillis, nowMillis);
            long maxWaitMillis = Math.min(
                    LOAD_IDLE_TIMEOUT.toMillis(),
                    environment
                                    .getSettings()
                                    .get(ClusterSettings.ERASURE_MAX_DELAY)
                                    .toMillis()
                            / 8);
            if (nowMillis - Math.min(lastUseMillis, erasureWaitStartMillis) < maxWaitMillis) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "the replica keeps the vectors of a restore until that ends, for up to " + maxWaitMillis / 1000
                                + " s");
            }
        }
        deleteLoadedVectors(KeyRanges.ALL_KEYS);
        journal.expireRecords();
    }

    /** Loads the range's vectors from the cluster's own backup, also again after a restart. Call it on the replica's loop. */
    public CompletableFuture<?> prepareRebuild(boolean logHasChanges) {
        return logHasChanges || hasLoadedVectors
                ? context.loader.apply(this, replica.getShard()).thenRun(() -> loadedByRebuild = true)
                : CompletableFuture.completedFuture(true);
    }

    public void close() {
        journal.close();
    }

    @Override
    public CompletableFuture<?> prepareExport() {
        if (replica.getState() != StoreReplicaStatus.State.SERVING) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the replica does not serve");
        }
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public Optional<BlockReader> openExport(@Nullable ObjectChain previous) {
        if (previous != null) {
            journal.releaseRecords(previous.getJournalId());
        }
        return openChanges(previous);
    }

    @Override
    public Optional<BlockReader> openCatchUp(ObjectChain base) {
        return openChanges(base);
    }

    private Optional<BlockReader> openChanges(@Nullable ObjectChain previous) {
        if (previous != null
                && !(KeyRanges.containsRange(previous.getRange(), replica.getRange())
                        && previous.getModelIdentity().equals(modelIdentity))) {
            return Optional.empty();
        }
        // A forced recovery can bring back a document's earlier version, whose vectors the chain never got.
        long recoveryCount = PartitionEpochs.getRecoveryCount(replica.getPartitionEpoch());
        long afterVersion =
                previous == null || previous.getRecoveryCount() != recoveryCount ? 0 : previous.getVersion();
        // The version is read first, so that every vector up to it is in the journal that ends here.
        ObjectChain.Builder chain = ObjectChain.newBuilder()
                .setRange(replica.getRange())
                .setRecoveryCount(recoveryCount)
                .setModelIdentity(modelIdentity)
                .setEmbedder(replica.getShard().getEmbedder())
                .setVersion(Math.max(afterVersion, readEmbeddedVersion()));
        Optional<BackupJournal.Reader> records;
        synchronized (this) {
            if (journalPosition == 0) {
                journalPosition = environment.createRandom().nextLong(1, Long.MAX_VALUE / 2);
            }
            journal.startRecording();
            chain.setJournalId(journalPosition);
            records =
                    previous == null ? Optional.empty() : journal.openReader(previous.getJournalId(), journalPosition);
        }
        return Optional.of(
                records.isPresent()
                        ? new VectorJournalExport(records.get(), chain.build())
                        : new VectorExport(replica.getDatabase(), chain.build(), afterVersion));
    }

    @Override
    public long prepareLoad(BackupJob.Load load) {
        if (!load.getChain().getModelIdentity().equals(modelIdentity)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the backup has vectors of " + load.getChain().getModelIdentity() + ", but the node has "
                            + modelIdentity);
        }
        return -1;
    }

    @Override
    public CompletableFuture<?> loadBlocks(BackupJob.Load load, DataObject blocks) {
        WriteBatch batch = new WriteBatch();
        for (DataBlock block : blocks.getBlocksList()) {
            for (VectorBlock.Document document : parseBlock(block).getDocumentsList()) {
                ByteString key = load.getTargetWorkspaceKey().isEmpty()
                        ? document.getKey()
                        : load.getTargetWorkspaceKey()
                                .concat(document.getKey()
                                        .substring(Keys.getWorkspaceKey(document.getKey())
                                                .size()));
                if (KeyRanges.containsKey(load.getChain().getRange(), document.getKey())
                        && KeyRanges.containsKey(replica.getRange(), key)) {
                    for (ByteString vector : document.getVectorsList()) {
                        byte[] value = vector.toByteArray();
                        batch.put(VectorTables.RESTORED, VectorRows.createKey(key, VectorRows.getHash(value)), value);
                    }
                }
            }
        }
        return runOnLoop(() -> {
            replica.getDatabase().write(batch);
            hasLoadedVectors = true;
            loadedByRebuild = false;
            erasureWaitStartMillis = Long.MAX_VALUE;
            lastUseMillis = environment.getClock().getMonotonicMillis();
        });
    }

    @Override
    public CompletableFuture<?> finishLoad() {
        return CompletableFuture.runAsync(replica.getDatabase()::flush, environment.getBackgroundExecutor());
    }

    @Override
    public CompletableFuture<?> unloadRange(KeyRange range) {
        return runOnLoop(() -> {
                    deleteLoadedVectors(range);
                    // The rest can be from an earlier rebuild, which no unload follows.
                    loadedByRebuild = true;
                })
                .thenCompose(_ -> finishLoad());
    }

    /** Returns a version up to which no document has a pending chunk, or 0. */
    private long readEmbeddedVersion() {
        long version = replica.getAppliedVersion();
        try (Database.Snapshot snapshot = replica.getDatabase().createSnapshot();
                DatabaseReader.Cursor pending = VectorTables.openTableCursor(snapshot, VectorTables.PENDING)) {
            for (int count = 0; pending.advance(); count++) {
                if (count == MAX_EXAMINED_PENDING_COUNT) {
                    return 0;
                }
                byte[] row = snapshot.getValue(VectorTables.DOCUMENTS, pending.getKey());
                version = row == null ? version : Math.min(version, DocumentRows.getVersion(row) - 1);
            }
        }
        return version;
    }

    private void deleteLoadedVectors(KeyRange range) {
        if (!hasLoadedVectors) {
            return;
        }
        byte[] startKey = range.getStartKey().toByteArray();
        byte[] endKey = range.getEndKey().toByteArray();
        WriteBatch batch = new WriteBatch();
        batch.deleteRange(VectorTables.RESTORED, startKey, endKey);
        Database database = replica.getDatabase();
        database.write(batch);
        hasLoadedVectors = hasRestoredRow();
        replica.runInBackground(() -> database.tryCompactRange(VectorTables.RESTORED, startKey, endKey));
    }

    private boolean hasRestoredRow() {
        try (DatabaseReader.Cursor cursor =
                VectorTables.openTableCursor(replica.getDatabase(), VectorTables.RESTORED)) {
            return cursor.advance();
        }
    }

    /** A disk failure in {@code task} reaches the replica, which closes. The result then never completes. */
    private CompletableFuture<Boolean> runOnLoop(Runnable task) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        replica.getLoop().execute(() -> {
            task.run();
            result.complete(true);
        });
        return result;
    }

    private static VectorBlock parseBlock(DataBlock block) {
        try {
            return VectorBlock.parseFrom(block.getRows());
        } catch (InvalidProtocolBufferException e) {
            throw new RpcException(RpcStatus.REJECTED, "a block of the backup is not a VectorBlock: " + e.getMessage());
        }
    }
}
