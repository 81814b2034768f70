package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.GetDocumentRequest;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads documents and listings from the log, a few at a time for each workspace. Thread-safe.
 *
 * <p>One such read can take megabytes of a leader's disk and of the connection that Raft uses too. So a workspace's
 * excess waits here, where it delays no other workspace and can be refused before any work is done.
 */
public final class LogReader {
    private static final int TYPICAL_DOCUMENT_BYTES = 32 << 10;
    private static final int SLOT_COUNT = 4;
    private static final long SLOT_BYTES = 1 << 20;
    /** Longer than an election. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(3);

    private final PartitionReader reader;
    private final EventLoop timer;
    private final Map<ByteString, WorkspaceReads> readsByWorkspace = new HashMap<>();

    private record WaitingRead(int slotCount, CompletableFuture<@Nullable Void> admission) {}

    private static final class WorkspaceReads {
        final Deque<WaitingRead> waiting = new ArrayDeque<>(1);
        int usedSlotCount;
    }

    public LogReader(NodeContext context) {
        reader = new PartitionReader(context);
        timer = context.environment().getTimer();
    }

    /** Reads the document with {@code key} linearizably, and charges it to {@code admission}. */
    public CompletableFuture<GetDocumentResponse> readDocument(ByteString key, Admission admission) {
        return readDocument(key, admission, TYPICAL_DOCUMENT_BYTES);
    }

    /** Reserves the memory before the document arrives, and asks again if the document is larger. */
    private CompletableFuture<GetDocumentResponse> readDocument(ByteString key, Admission admission, long maxBytes) {
        admission.reserveBytes(maxBytes);
        return readFromLeader(
                        key,
                        LogMethods.GET_DOCUMENT,
                        maxBytes,
                        route -> GetDocumentRequest.newBuilder()
                                .setPartitionId(route.getPartitionId())
                                .setDocumentKey(key)
                                .setMaxBytes(maxBytes)
                                .build())
                .thenCompose(response -> response.getRequiredBytes() == 0
                        ? CompletableFuture.completedFuture(response)
                        : readDocument(key, admission, response.getRequiredBytes() * 5 / 4));
    }

    /** Reads at the leader of {@code key}. A response of {@code expectedBytes} takes a slot for each MiB. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> readFromLeader(
            ByteString key, RpcMethod<Q, R> method, long expectedBytes, Function<PartitionRoute, Q> createRequest) {
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        int slotCount = Math.clamp(Math.ceilDiv(expectedBytes, SLOT_BYTES), 1, SLOT_COUNT);
        return acquireSlots(workspaceKey, slotCount)
                .thenCompose(_ -> reader.readLargeResponse(key, method, createRequest)
                        .whenComplete((_, _) -> releaseSlots(workspaceKey, slotCount)));
    }

    private synchronized CompletableFuture<@Nullable Void> acquireSlots(ByteString workspaceKey, int slotCount) {
        WorkspaceReads reads = readsByWorkspace.computeIfAbsent(workspaceKey, _ -> new WorkspaceReads());
        CompletableFuture<@Nullable Void> admission = new CompletableFuture<>();
        if (reads.waiting.isEmpty() && reads.usedSlotCount + slotCount <= SLOT_COUNT) {
            reads.usedSlotCount += slotCount;
            admission.complete(null);
            return admission;
        }
        reads.waiting.add(new WaitingRead(slotCount, admission));
        EventLoop.ScheduledTask expiry = timer.schedule(
                MAX_WAIT,
                () -> admission.completeExceptionally(new ApiException(
                        ErrorCode.OVERLOADED,
                        "the workspace's reads arrive faster than its log partition answers them")));
        admission.thenRun(expiry::cancel);
        return admission;
    }

    private synchronized void releaseSlots(ByteString workspaceKey, int slotCount) {
        WorkspaceReads reads = Objects.requireNonNull(readsByWorkspace.get(workspaceKey));
        reads.usedSlotCount -= slotCount;
        while (!reads.waiting.isEmpty()
                && reads.usedSlotCount + reads.waiting.getFirst().slotCount() <= SLOT_COUNT) {
            WaitingRead next = reads.waiting.removeFirst();
            reads.usedSlotCount += next.slotCount();
            timer.execute(() -> {
                if (!next.admission().complete(null)) {
                    releaseSlots(workspaceKey, next.slotCount());
                }
            });
        }
        if (reads.usedSlotCount == 0) {
            readsByWorkspace.remove(workspaceKey);
        }
    }
}
