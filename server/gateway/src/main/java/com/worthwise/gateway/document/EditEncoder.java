package com.worthwise.gateway.document;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FindBasesRequest;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the edits of one partition as deltas, after asking its leader which chunks their documents have. The extra call costs less
 * than compressing, sending and decompressing the unchanged chunks, if a round has several edits. Thread-safe.
 *
 * <p>The answer is only a hint: the leader checks each delta's base when it evaluates the put.
 */
final class EditEncoder {
    /** The keys of a larger round are divided among calls, so that several workers on each node share it. */
    private static final int MAX_KEY_COUNT = 64;

    private static final Duration CALL_TIMEOUT = Duration.ofMillis(100);

    /** After a failed call, edits are sent whole for this long, so that a slow or failed leader delays few rounds. */
    private static final long SUSPENSION_MILLIS = 1000;

    /** A put without text, and its UTF-8 text. {@code deltaAllowed} is false once the leader has refused a delta. */
    record Edit(WriteOperation operation, byte[] text, boolean deltaAllowed) {}

    private final NodeEnvironment environment;
    private final PartitionRoute route;
    private volatile long resumeMillis = Long.MIN_VALUE;

    EditEncoder(NodeEnvironment environment, PartitionRoute route) {
        this.environment = environment;
        this.route = route;
    }

    boolean isSuspended() {
        return environment.getClock().getMonotonicMillis() < resumeMillis;
    }

    /** Returns the complete operation of each of {@code edits}, on a worker. A failed call does not fail the result. */
    CompletableFuture<List<WriteOperation>> encodeEdits(List<Edit> edits) {
        List<CompletableFuture<List<WriteOperation>>> parts = new ArrayList<>();
        for (int start = 0; start < edits.size(); start += MAX_KEY_COUNT) {
            List<Edit> part = edits.subList(start, Math.min(edits.size(), start + MAX_KEY_COUNT));
            parts.add(
                    findBases(part).thenApplyAsync(bases -> encodePart(part, bases), environment.getWorkerExecutor()));
        }
        return Futures.collectResults(parts).thenApply(results -> {
            List<WriteOperation> operations = new ArrayList<>(edits.size());
            results.forEach(operations::addAll);
            return operations;
        });
    }

    /** The result is empty if the bases are unknown. */
    private CompletableFuture<List<Change>> findBases(List<Edit> edits) {
        String address = route.getClient().getLeaderAddress();
        if (address.isEmpty() || isSuspended()) {
            return CompletableFuture.completedFuture(List.of());
        }
        FindBasesRequest.Builder request = FindBasesRequest.newBuilder().setPartitionId(route.getPartitionId());
        edits.forEach(edit -> request.addDocumentKeys(edit.operation().getKey()));
        return environment
                .getTransport()
                .call(address, LogMethods.FIND_BASES, request.build(), CALL_TIMEOUT)
                .handle((response, failure) -> {
                    if (failure == null) {
                        return response.getBasesList();
                    }
                    resumeMillis = environment.getClock().getMonotonicMillis() + SUSPENSION_MILLIS;
                    return List.of();
                });
    }

    private static List<WriteOperation> encodePart(List<Edit> edits, List<Change> bases) {
        List<WriteOperation> operations = new ArrayList<>(edits.size());
        for (int index = 0; index < edits.size(); index++) {
            operations.add(encodeEdit(edits.get(index), bases.isEmpty() ? null : bases.get(index)));
        }
        return operations;
    }

    private static WriteOperation encodeEdit(Edit edit, @Nullable Change base) {
        PutDocument.Builder put = edit.operation().getPut().toBuilder();
        TextDelta delta = edit.deltaAllowed() && base != null && base.hasHeader()
                ? TextDeltas.encodeText(
                        edit.text(), new ChunkList(put.getHeader().getChunkList()), base)
                : null;
        if (delta != null) {
            put.setDelta(delta);
        } else if (edit.deltaAllowed() && base == null) {
            put.setEditedText(PageText.compressText(edit.text()));
        } else {
            put.setPageText(PageText.compressText(edit.text()));
        }
        return edit.operation().toBuilder().setPut(put).build();
    }
}
