package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;

/**
 * Adds the title, attributes and readers to document rows of format version 1, from a scan of the log. A row that is older
 * than the log's document gets them from the feed instead. The rows themselves show what remains, so the backfill needs no
 * stored position, and it continues after a crash or in a copy. It runs on the replica's loop.
 */
final class MetadataBackfill {
    private static final int BATCH_BYTES = 256 << 10;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final ReplicaHandle replica;
    private boolean running;

    MetadataBackfill(ReplicaHandle replica) {
        this.replica = replica;
    }

    /** Starts on the replica's keys from {@code startKey} on, unless it is running. Callers repeat the call. */
    void start(ByteString startKey) {
        if (!running) {
            running = true;
            KeyRange range =
                    KeyRanges.intersectRanges(replica.getRange(), KeyRanges.createRange(startKey, ByteString.EMPTY));
            scanLog(range, range.getStartKey(), 0);
        }
    }

    private void scanLog(KeyRange range, ByteString startKey, int failureCount) {
        PartitionRoute route = replica.getRoute();
        ScanDocumentsRequest request = ScanDocumentsRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .setRange(KeyRanges.createRange(startKey, range.getEndKey()))
                .setMinVersion(replica.getAppliedVersion())
                .setMaxBytes(BATCH_BYTES)
                .build();
        Futures.handleOnLoop(
                route.getClient().callAnyReplica(LogMethods.SCAN_DOCUMENTS, request, TIMEOUT.dividedBy(5), TIMEOUT),
                replica.getLoop(),
                response -> {
                    writeRows(response);

                    if (response.hasNextKey()) {
                        scanLog(range, response.getNextKey(), 0);
                    } else {
                        running = false;
                    }
                },
                _ -> replica.getLoop()
                        .schedule(
                                RetryPolicy.BACKGROUND.getDelay(failureCount + 1),
                                () -> scanLog(range, startKey, failureCount + 1)));
    }

    private void writeRows(ScanDocumentsResponse response) {
        WriteBatch batch = new WriteBatch();
        for (Change change : response.getChangesList()) {
            byte[] key = change.getKey().toByteArray();
            byte[] row = change.getKind() == Change.Kind.DOCUMENT
                    ? replica.getDatabase().getValue(TextStore.DOCUMENTS, key)
                    : null;
            if (row != null && !TextLayout.hasMetadata(row) && DocumentRows.getVersion(row) == change.getVersion()) {
                batch.put(TextStore.DOCUMENTS, key, TextLayout.parseRow(row).encodeRow(change));
            }
        }
        if (!batch.getMutations().isEmpty()) {
            replica.getDatabase().write(batch);
        }
    }
}
