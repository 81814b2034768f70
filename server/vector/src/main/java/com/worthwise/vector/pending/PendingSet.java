package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.ChunkChanges;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pending chunks of one replica. It belongs to the replica's loop, except for reading a workspace's age.
 *
 * <p>Every pending document has a row in the pending table, and is in one of three states:
 *
 * <ul>
 *   <li>resident: in memory, where the listener works on its chunks. Without a backlog all documents are resident, and
 *       no table is read;
 *   <li>spilled: listed in the spilled table, from which its workspace is refilled in version order;
 *   <li>untracked: spilled, and its workspace is not in memory either, because too many have a backlog.
 * </ul>
 *
 * Call {@link #finishCommit} after writing the mutations that other methods have added.
 */
public final class PendingSet {
    /** Receives the resident chunks. */
    public interface Listener {
        void addChunks(List<PendingChunk> chunks);

        /** Called when a change, a deletion or an eviction removes {@code chunk}. */
        void cancelChunk(PendingChunk chunk);

        /** Returns true if {@code chunk} is with the embedder, so that evicting it would discard a vector. */
        boolean isSubmitted(PendingChunk chunk);
    }

    private static final int MAX_UNTRACKED_SCAN_COUNT = 4096;
    private static final int MAX_SWEEP_COUNT = 256;
    private static final int MAX_REPORTED_COUNT = 1024;
    private static final int RECOVERY_BATCH_SIZE = 4096;
    private static final long COMPARISON_TIMEOUT_MILLIS = 1000;

    private final Database database;
    private final IntSupplier capacity;
    private final ResidentBudget budget;
    private final Listener listener;
    private final VectorMetrics metrics;
    private final Map<ByteString, WorkspaceBacklog> backlogs = new ConcurrentHashMap<>();
    private final Set<WorkspaceBacklog> changedBacklogs = new LinkedHashSet<>();
    private final RefillQueue refillQueue;
    private final Map<ByteString, Integer> untrackedAdditions = new LinkedHashMap<>();
    private List<PendingChunk> admittedChunks = new ArrayList<>();
    private long pendingCount;
    private long untrackedCount;
    private boolean overflowedInBatch;
    private byte[] sweepKey = {};
    private volatile PendingAge untrackedAge = PendingAge.NONE;

    /** {@code capacity} bounds the resident chunks and, separately, the tracked workspaces. */
    public PendingSet(Database database, IntSupplier capacity, Listener listener, VectorMetrics metrics) {
        this.database = database;
        this.capacity = capacity;
        this.listener = listener;
        this.metrics = metrics;
        budget = new ResidentBudget(capacity);
        refillQueue = new RefillQueue(budget);
    }

    /** Rebuilds the spilled table and the memory state from the pending table. */
    public void recoverState() {
        WriteBatch mutations = new WriteBatch();
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.SPILLED)) {
            if (cursor.advance()) {
                mutations.deleteRange(VectorTables.SPILLED, new byte[0], new byte[0]);
            }
        }
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.PENDING)) {
            while (cursor.advance()) {
                PendingDocument document =
                        PendingDocument.decodeRow(UnsafeByteOperations.unsafeWrap(cursor.getKey()), cursor.getValue());
                WorkspaceBacklog backlog = findOrTrackBacklog(document.getWorkspaceKey());
                countChunks(backlog, document.chunks.size());
                spillDocument(backlog, document, mutations);
                if (mutations.getMutations().size() >= RECOVERY_BATCH_SIZE) {
                    database.write(mutations);
                    mutations = new WriteBatch();
                }
            }
        }
        database.write(mutations);
        finishCommit();
    }

    /** Cancels the backlog of a workspace, before any document of the same batch is applied. */
    public void deleteWorkspace(ByteString workspaceKey, WriteBatch mutations) {
        WorkspaceBacklog backlog = backlogs.get(workspaceKey);
        if (backlog == null && untrackedCount == 0) {
            return;
        }
        backlog = backlog == null ? trackBacklog(workspaceKey) : backlog;
        for (PendingDocument document : backlog.residentDocuments.values()) {
            cancelChunks(backlog, document);
        }
        if (backlog.spilledCount > 0) {
            mutations.deleteRange(
                    VectorTables.SPILLED, workspaceKey.toByteArray(), VectorTables.getPrefixEnd(workspaceKey));
        }
        metrics.cancelledChunks.increment((double) backlog.pendingCount);
        countChunks(backlog, -backlog.pendingCount);
        backlog.clearDocuments();
    }

    /**
     * Cancels the removed {@code chunks} that are pending, and makes the added ones pending. They get the version
     * of {@code age}, and its log time unless a cancelled chunk's is earlier.
     */
    public void applyChange(
            ChangeBatch.DocumentChange change, ChunkChanges chunks, PendingAge age, WriteBatch mutations) {
        ByteString key = UnsafeByteOperations.unsafeWrap(change.key());
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        WorkspaceBacklog backlog = findOrTrackBacklog(workspaceKey);
        PendingDocument document = backlog == null ? null : backlog.residentDocuments.get(key);
        boolean resident = document != null;
        SpilledRow previousSpilledRow = null;
        if (!resident && change.replacesDocument() && (backlog == null || backlog.spilledCount > 0)) {
            document = readDocument(key);
            previousSpilledRow = document == null ? null : SpilledRow.describeDocument(document);
        }
        if (document == null) {
            document = new PendingDocument(key, backlog == null ? workspaceKey : backlog.key);
        }

        int cancelledCount = 0;
        long logTimeMillis = age.logTimeMillis();
        long queueTimeMillis = age.logTimeMillis();
        for (PendingChunk chunk : document.chunks) {
            if (chunks.removedHashes().contains(chunk.getHash())) {
                logTimeMillis = Math.min(logTimeMillis, chunk.getAge().logTimeMillis());
                // An overdue chunk passes on no precedence, or saves that outpace the embedder could take all its
                // calls.
                if (!chunk.overdue) {
                    queueTimeMillis = Math.min(queueTimeMillis, chunk.getQueueTimeMillis());
                }
                cancelledCount++;
                chunk.pending = false;
                if (resident && backlog != null) {
                    releaseChunk(backlog, chunk);
                    listener.cancelChunk(chunk);
                }
            }
        }
        int addedCount = chunks.addedHashes().size();
        if (cancelledCount == 0 && addedCount == 0) {
            return;
        }
        PendingAge addedAge = new PendingAge(age.version(), logTimeMillis);
        int overdueCount = backlog != null && queueTimeMillis < backlog.servedQueueTimeMillis
                ? Math.min(cancelledCount, addedCount)
                : 0;
        int addedIndex = 0;
        for (ChunkHash hash : chunks.addedHashes()) {
            PendingChunk chunk = new PendingChunk(document, hash, addedAge);
            chunk.requeueTimeMillis = queueTimeMillis;
            chunk.overdue = addedIndex++ < overdueCount;
            document.chunks.add(chunk);
        }
        document.version = change.change().getVersion();
        document.writeRow(mutations);
        metrics.cancelledChunks.increment(cancelledCount);
        countChunks(backlog, addedCount - cancelledCount);

        if (previousSpilledRow != null) {
            removeSpilledRow(backlog, previousSpilledRow, mutations);
        }
        if (backlog != null
                && (resident
                        || mayAdmitDocument(backlog, document)
                        || (overdueCount > 0 && mayAdmitOverdueDocument(backlog, document)))) {
            admitChunks(backlog, document, resident ? addedCount : document.chunks.size());
            if (addedCount > 0
                    && (change.change().hasPageText()
                            || change.change().getDelta().hasLiterals())) {
                document.extractTexts(change.change());
            }
        } else if (!document.chunks.isEmpty()) {
            spillDocument(backlog, document, mutations);
            if (backlog == null) {
                untrackedAdditions.merge(workspaceKey, addedCount, Integer::sum);
            } else if (backlog.spilledCount == document.chunks.size()) {
                refillQueue.deferWorkspace(
                        backlog, previousSpilledRow == null ? document.version : document.age.version());
            }
        }
    }

    /** Removes {@code chunks}, which must be pending, because their vectors or rejections are in {@code mutations}. */
    public void completeChunks(List<PendingChunk> chunks, WriteBatch mutations) {
        Set<PendingDocument> documents = new LinkedHashSet<>();
        for (PendingChunk chunk : chunks) {
            WorkspaceBacklog backlog = getBacklog(chunk.getWorkspaceKey());
            releaseChunk(backlog, chunk);
            budget.recordCompletion(backlog);
            if (!chunk.overdue && !chunk.isRetry()) {
                backlog.servedQueueTimeMillis = chunk.getQueueTimeMillis();
            }
            countChunks(backlog, -1);
            documents.add(chunk.getDocument());
        }
        for (PendingDocument document : documents) {
            document.writeRow(mutations);
            if (document.chunks.isEmpty()) {
                getBacklog(document.getWorkspaceKey()).residentDocuments.remove(document.getKey());
            }
        }
    }

    /** Makes the chunks with {@code hashes} pending again and returns them, unless their document or workspace has a backlog. */
    List<PendingChunk> retryChunks(
            ByteString documentKey, DocumentRow row, Set<ChunkHash> hashes, WriteBatch mutations) {
        WorkspaceBacklog backlog = findOrTrackBacklog(Keys.getWorkspaceKey(documentKey));
        if (backlog == null || backlog.residentDocuments.containsKey(documentKey)) {
            return List.of();
        }
        PendingDocument document = new PendingDocument(documentKey, backlog.key);
        document.version = row.getVersion();
        if (mayAdmitDocument(backlog, document)) {
            hashes.forEach(hash -> document.chunks.add(new PendingChunk(document, hash, PendingAge.NONE)));
            document.writeRow(mutations);
            countChunks(backlog, hashes.size());
            admitChunks(backlog, document, hashes.size());
        }
        return document.chunks;
    }

    /** Records that a pull found no vector of the workspace, which has a resident chunk. */
    public void blockWorkspace(ByteString workspaceKey, long nowMillis) {
        WorkspaceBacklog backlog = getBacklog(workspaceKey);
        budget.blockWorkspace(backlog, nowMillis);
        refillQueue.updateWorkspace(backlog);
    }

    /**
     * Records the applied version of the replica that embeds for this one, or {@link Long#MAX_VALUE} if there is none.
     * The next {@link #finishCommit} refills the workspaces that waited for it.
     */
    public void setOwnerVersion(long version) {
        refillQueue.setOwnerVersion(version);
    }

    public boolean isWorkspaceBlocked(ByteString workspaceKey) {
        return getBacklog(workspaceKey).blocked;
    }

    /**
     * Spills the resident documents of the blocked {@code workspaceKeys} if blocked workspaces fill their share.
     * Otherwise the chunks that the owner lacks would accumulate in memory, and keep out those that it has.
     */
    public void evictWorkspaces(Collection<ByteString> workspaceKeys, long nowMillis) {
        if (!budget.isBlockedShareFull()) {
            return;
        }
        WriteBatch mutations = new WriteBatch();
        for (ByteString workspaceKey : workspaceKeys) {
            WorkspaceBacklog backlog = getBacklog(workspaceKey);
            if (nowMillis < backlog.evictableSinceMillis) {
                continue;
            }
            long minVersion = Long.MAX_VALUE;
            for (PendingDocument document : List.copyOf(backlog.residentDocuments.values())) {
                minVersion = Math.min(minVersion, document.version);
                evictDocument(backlog, document, mutations);
            }
            budget.recordEviction(backlog);
            refillQueue.deferWorkspace(backlog, minVersion);
            changedBacklogs.add(backlog);
        }
        database.write(mutations);
        finishCommit();
    }

    /**
     * Stores the {@link PendingChunk#raiseAge raised ages} of {@code chunks}, and replaces their documents in memory by
     * those that now seem older. So a replica that has caught up compares each such document with its peers once. Call
     * {@link #finishCommit} afterwards.
     */
    public void storeRaisedAges(List<PendingChunk> chunks, long nowMillis) {
        Set<PendingDocument> documents = new LinkedHashSet<>();
        for (PendingChunk chunk : chunks) {
            budget.recordCompletion(getBacklog(chunk.getWorkspaceKey()));
            documents.add(chunk.getDocument());
        }
        WriteBatch mutations = new WriteBatch();
        Map<WorkspaceBacklog, Long> spilledVersions = new HashMap<>();
        for (PendingDocument document : documents) {
            WorkspaceBacklog backlog = getBacklog(document.getWorkspaceKey());
            document.writeRow(mutations);
            changedBacklogs.add(backlog);
            if (document.age.version()
                    > spilledVersions.computeIfAbsent(
                            backlog, _ -> backlog.getSpilledAge().version())) {
                evictDocument(backlog, document, mutations);
                backlog.levelWithPeers = false;
                backlog.comparingUntilMillis = nowMillis + COMPARISON_TIMEOUT_MILLIS;
            }
        }
        database.write(mutations);
    }

    /**
     * Passes those of the documents {@code keys} that are pending to {@code update}, which may raise the ages of their chunks and
     * complete them. Spilled ones are resident only during that call, and the listener does not receive their chunks.
     */
    public void updateDocuments(Collection<ByteString> keys, Consumer<List<PendingDocument>> update) {
        List<PendingDocument> documents = new ArrayList<>();
        Set<PendingDocument> spilledDocuments = new HashSet<>();
        WriteBatch loads = new WriteBatch();
        for (ByteString key : keys) {
            WorkspaceBacklog backlog = backlogs.get(Keys.getWorkspaceKey(key));
            if (backlog == null && backlogs.size() >= 2 * capacity.getAsInt()) {
                continue;
            }
            backlog = backlog == null ? trackBacklog(Keys.getWorkspaceKey(key)) : backlog;
            PendingDocument document = backlog.residentDocuments.get(key);
            if (document == null && (document = readDocument(key)) != null) {
                removeSpilledRow(backlog, SpilledRow.describeDocument(document), loads);
                backlog.putResidentDocument(document);
                budget.countActiveChunks(backlog, document.chunks.size());
                spilledDocuments.add(document);
            }
            if (document != null) {
                documents.add(document);
            }
        }
        database.write(loads);
        List<PendingChunk> chunks =
                documents.stream().flatMap(document -> document.chunks.stream()).toList();
        update.accept(documents);
        chunks.stream().filter(chunk -> !chunk.pending).forEach(listener::cancelChunk);
        documents.removeIf(document -> document.chunks.isEmpty());
        storeUpdatedDocuments(documents, spilledDocuments);
    }

    private void storeUpdatedDocuments(List<PendingDocument> documents, Set<PendingDocument> spilledDocuments) {
        WriteBatch mutations = new WriteBatch();
        for (PendingDocument document : documents) {
            WorkspaceBacklog backlog = getBacklog(document.getWorkspaceKey());
            document.writeRow(mutations);
            if (spilledDocuments.contains(document)) {
                evictDocument(backlog, document, mutations);
            }
            changedBacklogs.add(backlog);
        }
        database.write(mutations);
        for (WorkspaceBacklog backlog : changedBacklogs) {
            if (backlog.spilledCount > 0) {
                try (DatabaseReader.Cursor cursor = SpilledRow.openCursor(
                        database, backlog.key, backlog.getSpilledAge().version())) {
                    if (cursor.advance()) {
                        backlog.advanceSpilledVersion(
                                SpilledRow.readRow(cursor).age().version());
                    }
                }
            }
        }
        finishCommit();
    }

    /** Refills memory from the spilled table, publishes the new ages, and gives new resident chunks to the listener. */
    public void finishCommit() {
        // A workspace that grows quickly is tracked beyond the capacity, so that backpressure can single it out.
        untrackedAdditions.forEach((workspaceKey, addedCount) -> {
            if (addedCount >= ResidentBudget.MIN_WORKSPACE_SHARE && backlogs.size() < 2 * capacity.getAsInt()) {
                trackBacklog(workspaceKey);
            }
        });
        untrackedAdditions.clear();
        overflowedInBatch = false;
        publishChanges();
        sweepUntrackedWorkspaces();
        publishChanges();
        if (untrackedCount == 0) {
            untrackedAge = PendingAge.NONE;
        }
        refillWorkspaces();
        if (!admittedChunks.isEmpty()) {
            List<PendingChunk> chunks = admittedChunks;
            admittedChunks = new ArrayList<>();
            listener.addChunks(chunks);
        }
    }

    /** Returns a bound on the age of the workspace's pending chunks from memory alone. Thread-safe. */
    public PendingAge getWorkspaceAgeBound(ByteString workspaceKey) {
        PendingAge untrackedBound = untrackedAge;
        WorkspaceBacklog backlog = backlogs.get(workspaceKey);
        return backlog == null ? untrackedBound : backlog.publishedAge;
    }

    /** Like {@link #getWorkspaceAgeBound}, but reads the rows of an untracked workspace for a closer bound. */
    public PendingAge readWorkspaceAge(ByteString workspaceKey) {
        // Read first: it is reset only after every untracked workspace has been published as tracked.
        PendingAge untrackedBound = untrackedAge;
        WorkspaceBacklog backlog = backlogs.get(workspaceKey);
        if (backlog != null) {
            return backlog.publishedAge;
        }
        PendingAge age = PendingAge.NONE;
        if (untrackedBound.equals(PendingAge.NONE)) {
            return age;
        }
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(database, VectorTables.PENDING, workspaceKey)) {
            for (int rowCount = 0; cursor.advance(); rowCount++) {
                if (rowCount == MAX_UNTRACKED_SCAN_COUNT) {
                    return untrackedBound;
                }
                age = age.mergeAge(PendingDocument.decodeRow(workspaceKey, cursor.getValue()).age);
            }
        }
        return age;
    }

    /** Returns the resident chunk with {@code hash} in the document with {@code documentKey}, or null. */
    public @Nullable PendingChunk findResidentChunk(ByteString documentKey, ChunkHash hash) {
        WorkspaceBacklog backlog = backlogs.get(Keys.getWorkspaceKey(documentKey));
        PendingDocument document = backlog == null ? null : backlog.residentDocuments.get(documentKey);
        if (document != null) {
            for (PendingChunk chunk : document.chunks) {
                if (chunk.getHash().equals(hash)) {
                    return chunk;
                }
            }
        }
        return null;
    }

    /** Returns the chunk of the workspace that has been resident for longest, or null. */
    public @Nullable PendingChunk findFirstResidentChunk(ByteString workspaceKey) {
        return getBacklog(workspaceKey).residentDocuments.values().stream()
                .flatMap(document -> document.chunks.stream())
                .findFirst()
                .orElse(null);
    }

    /** Returns false if no chunk that the document had at {@code version} is spilled. */
    public boolean maySpillDocument(ByteString documentKey, long version) {
        WorkspaceBacklog backlog = backlogs.get(Keys.getWorkspaceKey(documentKey));
        return (backlog == null ? untrackedAge : backlog.getSpilledAge()).version() <= version;
    }

    /** Records that the peers lack the vector of {@code chunk}, which is pending. */
    public void markLevelWithPeers(PendingChunk chunk, long nowMillis) {
        WorkspaceBacklog backlog = getBacklog(chunk.getWorkspaceKey());
        backlog.levelWithPeers = nowMillis >= backlog.comparingUntilMillis;
    }

    /** Returns true if, up to {@code version}, each tracked workspace lacks only what the peers lack. */
    public boolean isLevelWithPeers(long version) {
        return backlogs.values().stream()
                .allMatch(backlog -> backlog.levelWithPeers || !backlog.hasActiveChunk(version));
    }

    public long getPendingCount() {
        return pendingCount;
    }

    /** Returns the age of all pending chunks. */
    public PendingAge findOldestAge() {
        long version = untrackedAge.version();
        long logTimeMillis = untrackedAge.logTimeMillis();
        for (WorkspaceBacklog backlog : backlogs.values()) {
            version = Math.min(version, backlog.publishedAge.version());
            logTimeMillis = Math.min(logTimeMillis, backlog.publishedAge.logTimeMillis());
        }
        return new PendingAge(version, logTimeMillis);
    }

    public void addLargestBacklogs(ReportBacklogRequest.Builder report) {
        backlogs.values().stream()
                .sorted(Comparator.comparingLong(backlog -> -backlog.pendingCount))
                .limit(MAX_REPORTED_COUNT)
                .forEach(backlog -> report.addWorkspacesBuilder()
                        .setWorkspaceKey(backlog.key)
                        .setPendingCount(backlog.pendingCount));
    }

    /** Removes this replica's chunks from the node's gauges. */
    public void close() {
        metrics.pendingChunks.addAndGet(-pendingCount);
    }

    private WorkspaceBacklog getBacklog(ByteString workspaceKey) {
        return Objects.requireNonNull(backlogs.get(workspaceKey));
    }

    /**
     * Returns null if the workspace has to stay untracked. Tracking reads the spilled table, so none begins once the
     * uncommitted batch may hold untracked rows.
     */
    private @Nullable WorkspaceBacklog findOrTrackBacklog(ByteString workspaceKey) {
        WorkspaceBacklog backlog = backlogs.get(workspaceKey);
        boolean trackable = backlog == null && !overflowedInBatch && backlogs.size() < capacity.getAsInt();
        overflowedInBatch |= backlog == null && !trackable;
        return trackable ? trackBacklog(workspaceKey) : backlog;
    }

    private WorkspaceBacklog trackBacklog(ByteString workspaceKey) {
        WorkspaceBacklog backlog = new WorkspaceBacklog(UnsafeByteOperations.unsafeWrap(workspaceKey.toByteArray()));
        if (untrackedCount > 0) {
            try (DatabaseReader.Cursor cursor = SpilledRow.openCursor(database, workspaceKey, 0)) {
                while (cursor.advance()) {
                    backlog.addSpilledRow(SpilledRow.readRow(cursor));
                }
            }
            backlog.pendingCount = backlog.spilledCount;
            untrackedCount -= backlog.spilledCount;
            backlog.publishAge();
        }
        backlogs.put(backlog.key, backlog);
        changedBacklogs.add(backlog);
        return backlog;
    }

    private void publishChanges() {
        for (WorkspaceBacklog backlog : changedBacklogs) {
            backlog.publishAge();
            refillQueue.updateWorkspace(backlog);
            if (backlog.pendingCount == 0) {
                backlogs.remove(backlog.key);
            }
        }
        changedBacklogs.clear();
    }

    /** Tracks the next untracked workspaces in key order, as far as there is capacity. */
    private void sweepUntrackedWorkspaces() {
        if (untrackedCount == 0 || backlogs.size() >= capacity.getAsInt()) {
            return;
        }
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.SPILLED)) {
            for (int step = 0; step < MAX_SWEEP_COUNT; step++) {
                cursor.seek(sweepKey);
                if (!cursor.advance()) {
                    sweepKey = new byte[0];
                    continue;
                }
                ByteString workspaceKey = Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(cursor.getKey()));
                sweepKey = VectorTables.getPrefixEnd(workspaceKey);
                if (!backlogs.containsKey(workspaceKey)) {
                    trackBacklog(workspaceKey);
                    if (untrackedCount == 0 || backlogs.size() >= capacity.getAsInt()) {
                        return;
                    }
                }
            }
        }
    }

    private void refillWorkspaces() {
        // One write for all workspaces, because a cursor that follows a write has to drain the write-back buffer.
        WriteBatch mutations = new WriteBatch();
        for (WorkspaceBacklog next = refillQueue.pollWorkspace(); next != null; next = refillQueue.pollWorkspace()) {
            refillWorkspace(next, mutations);
        }
        if (!mutations.getMutations().isEmpty()) {
            database.write(mutations);
        }
    }

    private void refillWorkspace(WorkspaceBacklog backlog, WriteBatch mutations) {
        // A workspace that is skipped here is queued again when one of its chunks completes.
        if (!budget.isRefillDue(backlog)) {
            return;
        }
        long firstVersion = backlog.getSpilledAge().version();
        try (DatabaseReader.Cursor cursor = SpilledRow.openCursor(database, backlog.key, firstVersion)) {
            while (backlog.spilledCount > 0 && cursor.advance()) {
                SpilledRow row = SpilledRow.readRow(cursor);
                backlog.advanceSpilledVersion(row.age().version());
                if (!budget.hasCapacity(backlog)) {
                    break;
                }
                if (!budget.mayAdmitChunks(row.chunkCount())) {
                    refillQueue.awaitMemory(backlog, row.chunkCount());
                    break;
                }
                removeSpilledRow(backlog, row, mutations);
                admitChunks(backlog, Objects.requireNonNull(readDocument(row.documentKey())), row.chunkCount());
            }
        }
        backlog.publishAge();
    }

    private boolean mayAdmitDocument(WorkspaceBacklog backlog, PendingDocument document) {
        return backlog.spilledCount == 0
                && budget.hasCapacity(backlog)
                && budget.mayAdmitChunks(document.chunks.size())
                && !(budget.isBlockedShareFull() && refillQueue.isAheadOfOwner(document.version));
    }

    /** Such a document passes the spilled ones and the workspace's share, but no bound on memory. */
    private boolean mayAdmitOverdueDocument(WorkspaceBacklog backlog, PendingDocument document) {
        return backlog.awaitedVersion == 0
                && budget.hasMemory(backlog)
                && budget.mayAdmitChunks(document.chunks.size());
    }

    private @Nullable PendingDocument readDocument(ByteString key) {
        byte[] row = database.getValue(VectorTables.PENDING, key.toByteArray());
        return row == null ? null : PendingDocument.decodeRow(key, row);
    }

    /** Makes {@code document} resident, whose last {@code newCount} chunks were not resident before. */
    private void admitChunks(WorkspaceBacklog backlog, PendingDocument document, int newCount) {
        if (document.chunks.isEmpty()) {
            backlog.residentDocuments.remove(document.getKey());
            return;
        }
        backlog.putResidentDocument(document);
        admittedChunks.addAll(document.chunks.subList(document.chunks.size() - newCount, document.chunks.size()));
        budget.countActiveChunks(backlog, newCount);
    }

    private void evictDocument(WorkspaceBacklog backlog, PendingDocument document, WriteBatch mutations) {
        if (document.chunks.stream().noneMatch(listener::isSubmitted)) {
            cancelChunks(backlog, document);
            metrics.evictedChunks.increment(document.chunks.size());
            backlog.residentDocuments.remove(document.getKey());
            spillDocument(backlog, document, mutations);
        }
    }

    private void cancelChunks(WorkspaceBacklog backlog, PendingDocument document) {
        for (PendingChunk chunk : document.chunks) {
            releaseChunk(backlog, chunk);
            listener.cancelChunk(chunk);
        }
    }

    private void releaseChunk(WorkspaceBacklog backlog, PendingChunk chunk) {
        chunk.pending = false;
        budget.countActiveChunks(backlog, -1);
    }

    private void spillDocument(@Nullable WorkspaceBacklog backlog, PendingDocument document, WriteBatch mutations) {
        SpilledRow row = SpilledRow.describeDocument(document);
        row.putRow(mutations);
        if (backlog == null) {
            untrackedCount += row.chunkCount();
            untrackedAge = untrackedAge.mergeAge(row.age());
        } else {
            backlog.addSpilledRow(row);
        }
    }

    private void removeSpilledRow(@Nullable WorkspaceBacklog backlog, SpilledRow row, WriteBatch mutations) {
        row.deleteRow(mutations);
        if (backlog == null) {
            untrackedCount -= row.chunkCount();
        } else {
            backlog.removeSpilledRow(row);
        }
    }

    private void countChunks(@Nullable WorkspaceBacklog backlog, long difference) {
        pendingCount += difference;
        metrics.pendingChunks.addAndGet(difference);
        if (backlog != null) {
            backlog.pendingCount += difference;
            changedBacklogs.add(backlog);
        }
    }
}
