package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReplicaHandle;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Finds the workspaces of a text replica that are too large to scan, without state for the others: once by reading all document
 * rows, and with eager indexing then by measuring a sample of those that grow. It runs on the replica's loop, and reads in the background.
 */
final class WorkspaceDiscovery {
    /** How often a workspace is measured, on average, while it grows by the threshold. */
    private static final int SAMPLES_PER_THRESHOLD = 8;

    private static final int MAX_SAMPLED_COUNT = 4096;
    private static final int STEP_ROW_COUNT = 16_384;
    private static final Duration DELAY = Duration.ofSeconds(1);

    private final ReplicaHandle replica;
    private final KeywordContext context;
    private final KeywordTable table;
    private final MetadataBackfill backfill;
    private final Consumer<ByteString> onLargeWorkspace;
    private final Set<ByteString> sampledKeys = new LinkedHashSet<>();
    private final AtomicLong passedRowCount = new AtomicLong();
    private boolean started;
    private boolean measuring;
    private volatile boolean closed;

    /** {@code onLargeWorkspace} is called on any thread. */
    WorkspaceDiscovery(
            ReplicaHandle replica,
            KeywordContext context,
            KeywordTable table,
            MetadataBackfill backfill,
            Consumer<ByteString> onLargeWorkspace) {
        this.replica = replica;
        this.context = context;
        this.table = table;
        this.backfill = backfill;
        this.onLargeWorkspace = onLargeWorkspace;
    }

    /** Starts the pass over all rows, unless it has been started or finished. */
    void start() {
        if (!started && !table.isDiscoveryFinished()) {
            started = true;
            scheduleStep(ByteString.EMPTY, Duration.ZERO);
        }
    }

    long getPassedRowCount() {
        return passedRowCount.get();
    }

    void close() {
        closed = true;
    }

    /** Records that the change with {@code version} raised the cost of a workspace without postings. */
    void recordGrowth(ByteString workspaceKey, long version, int addedCost) {
        int interval = Math.ceilDiv(context.scanThreshold, SAMPLES_PER_THRESHOLD);
        if (context.eagerIndexing
                && Math.floorMod(HashCommon.murmurHash3(version), interval) < addedCost
                && sampledKeys.size() < MAX_SAMPLED_COUNT) {
            sampledKeys.add(ByteString.copyFrom(workspaceKey.toByteArray()));
            scheduleMeasurement();
        }
    }

    /** The delay lets the measurements share a snapshot, which drains the write-back buffer. */
    private void scheduleMeasurement() {
        if (measuring || sampledKeys.isEmpty()) {
            return;
        }
        measuring = true;
        replica.getLoop().schedule(DELAY, () -> {
            List<ByteString> keys = List.copyOf(sampledKeys);
            sampledKeys.clear();
            replica.runInBackground(() -> measureWorkspaces(keys));
        });
    }

    private void measureWorkspaces(List<ByteString> keys) {
        try (Database.Snapshot snapshot = replica.getDatabase().createSnapshot()) {
            for (ByteString key : keys) {
                if (DocumentReader.measureWorkspace(snapshot, key, context.scanThreshold) >= context.scanThreshold) {
                    onLargeWorkspace.accept(key);
                }
            }
        }
        replica.getLoop().execute(() -> {
            measuring = false;
            scheduleMeasurement();
        });
    }

    private void scheduleStep(ByteString startKey, Duration delay) {
        if (!closed) {
            replica.getLoop()
                    .schedule(
                            delay,
                            () -> replica.runOnExecutor(
                                    context.resources.getIndexingExecutor(), () -> readRows(startKey)));
        }
    }

    private void readRows(ByteString startKey) {
        try (DatabaseReader.Cursor cursor =
                replica.getDatabase().openCursor(TextStore.DOCUMENTS, startKey.toByteArray(), new byte[0])) {
            ByteString workspaceKey = ByteString.EMPTY;
            long cost = 0;
            for (int rowCount = 0; cursor.advance(); rowCount++) {
                ByteString rowWorkspaceKey = Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(cursor.getKey()));
                if (!rowWorkspaceKey.equals(workspaceKey)) {
                    workspaceKey = rowWorkspaceKey;
                    cost = 0;
                    if (rowCount >= STEP_ROW_COUNT) {
                        passedRowCount.addAndGet(rowCount);
                        scheduleStep(workspaceKey, Duration.ZERO);
                        return;
                    }
                }
                byte[] row = cursor.getValue();
                if (!TextLayout.hasMetadata(row)) {
                    backfill.backfillRange(replica.getRange());
                    scheduleStep(workspaceKey, DELAY);
                    return;
                }
                cost += DocumentReader.estimateCost(row);
                if (cost >= context.scanThreshold) {
                    onLargeWorkspace.accept(workspaceKey);
                    cursor.seek(Keys.getPrefixRange(workspaceKey).getEndKey().toByteArray());
                }
            }
        }
        replica.getLoop().execute(() -> {
            if (!closed) {
                table.finishDiscovery();
            }
        });
    }
}
