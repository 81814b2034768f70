package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.copy.RestoreSteps;
import com.worthwise.log.feed.ChangeTail;
import com.worthwise.log.feed.FeedBatch;
import com.worthwise.log.feed.StateWaiters;
import com.worthwise.log.feed.TailReader;
import com.worthwise.log.query.ListingQueries;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.repair.LostDocumentFinder;
import com.worthwise.log.repair.TextRepair;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.DamagedTextException;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.write.LogClock;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.FetchDocumentsResponse;
import com.worthwise.protocol.message.GetDocumentRequest;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListDocumentsRequest;
import com.worthwise.protocol.message.ListDocumentsResponse;
import com.worthwise.protocol.message.ListLargestWorkspacesRequest;
import com.worthwise.protocol.message.ListRecordsResponse;
import com.worthwise.protocol.message.ListWorkspacesRequest;
import com.worthwise.protocol.message.ListWorkspacesResponse;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.ScanDocumentsResponse;
import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of one replica. Thread-safe. Rows are read on the worker pool, so a read waits for the
 * group's event loop only during its read barrier.
 */
final class PartitionReads {
    private static final int MAX_RUNNING_READ_COUNT = 8192;
    private static final int RESTORING_STATE_CLUSTER_VERSION = 5;
    private static final long MAX_WAIT_MILLIS = 60_000;
    /** How long a read by key waits for a follower to apply its {@code min_version}. */
    private static final long MIN_VERSION_WAIT_MILLIS = 200;

    private final LogContext context;
    private final RaftGroup group;
    private final PartitionState state;
    private final ChangeTail tail;
    private final StateWaiters waiters;
    private final LogClock logClock;
    private final TextRepair textRepair;
    private final LostDocumentFinder lostDocuments;
    private final AtomicInteger runningReadCount = new AtomicInteger();

    /** Stands in for the creation time of a workspace whose row has none. It is read once. */
    private volatile long oldestLogTimeMillis;

    PartitionReads(
            LogContext context,
            RaftGroup group,
            PartitionState state,
            ChangeTail tail,
            StateWaiters waiters,
            LogClock logClock,
            TextRepair textRepair,
            LostDocumentFinder lostDocuments) {
        this.lostDocuments = lostDocuments;
        this.textRepair = textRepair;
        this.context = context;
        this.group = group;
        this.state = state;
        this.tail = tail;
        this.waiters = waiters;
        this.logClock = logClock;
    }

    CompletableFuture<CheckVersionsResponse> checkVersions(CheckVersionsRequest request) {
        return readAfterBarrier(
                request.getConfirmation(),
                () -> {
                    CheckVersionsResponse.Builder response = state.checkVersionsInMemory(request);
                    return response == null || (lacksCreationTime(response) && oldestLogTimeMillis == 0)
                            ? null
                            : completeCheck(request, response);
                },
                () -> completeCheck(request, state.checkVersions(request)));
    }

    private static boolean lacksCreationTime(CheckVersionsResponse.Builder response) {
        return response.getMinChangeLogTimeMillis() == 0
                && response.getWorkspace().getLatestVersion() > 0;
    }

    private CheckVersionsResponse completeCheck(CheckVersionsRequest request, CheckVersionsResponse.Builder response) {
        if (lacksCreationTime(response)) {
            if (oldestLogTimeMillis == 0) {
                oldestLogTimeMillis = state.readSnapshot(_ -> {}, PartitionReader::readOldestLogTimeMillis);
            }
            response.setMinChangeLogTimeMillis(oldestLogTimeMillis);
        }
        AppliedState applied = state.getApplied();
        // A split that was applied during the read has taken the workspace's shards out of this descriptor.
        applied.requireKey(request.getWorkspaceKey());
        RestoreSteps.requireNoFence(applied.position(), request.getWorkspaceKey());
        long epoch = applied.partition().getEpoch();
        if (epoch > request.getKnownEpoch()) {
            response.setPartition(applied.partition());
        }
        logClock.observeWallClock(request.getWallClockMillis());
        return response.setLogTimeMillis(logClock.getLogTimeMillis())
                .setDowntimeLogTimeMillis(logClock.getDowntimeLogTimeMillis())
                .build();
    }

    CompletableFuture<GetDocumentResponse> getDocument(GetDocumentRequest request) {
        ByteString key = request.getDocumentKey();
        return readLinearizably(key, reader -> {
            GetDocumentResponse response = PartitionQueries.getDocument(reader, key);
            if (response.getLost()) {
                lostDocuments.offerLostKey(key);
            }
            long requiredBytes = HeapSizes.estimateBytes(response.getDocument());
            return request.getMaxBytes() == 0 || requiredBytes <= request.getMaxBytes()
                    ? response
                    : GetDocumentResponse.newBuilder()
                            .setRequiredBytes(requiredBytes)
                            .build();
        });
    }

    CompletableFuture<ListDocumentsResponse> listDocuments(ListDocumentsRequest request) {
        return readLinearizably(request.getWorkspaceKey(), reader -> ListingQueries.listDocuments(reader, request));
    }

    CompletableFuture<ListRecordsResponse> listRecords(ListDocumentsRequest request) {
        return readLinearizably(request.getWorkspaceKey(), reader -> ListingQueries.listRecords(reader, request));
    }

    CompletableFuture<ListWorkspacesResponse> listWorkspaces(ListWorkspacesRequest request) {
        return readAfterBarrier(() -> {
            KeyRange range = KeyRanges.createRange(
                    request.getStartKey(),
                    state.getApplied().partition().getRange().getEndKey());
            return state.readSnapshot(
                    applied -> {
                        applied.requireKey(range.getStartKey());
                        applied.requireRange(range);
                    },
                    reader -> markRestoringWorkspaces(
                            reader, ListingQueries.listWorkspaces(reader, range, request.getLimit())));
        });
    }

    private ListWorkspacesResponse markRestoringWorkspaces(PartitionReader reader, ListWorkspacesResponse listing) {
        RestoreState restore = reader.readPosition().getRestore();
        if (restore.getFencesCount() == 0
                || !context.getEnvironment().getDisk().getClusterVersion().isActive(RESTORING_STATE_CLUSTER_VERSION)) {
            return listing;
        }
        ListWorkspacesResponse.Builder marked = listing.toBuilder();
        marked.getEntriesBuilderList()
                .forEach(entry -> entry.setRestoring(RestoreSteps.findFenceId(restore, entry.getWorkspaceKey()) != 0));
        return marked.build();
    }

    CompletableFuture<WorkspaceRanking> listLargestWorkspaces(ListLargestWorkspacesRequest request) {
        int limit = Math.clamp(request.getLimit(), 1, TenantMethods.MAX_RANKING_SIZE);
        return group.awaitReadBarrier().thenCompose(_ -> {
            AppliedState applied = state.getApplied();
            applied.requireReadable();
            applied.requireKey(request.getKey());
            KeyRange range = applied.partition().getRange();
            return state.getLargestWorkspaces()
                    .rankWorkspaces(limit, context.getBacklogExecutor())
                    .thenApply(ranking -> {
                        state.getApplied().requireRange(range);
                        return ranking.toBuilder().setEndKey(range.getEndKey()).build();
                    });
        });
    }

    /** Also answers for a partition that is not initialized, with epoch 0. */
    CompletableFuture<GetPartitionResponse> getPartition(GetPartitionRequest request) {
        return request.getLinearizable()
                ? group.awaitReadBarrier().thenApply(_ -> createPartitionResponse())
                : CompletableFuture.completedFuture(createPartitionResponse());
    }

    CompletableFuture<FetchChangesResponse> fetchChanges(FetchChangesRequest request) {
        AppliedState current = state.getApplied();
        current.requireReadable();
        current.requireRange(request.getRange());
        long afterVersion = request.getAfterVersion();
        long maxWaitMillis = Math.min(Integer.toUnsignedLong(request.getMaxWaitMillis()), MAX_WAIT_MILLIS);
        Supplier<FetchChangesResponse> read = () -> readFeedBatch(request, createTailReader());
        if (afterVersion < current.getAppliedVersion()
                && (request.getOmitSuperseded() || !tail.hasResidentChangeAfter(afterVersion))) {
            CompletableFuture<FetchChangesResponse> result = admitRead();
            context.getBacklogExecutor().execute(() -> runReadAtVersion(result, afterVersion, read));
            return result;
        }
        return readWhen(applied -> hasChanged(applied, request), maxWaitMillis, afterVersion, read);
    }

    /** Runs {@code task} on a worker once {@link #hasChanged} holds for one of {@code fetches}, or after {@code maxWaitMillis}. */
    void runWhenChanged(List<FetchChangesRequest> fetches, long maxWaitMillis, Runnable task) {
        waiters.runWhen(applied -> fetches.stream().anyMatch(fetch -> hasChanged(applied, fetch)), maxWaitMillis, task);
    }

    /** Returns true if the replica has a version or an epoch that the sender of {@code fetch} lacks. */
    boolean hasChanged(FetchChangesRequest fetch) {
        return hasChanged(state.getApplied(), fetch);
    }

    private static boolean hasChanged(AppliedState applied, FetchChangesRequest fetch) {
        return applied.getAppliedVersion() > fetch.getAfterVersion()
                || (applied.getAppliedVersion() == fetch.getAfterVersion()
                        && applied.partition().getEpoch() > fetch.getKnownEpoch());
    }

    /** Answers {@code fetch} from memory, or returns null if it needs {@link #fetchChanges}, which also reports any failure. */
    @Nullable
    FetchChangesResponse findRecentChanges(FetchChangesRequest fetch, TailReader reader) {
        long afterVersion = fetch.getAfterVersion();
        if (!group.isServing()
                || fetch.getOmitSuperseded()
                || (afterVersion != state.getApplied().getAppliedVersion()
                        && !tail.hasResidentChangeAfter(afterVersion))) {
            return null;
        }
        try {
            return readFeedBatch(fetch, reader);
        } catch (RpcException | DiskException _) {
            return null;
        }
    }

    TailReader createTailReader() {
        return new TailReader(tail);
    }

    private FetchChangesResponse readFeedBatch(FetchChangesRequest request, TailReader reader) {
        FetchChangesResponse response = FeedBatch.readBatch(state, reader, request)
                .addAllMemberAddresses(group.getMembership().listAddresses())
                .build();
        context.getMetrics().recordFeedBatch(response);
        return response;
    }

    CompletableFuture<FetchDocumentsResponse> fetchDocuments(FetchDocumentsRequest request) {
        return readAtVersion(
                request.getMinVersion(),
                applied -> request.getDocumentKeysList().forEach(applied::requireKey),
                reader -> PartitionQueries.fetchDocuments(reader, request));
    }

    CompletableFuture<ScanDocumentsResponse> scanDocuments(ScanDocumentsRequest request) {
        return readAtVersion(request.getMinVersion(), applied -> applied.requireRange(request.getRange()), reader -> {
            ScanDocumentsResponse response = PartitionQueries.scanDocuments(reader, request);
            response.getLostDocumentKeysList().stream().limit(1).forEach(lostDocuments::offerLostKey);
            return response;
        });
    }

    private GetPartitionResponse createPartitionResponse() {
        AppliedState applied = state.getApplied();
        return GetPartitionResponse.newBuilder()
                .setPartition(applied.partition())
                .setAppliedVersion(applied.getAppliedVersion())
                .setAppliedIndex(applied.position().getAppliedIndex())
                .addAllMemberAddresses(group.getMembership().listAddresses())
                .setLeaderAddress(group.getLeaderAddress())
                .build();
    }

    private <R> CompletableFuture<R> readLinearizably(ByteString key, Function<PartitionReader, R> query) {
        return readAfterBarrier(() -> state.readSnapshot(applied -> applied.requireKey(key), reader -> {
            RestoreSteps.requireNoFence(reader.readPosition(), key);
            return context.getMeter().measureWork(() -> Keys.getWorkspaceId(key), () -> query.apply(reader));
        }));
    }

    private <R> CompletableFuture<R> readAfterBarrier(Supplier<R> read) {
        return readAfterBarrier(ReadConfirmation.getDefaultInstance(), () -> null, read);
    }

    /** {@code memoryRead} runs on the thread that completes the barrier. If it returns null, a worker runs {@code read}. */
    private <R> CompletableFuture<R> readAfterBarrier(
            ReadConfirmation confirmation, Supplier<@Nullable R> memoryRead, Supplier<R> read) {
        CompletableFuture<R> result = admitRead();
        group.awaitReadBarrier(confirmation).whenComplete((_, failure) -> {
            if (failure != null) {
                result.completeExceptionally(RpcException.fromFailure(failure));
                return;
            }
            try {
                R response = memoryRead.get();
                if (response == null) {
                    context.getEnvironment().getWorkerExecutor().execute(() -> runRead(result, read));
                } else {
                    result.complete(response);
                }
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private <R> CompletableFuture<R> readAtVersion(
            long minVersion, Consumer<AppliedState> rangeCheck, Function<PartitionReader, R> query) {
        // Checked before the wait too: a version of a child partition may never be reached here.
        rangeCheck.accept(state.getApplied());
        return readWhen(
                applied -> applied.getAppliedVersion() >= minVersion,
                MIN_VERSION_WAIT_MILLIS,
                minVersion,
                () -> state.readSnapshot(rangeCheck, query));
    }

    private <R> CompletableFuture<R> readWhen(
            Predicate<AppliedState> condition, long maxWaitMillis, long minVersion, Supplier<R> read) {
        CompletableFuture<R> result = admitRead();
        waiters.runWhen(condition, maxWaitMillis, () -> runReadAtVersion(result, minVersion, read));
        return result;
    }

    private <R> void runReadAtVersion(CompletableFuture<R> result, long minVersion, Supplier<R> read) {
        runRead(result, () -> {
            long appliedVersion = state.getApplied().getAppliedVersion();
            if (!group.isServing() || appliedVersion < minVersion) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "replica of partitionId=" + group.getGroupId() + " cannot serve version=" + minVersion
                                + ": appliedVersion=" + appliedVersion + " serving=" + group.isServing());
            }
            return read.get();
        });
    }

    private <R> CompletableFuture<R> admitRead() {
        if (runningReadCount.incrementAndGet() > MAX_RUNNING_READ_COUNT) {
            runningReadCount.decrementAndGet();
            throw new RpcException(
                    RpcStatus.OVERLOADED,
                    "partitionId=" + group.getGroupId() + " has " + MAX_RUNNING_READ_COUNT + " reads running");
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        result.whenComplete((_, _) -> runningReadCount.decrementAndGet());
        return result;
    }

    private <R> void runRead(CompletableFuture<R> result, Supplier<R> read) {
        try {
            result.complete(read.get());
        } catch (DamagedTextException e) {
            textRepair.repairText(e.getDocumentKey()).whenComplete((_, failure) -> {
                if (failure == null) {
                    context.getBacklogExecutor().execute(() -> runRead(result, read));
                } else {
                    result.completeExceptionally(failure);
                }
            });
        } catch (DiskException e) {
            result.completeExceptionally(new RpcException(RpcStatus.UNAVAILABLE, "read failed: " + e.getMessage()));
            group.reportDiskFailure(e);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }
}
