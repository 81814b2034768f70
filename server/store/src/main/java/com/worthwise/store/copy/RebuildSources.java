package com.worthwise.store.copy;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.store.feed.OutageRecovery;
import com.worthwise.store.shared.StoreContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Confirms that the rows of a replica that has stopped serving can be replaced, before its database is deleted. */
public final class RebuildSources {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);
    private static final int SCAN_BYTES = 448 << 10;

    private final StoreContext context;
    private final EventLoop loop;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private RebuildSources(StoreContext context, EventLoop loop) {
        this.context = context;
        this.loop = loop;
    }

    /**
     * Completes with true if a peer serves the range or, with {@code logAllowed}, the log can supply it. Fails if a scan of the
     * log does: the log repairs a damaged document from a text replica, so the last one can hold the only intact copy.
     */
    public static CompletableFuture<Boolean> confirmSource(
            StoreContext context, ReplicaManifest manifest, EventLoop loop, boolean logAllowed) {
        RebuildSources sources = new RebuildSources(context, loop);
        Futures.handleOnLoop(
                Futures.collectResults(RowCopier.listSources(manifest).stream()
                        .map(peer -> OutageRecovery.requestStatus(
                                context.environment().getTransport(), peer))
                        .toList()),
                loop,
                statuses -> {
                    if (statuses.stream().anyMatch(status -> status.getState() == StoreReplicaStatus.State.SERVING)) {
                        sources.result.complete(true);
                    } else if (logAllowed && manifest.getShard().getStore() == Role.TEXT) {
                        sources.scanLog(manifest.getShard().getRange());
                    } else {
                        sources.result.complete(logAllowed);
                    }
                },
                sources.result::completeExceptionally);
        return sources.result;
    }

    private void scanLog(KeyRange range) {
        CompletableFuture<ScanDocumentsResponse> scan = context.router()
                .callWithRoute(
                        range.getStartKey(),
                        route -> route.getClient()
                                .callAnyReplica(
                                        LogMethods.SCAN_DOCUMENTS,
                                        ScanDocumentsRequest.newBuilder()
                                                .setPartitionId(route.getPartitionId())
                                                .setRange(range)
                                                .setIncludeText(true)
                                                .setMaxBytes(SCAN_BYTES)
                                                .build(),
                                        ATTEMPT_TIMEOUT,
                                        SCAN_TIMEOUT));
        Futures.handleOnLoop(
                scan,
                loop,
                response -> {
                    if (response.hasNextKey()) {
                        scanLog(KeyRanges.createRange(response.getNextKey(), range.getEndKey()));
                    } else {
                        result.complete(true);
                    }
                },
                result::completeExceptionally);
    }
}
