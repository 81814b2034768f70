package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import com.worthwise.vector.backup.VectorBackup;
import com.worthwise.vector.embedding.EmbeddingContext;
import com.worthwise.vector.embedding.PullServer;
import com.worthwise.vector.embedding.VectorSink;
import com.worthwise.vector.embedding.VectorSupplier;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.ChunkChanges;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import com.worthwise.vector.search.ReplicaIndexes;
import com.worthwise.vector.search.SearchContext;
import com.worthwise.vector.search.VectorSearch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rows of one vector replica. It makes every write, on the replica's loop. */
final class VectorStore implements Store, VectorSink {
    private static final Logger LOGGER = LoggerFactory.getLogger(VectorStore.class);
    private static final byte[] EMPTY_VALUE = {};

    /** A size check opens a cursor, which drains the write-back buffer on the loop. */
    private static final int SAMPLES_PER_SIZE_CHECK = 8;

    /** A larger expression can cost many times an ordinary search, and must not occupy the threads of those. */
    private static final int MAX_ORDINARY_CLAUSE_COUNT = 32;

    private static final int MAX_SAMPLED_WORKSPACE_COUNT = 4096;

    private final Map<ByteString, Integer> uncheckedSampleCounts = new HashMap<>();
    private final ReplicaHandle replica;
    private final VectorModel model;
    private final EmbeddingContext embedding;
    private final SearchContext search;
    private final OpenStores openStores;
    private final VectorSupplier supplier;
    private final PendingSet pendingSet;
    private final RetryQueue retryQueue;
    private final PullServer pullServer;
    private final ReplicaIndexes indexes;
    private final DocumentVerifier verifier;
    private final VectorBackup backup;
    private final BurstFlusher burstFlusher;

    /** The workspace of each sample among the vectors in the write batch that is being built. */
    private final List<ByteString> sampledWorkspaceKeys = new ArrayList<>();

    /** The applied version when readiness was first polled, or -1. Later chunks do not delay it. */
    private long readinessVersion = -1;

    VectorStore(
            ReplicaHandle replica, VectorModel model, OpenStores openStores, PullServer.ReadExecutor pullReadExecutor) {
        this.replica = replica;
        this.model = model;
        embedding = model.embedding;
        search = model.search;
        this.openStores = openStores;
        backup = new VectorBackup(replica, embedding.node(), embedding.model().description(), openStores.backupContext);
        supplier = new VectorSupplier(embedding, replica, openStores::getResidentCapacity, this);
        pendingSet = supplier.getPendingSet();
        retryQueue = supplier.getRetryQueue();
        pullServer = new PullServer(replica, embedding.model(), pendingSet, supplier, pullReadExecutor);
        indexes = new ReplicaIndexes(search, replica, openStores::findIndexes);
        verifier = new DocumentVerifier(embedding.model(), embedding.codec());
        burstFlusher = new BurstFlusher(replica, embedding.node().environment().getClock());
    }

    void start() {
        supplier.updatePeers();
        retryQueue.recoverState();
        pendingSet.recoverState();
        indexes.loadLargeWorkspaces();
    }

    VectorModel getModel() {
        return model;
    }

    ReplicaHandle getReplica() {
        return replica;
    }

    VectorBackup getBackup() {
        return backup;
    }

    PullServer getPullServer() {
        return pullServer;
    }

    /** Returns the replica's {@code freshness} with the pending and rejected chunks of one workspace. Thread-safe. */
    Freshness limitFreshness(ByteString workspaceKey, Freshness freshness) {
        return pendingSet.readWorkspaceAge(workspaceKey).limitFreshness(freshness).toBuilder()
                .setRejectedChunkCount(retryQueue.getRejectedCount(workspaceKey))
                .build();
    }

    DatabaseReader getDatabaseReader() {
        return replica.getDatabase();
    }

    /** Thread-safe, and it never blocks. */
    PendingAge getPendingAgeBound(ByteString workspaceKey) {
        return pendingSet.getWorkspaceAgeBound(workspaceKey);
    }

    /** Ends the coalescing of the workspace's chunks through {@code version}. Thread-safe. */
    void expediteChunks(ByteString workspaceKey, long version) {
        supplier.expediteChunks(workspaceKey, version);
    }

    /** Thread-safe, and it never blocks. */
    ReadCost estimateSearchCost(SearchVectorsRequest request) {
        if (request.getStandby()
                || request.hasDeferredChunks()
                || isLeftToPeer(request)
                || request.getMaxRejectedDocumentCount() > 0) {
            return ReadCost.SHORT_SCAN;
        }
        if (request.getExcludedDocumentKeysCount() > 0
                || DocumentMatcher.countClauses(request.getFilter().getGroupsList()) > MAX_ORDINARY_CLAUSE_COUNT) {
            return ReadCost.FULL_SCAN;
        }
        return request.getCandidateCount() == 0
                ? ReadCost.LOOKUP
                : indexes.estimateSearchCost(request.getWorkspaceKey(), request.getExact());
    }

    /** Thread-safe. {@code freshness} must have been read before the call. Only the result reads vectors from the disk. */
    Supplier<SearchVectorsResponse> startSearch(
            SearchVectorsRequest request, Freshness freshness, long deadlineMillis) {
        if (isLeftToPeer(request)) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "replicaId=" + replica.getReplicaId() + " lacks the workspace's index, which its peer has");
        }
        SearchVectorsResponse.Builder response =
                SearchVectorsResponse.newBuilder().setFreshness(limitFreshness(request.getWorkspaceKey(), freshness));
        if (request.getMaxRejectedDocumentCount() > 0) {
            response.addAllRejectedDocuments(RetryQueue.listRejectedDocuments(
                    replica.getDatabase(), request.getWorkspaceKey(), request.getMaxRejectedDocumentCount()));
        }
        if (request.getCandidateCount() > 0) {
            VectorSearch started =
                    new VectorSearch(search, (ExtentDatabase) replica.getDatabase(), indexes, request, deadlineMillis);
            started.scanIndex();
            return () -> {
                started.finishSearch(response);
                return response.build();
            };
        } else if (request.getStandby()) {
            ((ExtentDatabase) replica.getDatabase()).loadStandbyWorkspace(request.getWorkspaceKey());
            indexes.recordStandbySearch(request.getWorkspaceKey());
        } else {
            response.setFreshness(indexes.readQueuedAge(
                            request.getWorkspaceKey(), request.getTarget().getMinVersion())
                    .limitFreshness(response.getFreshness()));
        }
        return response::build;
    }

    private boolean isLeftToPeer(SearchVectorsRequest request) {
        return request.getCandidateCount() > 0
                && !request.getExact()
                && !request.hasDeferredChunks()
                && indexes.isLeftToPeer(request.getWorkspaceKey());
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (ByteString workspaceKey : batch.deletedWorkspaceKeys()) {
            pendingSet.deleteWorkspace(workspaceKey, mutations);
            retryQueue.deleteWorkspace(workspaceKey);
            indexes.dropWorkspace(workspaceKey);
            supplier.clearRecentVectors();
        }
        Freshness previous = batch.previousFreshness();
        for (ChangeBatch.DocumentChange change : batch.changes()) {
            PendingAge age = batch.catchingUp()
                    ? new PendingAge(previous.getVersion() + 1, previous.getLogTimeMillis())
                    : new PendingAge(change.firstVersion(), change.firstLogTimeMillis());
            applyChange(change, age, mutations);
        }
        if (!batch.changes().isEmpty()) {
            pullServer.resolveWaitingPulls(batch.changes().getLast().change().getVersion());
        }
        return this::finishCommit;
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        verifier.compareDocument(snapshot, document, new DocumentRow(documentRow), report);
    }

    @Override
    public boolean needsPreviousRow(Change first) {
        return false;
    }

    @Override
    public boolean needsPageText() {
        return supplier.needsChunkTexts();
    }

    @Override
    public void handleReplicaChange() {
        if (replica.getState() == StoreReplicaStatus.State.RETIRED) {
            indexes.close();
        }
        supplier.updatePeers();
        pullServer.answerReadyPulls();
    }

    @Override
    public CompletableFuture<?> prepareRebuild(boolean logHasChanges) {
        return backup.prepareRebuild(logHasChanges);
    }

    @Override
    public boolean isReadyToServe() {
        if (readinessVersion < 0) {
            readinessVersion = replica.getAppliedVersion();
        }
        return supplier.isLevelWithPeers(readinessVersion) && indexes.areLargeWorkspacesLoaded();
    }

    @Override
    public boolean isReadyForCutOver() {
        return isReadyToServe() && !supplier.isComparingBacklog() && !indexes.awaitsMemory();
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        backup.eraseIdleVectors();
        supplier.clearRecentVectors();
        return indexes.eraseDerivedData();
    }

    @Override
    public CheckpointSource getFiles(Database database) {
        return new CheckpointSource() {
            @Override
            public void createCheckpoint(String path) {
                database.createCheckpoint(path);
                indexes.linkCheckpoints(path);
            }

            @Override
            public long getSizeBytes() {
                return database.getSizeBytes() + indexes.estimateCheckpointBytes();
            }
        };
    }

    @Override
    public void addToStatus(StoreReplicaStatus.Builder status) {
        if (replica.getShard().getBackfill()) {
            status.setRejectedCount(retryQueue.sumRejectedCounts())
                    .setEmbeddedVersion(Math.min(
                            status.getAppliedVersion(),
                            pendingSet.findOldestAge().version() - 1))
                    .setLoadingIndexes(!indexes.areLargeWorkspacesLoaded());
            if (replica.areNodeReadsSlow()) {
                embedding.backfillSignals().recordCongestion();
            }
        } else if (status.getState() == StoreReplicaStatus.State.SERVING) {
            embedding.backfillSignals().recordLag(status.getLagMillis());
        }
        status.setPostingsProgress(indexes.getLoadProgress()).setIndexBytes(indexes.getRequiredBytes());
    }

    ReplicaIndexes getIndexes() {
        return indexes;
    }

    @Override
    public long getPendingCount() {
        return pendingSet.getPendingCount();
    }

    @Override
    public long getOldestPendingLogTimeMillis() {
        return pendingSet.findOldestAge().logTimeMillis();
    }

    @Override
    public void addWorkspaceBacklogs(ReportBacklogRequest.Builder report) {
        pendingSet.addLargestBacklogs(report);
    }

    @Override
    public void close() {
        openStores.removeStore(replica.getReplicaId(), this);
        supplier.close();
        retryQueue.close();
        backup.close();
        indexes.close();
    }

    private void applyChange(ChangeBatch.DocumentChange change, PendingAge age, WriteBatch mutations) {
        ChunkChanges chunks = ChunkChanges.compareChunks(
                listPreviousHashes(change),
                new ChunkList(change.change().getHeader().getChunkList()));
        byte[] row = null;
        if (change.isTombstone()) {
            mutations.delete(VectorTables.DOCUMENTS, change.key());
        } else {
            row = DocumentRow.encodeRow(change.change(), embedding.model().getFingerprint(), chunks.hashes());
            mutations.put(VectorTables.DOCUMENTS, change.key(), row);
        }
        ByteString documentKey = UnsafeByteOperations.unsafeWrap(change.key());
        // The log omits the previous document if its text was lost, and this change can have restored that text.
        if (change.previous() == null && retryQueue.getRejectedCount(Keys.getWorkspaceKey(documentKey)) > 0) {
            RetryQueue.readHashes(replica.getDatabase(), VectorTables.REJECTED, documentKey)
                    .forEach(chunks::replaceChunk);
        }
        for (ChunkHash hash : chunks.removedHashes()) {
            byte[] key = VectorRows.createKey(documentKey, hash);
            mutations.delete(VectorTables.VECTORS, key);
            retryQueue.removeChunk(documentKey, hash, mutations);
            if (VectorRows.isSampled(key)) {
                mutations.delete(VectorTables.SAMPLES, key);
            }
        }
        Map<ChunkHash, byte[]> restoredVectors = backup.findLoadedVectors(documentKey, chunks.addedHashes());
        if (!chunks.removedHashes().isEmpty() || !chunks.addedHashes().isEmpty()) {
            if (replica.hasCaughtUp()) {
                supplier.recordChange(documentKey, chunks, change.change().getLogTimeMillis());
            }
            pendingSet.applyChange(change, chunks.omitAddedHashes(restoredVectors.keySet()), age, mutations);
        }
        indexes.applyDocument(change.key(), row, chunks.addedHashes(), age);
        restoredVectors.forEach((hash, value) -> putVector(
                Keys.getWorkspaceKey(documentKey),
                VectorRows.createKey(documentKey, hash),
                value,
                false,
                null,
                age,
                mutations));
        embedding
                .metrics()
                .unchangedChunks
                .increment(chunks.hashes().size() - chunks.addedHashes().size());
    }

    private static List<ChunkHash> listPreviousHashes(ChangeBatch.DocumentChange change) {
        PreviousDocument previous = change.previous();
        if (previous != null) {
            return ChunkChanges.listDistinctHashes(new ChunkList(previous.getChunkList()));
        }
        byte[] previousRow = change.previousRow();
        return previousRow == null ? List.of() : new DocumentRow(previousRow).listHashes();
    }

    @Override
    public boolean needsRefinedCodes(ByteString workspaceKey) {
        return indexes.getIndexedChunkCount(workspaceKey) >= search.refinementThreshold();
    }

    @Override
    public void storeFailures(List<ChunkFailure> failures) {
        WriteBatch mutations = new WriteBatch();
        List<PendingChunk> pendingChunks = new ArrayList<>();
        for (ChunkFailure failure : failures) {
            PendingChunk chunk = failure.chunk();
            if (chunk.isPending() && pendingChunks.add(chunk) && failure.cause() != null) {
                if (!chunk.isRetry() && retryQueue.getRejectedCount(chunk.getWorkspaceKey()) == 0) {
                    LOGGER.warn(
                            "a chunk cannot be embedded and will be retried slowly; verify lists its document: workspaceKey={}",
                            KeyRanges.formatKey(chunk.getWorkspaceKey()));
                }
                retryQueue.putChunk(
                        chunk, retryQueue.isProvisional(chunk), failure.cause(), !failure.pulled(), mutations);
            }
        }
        pendingSet.completeChunks(pendingChunks, mutations);
        replica.getDatabase().write(mutations);
        finishCommit();
        replica.recheckWaitingReads();
    }

    @Override
    public int storeVectors(List<VectorSink.ChunkVector> vectors) {
        WriteBatch mutations = new WriteBatch();
        List<PendingChunk> storedChunks = new ArrayList<>(vectors.size());
        for (VectorSink.ChunkVector vector : vectors) {
            PendingChunk chunk = vector.chunk();
            if (!chunk.isPending()) {
                embedding.metrics().discardedResults.increment();
                continue;
            }
            byte[] key = VectorRows.createKey(chunk.getDocument().getKey(), chunk.getHash());
            byte[] value = VectorRows.createValue(chunk.getHash(), vector.code());
            byte[] row = retryQueue.isProvisional(chunk) ? endStoredVector(chunk, key, mutations) : null;
            putVector(chunk.getWorkspaceKey(), key, value, vector.retryCause() != null, row, chunk.getAge(), mutations);
            if (vector.retryCause() == null) {
                chunk.setStoredCode(vector.code());
                retryQueue.resolveChunk(chunk, mutations);
            } else {
                retryQueue.putChunk(chunk, true, vector.retryCause(), !vector.pulled(), mutations);
            }
            storedChunks.add(chunk);
        }
        pendingSet.completeChunks(storedChunks, mutations);
        replica.getDatabase().write(mutations);
        finishCommit();
        replica.recheckWaitingReads();
        burstFlusher.recordVectors(storedChunks.size());
        return storedChunks.size();
    }

    /**
     * Ends the provisional vector of {@code chunk}, and returns the row of its document. The extents end a vector only through a
     * header that does not list it, so this writes such a header and then the complete one.
     */
    private byte[] endStoredVector(PendingChunk chunk, byte[] vectorKey, WriteBatch mutations) {
        byte[] documentKey = chunk.getDocument().getKey().toByteArray();
        byte[] row = Objects.requireNonNull(replica.getDatabase().getValue(VectorTables.DOCUMENTS, documentKey));
        mutations.delete(VectorTables.VECTORS, vectorKey);
        mutations.put(
                VectorTables.DOCUMENTS, documentKey, new DocumentRow(row).copyWithoutHashes(Set.of(chunk.getHash())));
        mutations.put(VectorTables.DOCUMENTS, documentKey, row);
        return row;
    }

    private void putVector(
            ByteString workspaceKey,
            byte[] key,
            byte[] value,
            boolean provisional,
            byte @Nullable [] row,
            PendingAge age,
            WriteBatch mutations) {
        mutations.put(VectorTables.VECTORS, key, value);
        if (VectorRows.isSampled(key)) {
            mutations.put(VectorTables.SAMPLES, key, EMPTY_VALUE);
            sampledWorkspaceKeys.add(workspaceKey);
        }
        // Before the write, so that a search that no longer finds the chunk pending finds it in the index.
        indexes.applyVector(workspaceKey, key, value, provisional, row, age);
        if (!provisional) {
            backup.addVector(key, value);
        }
    }

    private void countSample(ByteString workspaceKey) {
        if (uncheckedSampleCounts.merge(workspaceKey, 1, Integer::sum) == SAMPLES_PER_SIZE_CHECK) {
            uncheckedSampleCounts.remove(workspaceKey);
            indexes.checkWorkspaceSize(workspaceKey);
        } else if (uncheckedSampleCounts.size() > MAX_SAMPLED_WORKSPACE_COUNT) {
            uncheckedSampleCounts.clear();
        }
    }

    private void finishCommit() {
        backup.recordAddedVectors();
        pendingSet.finishCommit();
        pullServer.answerReadyPulls();
        sampledWorkspaceKeys.forEach(this::countSample);
        sampledWorkspaceKeys.clear();
    }
}
