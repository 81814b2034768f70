package com.worthwise.store.copy;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.feed.PartitionTracker;
import com.worthwise.store.shared.CopyBudget;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an empty replica with the rows of its range from another replica, on the replica's loop.
 *
 * <p>Each response holds whole documents from a snapshot of its own, so a source keeps no state and a copy continues
 * from any source after any crash. The replica takes the lowest applied version of all responses, and the highest as its
 * barrier. The feed then replays the versions between them, and the version guard drops what the rows already have. If
 * no source answers, the rest counts as copied at version 0, which rebuilds it from the log.
 *
 * <p>Several consecutive parts of the range are requested at once, and stored in key order.
 */
final class RowCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowCopier.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final long FIRST_RESPONSE_TIMEOUT_MILLIS = 1500;
    private static final long LATER_RESPONSE_TIMEOUT_MILLIS = 20_000;

    private final StoreContext context;
    private final ReplicaLoop loop;
    private final PartitionTracker tracker;
    private final ReplicaDatabase database;
    private final Runnable onFinished;
    private final int batchBytes;
    private final CopyBudget budget;
    /** The rest of the range, in key order. */
    private final List<Part> parts = new ArrayList<>();

    private boolean retryScheduled;
    private int sourceIndex;
    private int failureCount;
    private long lastProgressMillis;
    private final long startMillis;
    private long copiedBytes;
    private float progress;

    /** The keys from {@code startKey} up to the next part. */
    private static final class Part {
        final ByteString startKey;
        boolean requested;

        @Nullable
        CopyRowsResponse response;

        Part(ByteString startKey) {
            // The copy releases the buffer of the response.
            this.startKey = ByteString.copyFrom(startKey.asReadOnlyByteBuffer());
        }
    }

    RowCopier(
            StoreContext context,
            ReplicaLoop loop,
            PartitionTracker tracker,
            ReplicaDatabase database,
            Runnable onFinished) {
        this.context = context;
        this.loop = loop;
        this.tracker = tracker;
        this.database = database;
        this.onFinished = onFinished;
        batchBytes = StoreSettings.getBatchBytes(context.environment().getSettings());
        lastProgressMillis = context.getNowMillis();
        startMillis = lastProgressMillis;
        budget = context.resources().copyBudget();
        budget.addCopy();
        ReplicaCheckpoint checkpoint = database.getCheckpoint();
        parts.add(new Part(
                checkpoint.hasCopyNextKey()
                        ? checkpoint.getCopyNextKey()
                        : tracker.getRange().getStartKey()));
    }

    float getProgress() {
        return progress;
    }

    /** Ends the copy and releases its share of the budget. */
    void close() {
        if (!parts.isEmpty()) {
            parts.clear();
            budget.removeCopy();
        }
    }

    /** Requests the next parts. Call it once from outside, when the start version is known. */
    void requestRows() {
        if (tracker.isRetired() || parts.isEmpty() || retryScheduled) {
            return;
        }
        List<Replica> sources = listSources(tracker.getManifest());
        if (sources.isEmpty() || tracker.getStartVersion() == 0) {
            storeRows(CopyRowsResponse.getDefaultInstance());
            return;
        }
        if (!context.environment().getDisk().getSpace().hasSpaceForCopy()) {
            LOGGER.warn(
                    "a copy waits for free disk space: replicaId={}",
                    tracker.getManifest().getReplicaId());
            lastProgressMillis = context.getNowMillis() + DiskSpace.RETRY_DELAY.toMillis();
            scheduleRetry(DiskSpace.RETRY_DELAY);
            return;
        }
        long heldCount = parts.stream().filter(part -> part.requested).count();
        // The first part is always requested, because the others cannot be stored before it.
        for (int index = 0; index < parts.size() && (index == 0 || heldCount < budget.getRequestCount()); index++) {
            if (!parts.get(index).requested) {
                heldCount++;
                requestPart(index, sources);
            }
        }
    }

    private void requestPart(int partIndex, List<Replica> sources) {
        Part part = parts.get(partIndex);
        part.requested = true;
        int usedSourceIndex = sourceIndex;
        Replica source = sources.get(sourceIndex % sources.size());
        CopyRowsRequest.Builder request = CopyRowsRequest.newBuilder()
                .setReplicaId(source.getReplicaId())
                .setRange(tracker.getRange())
                .setPartitionEpoch(tracker.getPartitionEpoch())
                .setStartKey(part.startKey)
                .setMaxBytes(Math.min(batchBytes, budget.getResponseBytes()));
        if (partIndex + 1 < parts.size()) {
            request.setEndKey(parts.get(partIndex + 1).startKey);
        }
        long requestNanos = context.environment().getClock().getMonotonicNanos();
        Futures.handleOnLoop(
                context.environment()
                        .getTransport()
                        .call(source.getAddress(), StoreMethods.COPY_ROWS, request.build(), TIMEOUT),
                loop,
                response -> handleResponse(part, response, requestNanos),
                failure -> {
                    part.requested = false;
                    // The concurrent requests to one source count as one failure.
                    if (usedSourceIndex == sourceIndex && !parts.isEmpty()) {
                        handleFailure(sources.size(), failure);
                    } else {
                        requestRows();
                    }
                });
    }

    /** Returns the replicas that hold the range, the embedding owner first because it has the most vectors. */
    static List<Replica> listSources(ReplicaManifest manifest) {
        ShardDescriptor shard = manifest.hasSourceShard() ? manifest.getSourceShard() : manifest.getShard();
        List<Replica> sources = new ArrayList<>(shard.getReplicasList());
        sources.removeIf(replica -> replica.getReplicaId() == manifest.getReplicaId());
        Collections.rotate(sources, (int) manifest.getReplicaId());
        sources.sort(Comparator.comparing(replica -> replica.getReplicaId() != shard.getOwnerReplicaId()));
        return sources;
    }

    private void handleResponse(Part part, CopyRowsResponse response, long requestNanos) {
        if (parts.isEmpty()) {
            return;
        }
        failureCount = 0;
        int nextIndex = parts.indexOf(part) + 1;
        if (response.hasNextKey()
                && (nextIndex == parts.size() || !parts.get(nextIndex).startKey.equals(response.getNextKey()))) {
            parts.add(nextIndex, new Part(response.getNextKey()));
        }
        response.getFollowingKeysList().forEach(key -> parts.add(new Part(key)));
        context.environment().getBackgroundBudget().chargeBytes(response.getSerializedSize());
        Duration delay = budget.chargeResponse(context.copyThrottle(), response, requestNanos);
        lastProgressMillis = context.getNowMillis() + delay.toMillis();
        loop.schedule(delay, () -> {
            part.response = response;
            storeLeadingParts();
            requestRows();
        });
    }

    private void storeLeadingParts() {
        CopyRowsResponse response;
        while (!parts.isEmpty() && (response = parts.getFirst().response) != null) {
            progress = Math.max(progress, response.getProgress());
            context.metrics().copiedBytes.increment(response.getSerializedSize());
            copiedBytes += response.getSerializedSize();
            if (response.hasNextKey()) {
                parts.removeFirst();
            }
            storeRows(response);
        }
    }

    private void handleFailure(int sourceCount, Throwable failure) {
        sourceIndex++;
        long timeoutMillis = database.getCheckpoint().hasCopyNextKey()
                ? LATER_RESPONSE_TIMEOUT_MILLIS
                : FIRST_RESPONSE_TIMEOUT_MILLIS;
        if (++failureCount % sourceCount != 0) {
            requestRows();
        } else if (context.getNowMillis() - lastProgressMillis < timeoutMillis) {
            scheduleRetry(RetryPolicy.BACKGROUND.getDelay(failureCount / sourceCount));
        } else if (!tracker.isRetired()) {
            LOGGER.info(
                    "rebuilding from the log, because no replica serves the range: replicaId={} lastFailure={}",
                    tracker.getManifest().getReplicaId(),
                    failure.getMessage());
            storeRows(CopyRowsResponse.getDefaultInstance());
        }
    }

    private void scheduleRetry(Duration delay) {
        retryScheduled = true;
        loop.schedule(delay, () -> {
            retryScheduled = false;
            requestRows();
        });
    }

    private void storeRows(CopyRowsResponse response) {
        tracker.requireNoLostVersion(response.getCheckpoint());
        int[] rowIndexes = new int[response.getTablesCount()];
        CopyRowsResponse.TableRows documents =
                rowIndexes.length == 0 ? CopyRowsResponse.TableRows.getDefaultInstance() : response.getTables(0);
        ApplyBudget applyBudget = context.applyBudget();
        long derivedBytes = 0;
        for (int index = 0; index < documents.getKeysCount(); index++) {
            ByteString key = documents.getKeys(index);
            long addedBytes = context.factory().estimateDerivedBytes(key, documents.getValues(index));
            if (derivedBytes > 0 && derivedBytes + addedBytes > applyBudget.getMaxPartBytes()) {
                applyBudget.runPart(derivedBytes, () -> commitRows(response, rowIndexes, key));
                derivedBytes = 0;
            }
            derivedBytes += addedBytes;
        }
        applyBudget.runPart(derivedBytes, () -> commitRows(response, rowIndexes, null));
        if (database.getCheckpoint().getCopyFinished()) {
            if (copiedBytes > 0) {
                LOGGER.info(
                        "copy finished: replicaId={} copiedBytes={} elapsedMillis={}",
                        tracker.getManifest().getReplicaId(),
                        copiedBytes,
                        context.getNowMillis() - startMillis);
            }
            close();
            onFinished.run();
        }
    }

    /** Commits the rows of each table from its element of {@code rowIndexes}, which it advances, up to {@code endKey}, or all if that is null. */
    private void commitRows(CopyRowsResponse response, int[] rowIndexes, @Nullable ByteString endKey) {
        ReplicaCheckpoint.Builder next = mergeCheckpoints(database.getCheckpoint(), response.getCheckpoint());
        WriteBatch mutations = new WriteBatch();
        for (int tableIndex = 0; tableIndex < rowIndexes.length; tableIndex++) {
            Table table = database.getRangeTables().get(tableIndex);
            CopyRowsResponse.TableRows rows = response.getTables(tableIndex);
            int rowIndex = rowIndexes[tableIndex];
            for (;
                    rowIndex < rows.getKeysCount()
                            && (endKey == null || Keys.compareKeys(rows.getKeys(rowIndex), endKey) < 0);
                    rowIndex++) {
                byte[] value = rows.getValues(rowIndex).toByteArray();
                mutations.put(table, rows.getKeys(rowIndex).toByteArray(), value);
                if (tableIndex == 0) {
                    next.setChunkCount(next.getChunkCount() + DocumentRows.getChunkCount(value));
                }
            }
            rowIndexes[tableIndex] = rowIndex;
        }
        if (endKey != null || response.hasNextKey()) {
            ByteString nextKey = endKey == null ? response.getNextKey() : endKey;
            next.setCopyNextKey(ByteString.copyFrom(nextKey.asReadOnlyByteBuffer()));
        } else {
            next.clearCopyNextKey().setCopyFinished(true);
        }
        context.factory().addDerivedData(database.getDatabase(), mutations);
        database.commitBatch(mutations, next.build(), () -> {});
    }

    private static ReplicaCheckpoint.Builder mergeCheckpoints(ReplicaCheckpoint local, ReplicaCheckpoint source) {
        ReplicaCheckpoint earlier = local.hasCopyNextKey() ? local : source;
        return local.toBuilder()
                .setAppliedVersion(Math.min(earlier.getAppliedVersion(), source.getAppliedVersion()))
                .setBarrierVersion(Math.max(
                        local.getBarrierVersion(), Math.max(source.getBarrierVersion(), source.getAppliedVersion())))
                .setErasedBeforeWallClockMillis(
                        Math.min(earlier.getErasedBeforeWallClockMillis(), source.getErasedBeforeWallClockMillis()))
                .setFreshness(Freshness.newBuilder()
                        .setVersion(Math.min(
                                earlier.getFreshness().getVersion(),
                                source.getFreshness().getVersion()))
                        .setLogTimeMillis(Math.min(
                                earlier.getFreshness().getLogTimeMillis(),
                                source.getFreshness().getLogTimeMillis())));
    }
}
