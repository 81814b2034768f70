package com.worthwise.store.replica;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.CopyRowsRequest;
import com.worthwise.protocol.message.CopyRowsResponse;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.FindSplitKeyRequest;
import com.worthwise.protocol.message.FindSplitKeyResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.ScanDocumentsRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.protocol.message.VerifyReplicaResponse;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.Store;
import com.worthwise.store.StoreSettings;
import com.worthwise.store.copy.RowExporter;
import com.worthwise.store.shared.CopyBudget;
import com.worthwise.transfer.FileTransfers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Serves the requests that are the same for every store: status, copying, verification and split keys. */
final class MaintenanceHandlers {
    private static final int MAX_RUNNING_REQUEST_COUNT = 256;
    private static final long MIN_VERIFIED_BYTES_PER_SECOND = 2 << 20;
    private static final Duration SCAN_ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(8);

    private final NodeEnvironment environment;
    private final ReplicaRegistry registry;
    private final CopyBudget copyBudget;
    private final int batchBytes;
    private final AtomicInteger runningRequestCount = new AtomicInteger();

    MaintenanceHandlers(NodeEnvironment environment, ReplicaRegistry registry, CopyBudget copyBudget) {
        this.copyBudget = copyBudget;
        this.environment = environment;
        this.registry = registry;
        batchBytes = StoreSettings.getBatchBytes(environment.getSettings());
    }

    void registerHandlers(FileTransfers fileTransfers) {
        fileTransfers.registerSource(
                DatabaseSelector.OwnerCase.STORE_REPLICA, selector -> getDatabase(selector.getStoreReplica()));
        Transport transport = environment.getTransport();
        transport.registerHandler(StoreMethods.GET_REPLICA_STATUS, this::getStatus);
        transport.registerHandler(StoreMethods.COPY_ROWS, this::copyRows);
        transport.registerHandler(StoreMethods.VERIFY_REPLICA, this::verifyReplica);
        transport.registerHandler(StoreMethods.FIND_SPLIT_KEY, this::findSplitKey);
    }

    private CompletableFuture<StoreReplicaStatus> getStatus(ReplicaRequest request) {
        return startOnLoop(request.getReplicaId(), (replica, result) -> result.complete(replica.refreshStatus()));
    }

    private CompletableFuture<CheckpointSource> getDatabase(DatabaseSelector.StoreReplica selector) {
        return startOnLoop(selector.getReplicaId(), (replica, result) -> {
            requireCaughtUp(replica);
            requireRange(replica, selector.getRange());
            if (selector.hasPartitionEpoch()) {
                requireNoLaterRecovery(replica, selector.getPartitionEpoch());
            }
            replica.getReplicaDatabase().writeCheckpoint();
            result.complete(replica.getFiles());
        });
    }

    private CompletableFuture<CopyRowsResponse> copyRows(CopyRowsRequest request) {
        return startOnLoop(request.getReplicaId(), (replica, result) -> {
            requireCaughtUp(replica);
            requireRange(replica, request.getRange());
            if (request.hasPartitionEpoch()) {
                requireNoLaterRecovery(replica, request.getPartitionEpoch());
            }
            ReplicaDatabase database = replica.getReplicaDatabase();
            ReplicaDatabase.View view = database.createView();
            readInBackground(
                    replica,
                    view,
                    () -> RowExporter.exportRows(database, view, request)
                            .setSourceCongested(copyBudget.isCongested())
                            .build(),
                    result);
        });
    }

    /** The controller asks for the next rows when it has the response, so delaying that paces it. */
    private CompletableFuture<VerifyReplicaResponse> verifyReplica(VerifyReplicaRequest request) {
        AtomicLong scannedBytes = new AtomicLong();
        return compareRows(request, scannedBytes).thenCompose(response -> {
            CompletableFuture<VerifyReplicaResponse> result = new CompletableFuture<>();
            environment
                    .getTimer()
                    .schedule(
                            environment
                                    .getBackgroundBudget()
                                    .chargeStep(scannedBytes.get(), MIN_VERIFIED_BYTES_PER_SECOND),
                            () -> result.complete(response));
            return result;
        });
    }

    private CompletableFuture<VerifyReplicaResponse> compareRows(
            VerifyReplicaRequest request, AtomicLong scannedBytes) {
        return startOnLoop(request.getReplicaId(), (replica, result) -> {
            ReadScheduler.requireNotRetired(replica);
            Store store = requireCaughtUp(replica);
            requireRange(replica, request.getRange());
            if (replica.getFreshness().getVersion() < request.getMinVersion()) {
                throw ReadScheduler.createUnavailableFailure(replica);
            }
            ReplicaDatabase database = replica.getReplicaDatabase();
            ReplicaDatabase.View view = database.createView();
            PartitionRoute route = replica.getRoute();
            ScanDocumentsRequest scanRequest = ScanDocumentsRequest.newBuilder()
                    .setPartitionId(route.getPartitionId())
                    .setRange(request.getRange())
                    .setMinVersion(Math.max(
                            view.checkpoint().getAppliedVersion(),
                            view.checkpoint().getBarrierVersion()))
                    .setIncludeText(store.needsPageTextToCompare())
                    .setMaxBytes(batchBytes)
                    .build();
            Futures.handleOnLoop(
                    route.getClient()
                            .callAnyReplica(LogMethods.SCAN_DOCUMENTS, scanRequest, SCAN_ATTEMPT_TIMEOUT, SCAN_TIMEOUT),
                    replica.getLoop(),
                    scan -> {
                        // The replica reads about as much as the log has sent.
                        scannedBytes.set(2L * scan.getSerializedSize());
                        readInBackground(
                                replica,
                                view,
                                () -> new RowVerifier(database, view, store).compareRows(request.getRange(), scan),
                                result);
                    },
                    failure -> {
                        result.completeExceptionally(new RpcException(
                                RpcStatus.UNAVAILABLE,
                                "cannot scan partitionId=" + route.getPartitionId() + ": " + failure.getMessage()));
                        view.rows().close();
                    });
        });
    }

    private CompletableFuture<FindSplitKeyResponse> findSplitKey(FindSplitKeyRequest request) {
        return startOnLoop(request.getReplicaId(), (replica, result) -> {
            ReadScheduler.requireNotRetired(replica);
            requireCaughtUp(replica);
            requireRange(replica, request.getRange());
            ReplicaDatabase database = replica.getReplicaDatabase();
            ReplicaDatabase.View view = database.createView();
            readInBackground(
                    replica,
                    view,
                    () -> new SplitKeyFinder(request, replica.getWorkSampler().sumWorkByWorkspace())
                            .findSplitKeys(() -> ReplicaDatabase.openCursor(
                                    view.rows(), database.getDocumentTable(), request.getRange())),
                    result);
        });
    }

    /** Runs {@code handler} on the replica's loop. The result fails if it throws a refusal or the replica closes. */
    private <R> CompletableFuture<R> startOnLoop(
            long replicaId, BiConsumer<StoreReplica, CompletableFuture<R>> handler) {
        StoreReplica replica = registry.getReplica(replicaId);
        if (runningRequestCount.incrementAndGet() > MAX_RUNNING_REQUEST_COUNT) {
            runningRequestCount.decrementAndGet();
            throw new RpcException(
                    RpcStatus.OVERLOADED, MAX_RUNNING_REQUEST_COUNT + " maintenance requests are running");
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        WaitingReads.Read closeListener = new WaitingReads.Read() {
            @Override
            public void tryResume() {
                if (replica.isClosed()) {
                    result.completeExceptionally(ReadScheduler.createUnavailableFailure(replica));
                }
            }

            @Override
            public boolean isWaitingForFeed() {
                return false;
            }
        };
        replica.getWaitingReads().addRead(closeListener);
        result.whenComplete((_, _) -> {
            replica.getWaitingReads().removeRead(closeListener);
            runningRequestCount.decrementAndGet();
        });
        closeListener.tryResume();
        replica.getLoop().execute(() -> {
            try {
                handler.accept(replica, result);
            } catch (RpcException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Completes {@code result} with the outcome of {@code read}, and closes {@code view}, which it reads. */
    private static <R> void readInBackground(
            StoreReplica replica, ReplicaDatabase.View view, Supplier<R> read, CompletableFuture<R> result) {
        replica.runInBackground(() -> {
            ReadScheduler.completeWithRead(replica, read, result);
            view.rows().close();
        });
    }

    private static Store requireCaughtUp(StoreReplica replica) {
        Store store = replica.getStore();
        if (store == null || !replica.hasCaughtUp()) {
            throw ReadScheduler.createUnavailableFailure(replica);
        }
        return store;
    }

    /** If the caller's log lacks the recovery, a copy would have versions above all of that log's, and count as current. */
    private static void requireNoLaterRecovery(StoreReplica replica, long callerEpoch) {
        if (PartitionEpochs.hasLaterRecovery(replica.getPartitionEpoch(), callerEpoch)) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "replicaId=" + replica.getReplicaId() + " has partitionEpoch=" + replica.getPartitionEpoch()
                            + " from a forced recovery that callerEpoch=" + callerEpoch + " lacks");
        }
    }

    private static void requireRange(StoreReplica replica, KeyRange range) {
        if (!KeyRanges.containsRange(replica.getRange(), range)) {
            throw replica.createMovedFailure("range=" + KeyRanges.formatRange(replica.getRange())
                    + " does not hold requestRange=" + KeyRanges.formatRange(range));
        }
    }
}
