package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.postings.PostingsCoverage;
import com.worthwise.store.postings.PostingsDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives postings to the documents that lack them, after an upgrade or damage, in key order and one step at a time. A step reads and analyzes
 * in the background, and commits on the replica's loop together with the new {@link PostingsCoverage}, so a crash repeats little.
 *
 * <p>From cluster version 5, a second pass of the same steps extends the analysis of older postings, which serve meanwhile.
 */
final class PostingsBackfill {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostingsBackfill.class);

    /** In units of {@link DocumentReader#estimateCost}. */
    private static final int STEP_COST = 2048;

    private static final Duration SPACE_DELAY = Duration.ofSeconds(10);
    private static final Duration FINALIZATION_DELAY = Duration.ofSeconds(10);
    private static final Duration METADATA_DELAY = Duration.ofMillis(500);

    private final ReplicaHandle replica;
    private final KeywordContext context;
    private final PostingsDatabase database;
    private final DocumentIndexer indexer;
    private final MetadataBackfill metadataBackfill;

    // What has changed beyond the coverage since the running step began.
    private final Set<ByteString> changedKeys = new TreeSet<>(Keys::compareKeys);
    private final Set<ByteString> deletedWorkspaceKeys = new HashSet<>();

    private boolean stepRunning;
    private boolean active;

    /** True in the second pass. It changes only between steps. */
    private boolean extending;

    /** The postings of the documents up to {@code coverage}, by document key. Those of {@code oversizedKeys} exceed a part, and are left to the loop. */
    private record Step(
            Map<ByteString, WriteBatch> postingsByKey,
            List<ByteString> oversizedKeys,
            PostingsCoverage coverage,
            boolean lacksMetadata) {}

    PostingsBackfill(
            ReplicaHandle replica, KeywordContext context, PostingsDatabase database, DocumentIndexer indexer) {
        this.replica = replica;
        this.context = context;
        this.database = database;
        this.indexer = indexer;
        metadataBackfill = new MetadataBackfill(replica);
    }

    void start() {
        if (database.getCoverage().backfillKey() != null) {
            LOGGER.info("building the keyword postings: replicaId={}", replica.getReplicaId());
            active = true;
            context.backfillingReplicas.incrementAndGet();
            replica.getLoop().execute(this::startStep);
        } else {
            startExtension();
        }
    }

    private void startExtension() {
        if (database.getExtendedCoverage().backfillKey() == null) {
            return;
        }
        if (database.allowsExtendedAnalysis()) {
            LOGGER.info("extending the analysis of the keyword postings: replicaId={}", replica.getReplicaId());
            extending = true;
            replica.getLoop().execute(this::startStep);
        } else {
            replica.getLoop().schedule(FINALIZATION_DELAY, this::startExtension);
        }
    }

    private PostingsCoverage getPassCoverage() {
        return extending ? database.getExtendedCoverage() : database.getCoverage();
    }

    private void indexDocument(KeywordDocument document, WriteBatch mutations) {
        if (extending) {
            indexer.extendDocument(document, mutations);
        } else {
            indexer.indexDocument(document, mutations);
        }
    }

    void recordChange(ByteString documentKey) {
        if (stepRunning && !getPassCoverage().coversDocument(documentKey)) {
            changedKeys.add(ByteString.copyFrom(documentKey.asReadOnlyByteBuffer()));
        }
    }

    void recordWorkspaceDeletion(ByteString workspaceKey) {
        if (stepRunning) {
            deletedWorkspaceKeys.add(ByteString.copyFrom(workspaceKey.asReadOnlyByteBuffer()));
        }
    }

    void close() {
        if (active) {
            active = false;
            context.backfillingReplicas.decrementAndGet();
        }
    }

    private void startStep() {
        ByteString startKey = getPassCoverage().backfillKey();
        if (startKey == null && extending) {
            LOGGER.info("extended the analysis of the keyword postings: replicaId={}", replica.getReplicaId());
        } else if (startKey == null) {
            LOGGER.info("built the keyword postings: replicaId={}", replica.getReplicaId());
            close();
            startExtension();
        } else if (context.environment.getDisk().getSpace().isNearlyFull()) {
            LOGGER.warn(
                    "building the keyword postings waits for free disk space: replicaId={}", replica.getReplicaId());
            replica.getLoop().schedule(SPACE_DELAY, this::startStep);
        } else {
            stepRunning = true;
            replica.runOnExecutor(context.backfillExecutor, () -> {
                Step step = prepareStep(startKey);
                replica.getLoop().execute(() -> commitStep(step));
            });
        }
    }

    private Step prepareStep(ByteString startKey) {
        Map<ByteString, WriteBatch> postingsByKey = new LinkedHashMap<>();
        List<ByteString> oversizedKeys = new ArrayList<>();
        long maxPartBytes = replica.getApplyBudget().getMaxPartBytes();
        try (Database.Snapshot snapshot = database.createSnapshot();
                DatabaseReader.Cursor cursor =
                        snapshot.openCursor(TextStore.DOCUMENTS, startKey.toByteArray(), new byte[0])) {
            DocumentReader reader = new DocumentReader(
                    snapshot,
                    document -> indexDocument(
                            document, postingsByKey.computeIfAbsent(document.key(), _ -> new WriteBatch())));
            ByteString previousBoundary = ByteString.EMPTY;
            for (long cost = 0, stepBytes = 0; cursor.advance(); ) {
                byte[] row = cursor.getValue();
                ByteString key = UnsafeByteOperations.unsafeWrap(cursor.getKey());
                // The position omits the document ID, which an erasure could not remove from it.
                ByteString boundary = Keys.removeDocumentId(key);
                boolean full = cost >= STEP_COST || stepBytes >= maxPartBytes;
                if (!TextLayout.hasMetadata(row) || (full && !boundary.equals(previousBoundary))) {
                    reader.readBatch();
                    return new Step(
                            postingsByKey, oversizedKeys, new PostingsCoverage(boundary), !TextLayout.hasMetadata(row));
                }
                long documentBytes = PostingsSize.estimateStoredDocument(key, UnsafeByteOperations.unsafeWrap(row));
                if (documentBytes > maxPartBytes) {
                    oversizedKeys.add(key);
                } else {
                    reader.addDocument(key.toByteArray(), row);
                }
                cost += DocumentReader.estimateCost(row);
                stepBytes += documentBytes;
                previousBoundary = boundary;
            }
            reader.readBatch();
            return new Step(postingsByKey, oversizedKeys, PostingsCoverage.COMPLETE, false);
        }
    }

    /** It commits less than {@code step} if the documents that the loop must analyze exceed a part. */
    private void commitStep(Step step) {
        changedKeys.addAll(step.oversizedKeys);
        ApplyBudget budget = replica.getApplyBudget();
        Map<ByteString, byte[]> rowsByKey = new LinkedHashMap<>();
        PostingsCoverage coverage = step.coverage;
        ByteString previousBoundary = ByteString.EMPTY;
        long partBytes = 0;
        for (ByteString key : changedKeys) {
            byte[] row =
                    coverage.coversDocument(key) ? database.getValue(TextStore.DOCUMENTS, key.toByteArray()) : null;
            if (row == null) {
                continue;
            }
            ByteString boundary = Keys.removeDocumentId(key);
            long documentBytes = PostingsSize.estimateStoredDocument(key, UnsafeByteOperations.unsafeWrap(row));
            if (partBytes > 0
                    && partBytes + documentBytes > budget.getMaxPartBytes()
                    && !boundary.equals(previousBoundary)) {
                coverage = new PostingsCoverage(boundary);
                break;
            }
            rowsByKey.put(key, row);
            partBytes += documentBytes;
            previousBoundary = boundary;
        }
        PostingsCoverage nextCoverage = coverage;
        budget.runPart(partBytes, () -> writePostings(step, rowsByKey, nextCoverage));
        stepRunning = false;
        changedKeys.clear();
        deletedWorkspaceKeys.clear();
        replica.recheckWaitingReads();
        boolean lacksMetadata = step.lacksMetadata && coverage.equals(step.coverage);
        if (lacksMetadata) {
            metadataBackfill.start(Objects.requireNonNull(step.coverage.backfillKey()));
        }
        replica.getLoop().schedule(lacksMetadata ? METADATA_DELAY : Duration.ZERO, this::startStep);
    }

    /** Writes the postings of {@code step} that are still valid, and those of the documents in {@code rowsByKey}. */
    private void writePostings(Step step, Map<ByteString, byte[]> rowsByKey, PostingsCoverage coverage) {
        WriteBatch batch = new WriteBatch();
        step.postingsByKey.forEach((key, postings) -> {
            if (coverage.coversDocument(key)
                    && !changedKeys.contains(key)
                    && !deletedWorkspaceKeys.contains(Keys.getWorkspaceKey(key))) {
                postings.getMutations().forEach(batch::addMutation);
            }
        });
        DocumentReader reader = new DocumentReader(database, document -> indexDocument(document, batch));
        rowsByKey.forEach((key, row) -> reader.addDocument(key.toByteArray(), row));
        reader.readBatch();
        if (extending) {
            coverage.putExtendedRow(batch);
        } else {
            coverage.putRow(batch);
        }
        database.write(batch);
    }
}
