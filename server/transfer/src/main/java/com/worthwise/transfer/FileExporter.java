package com.worthwise.transfer;

import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.DatabaseDescription;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.FileExport;
import com.worthwise.protocol.message.ReadExportRequest;
import com.worthwise.protocol.message.ReadExportResponse;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's side of file copies. Thread-safe. An export is the open files of a checkpoint whose directory is already
 * deleted, so it outlives its replica, and nothing remains of it after a crash. A node has one export at a time.
 */
final class FileExporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileExporter.class);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** Above the interval at which a waiting import asks again. */
    private static final long DEMAND_MILLIS = 1500;

    private final FileTransfers transfers;
    private final NodeEnvironment environment;
    private final Map<
                    DatabaseSelector.OwnerCase,
                    Function<DatabaseSelector, CompletableFuture<? extends CheckpointSource>>>
            sources = new ConcurrentHashMap<>();
    private final AtomicBoolean exporting = new AtomicBoolean();
    private final Map<Long, Export> exportsById = new ConcurrentHashMap<>();
    private volatile boolean exportingStore;
    private volatile long storeDemandEndMillis = Long.MIN_VALUE;

    private record Export(List<DiskFile> files, AtomicLong lastReadMillis, CompletableFuture<Boolean> released) {
        void close() {
            files.forEach(DiskFile::close);
            released.complete(true);
        }
    }

    FileExporter(FileTransfers transfers) {
        this.transfers = transfers;
        environment = transfers.environment;
        Transport transport = environment.getTransport();
        transport.registerHandler(
                FileTransfers.DESCRIBE_DATABASE, selector -> callWithDatabase(selector, this::describeDatabase));
        transport.registerHandler(
                FileTransfers.OPEN_EXPORT,
                selector -> callWithDatabase(selector, database -> openExport(database, selector.hasStoreReplica())));
        transport.registerHandler(FileTransfers.READ_EXPORT, this::readExport);
        transport.registerHandler(FileTransfers.CLOSE_EXPORT, request -> closeExport(request.getExportId()));
    }

    void registerSource(
            DatabaseSelector.OwnerCase owner,
            Function<DatabaseSelector, CompletableFuture<? extends CheckpointSource>> findDatabase) {
        sources.put(owner, findDatabase);
    }

    void closeExports() {
        for (long exportId : exportsById.keySet()) {
            LOGGER.warn("closing an export, because its files would miss erasure.max_delay: exportId={}", exportId);
            closeExport(exportId);
        }
    }

    private <R> CompletableFuture<R> callWithDatabase(DatabaseSelector selector, Function<CheckpointSource, R> task) {
        var findDatabase = sources.get(selector.getOwnerCase());
        if (findDatabase == null) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE, "the node has no database of owner=" + selector.getOwnerCase());
        }
        if (selector.hasStoreReplica()) {
            storeDemandEndMillis = environment.getClock().getMonotonicMillis() + DEMAND_MILLIS;
        }
        return findDatabase.apply(selector).thenCompose(database -> callInBackground(() -> task.apply(database)));
    }

    private DatabaseDescription describeDatabase(CheckpointSource database) {
        return DatabaseDescription.newBuilder()
                .setSizeBytes(database.getSizeBytes())
                .setExporting(exporting.get())
                .setStoreInDemand((exporting.get() && exportingStore)
                        || environment.getClock().getMonotonicMillis() < storeDemandEndMillis)
                .build();
    }

    private FileExport openExport(CheckpointSource database, boolean ofStore) {
        if (exporting.getAndSet(true)) {
            throw new RpcException(RpcStatus.OVERLOADED, "the node is sending another database");
        }
        exportingStore = ofStore;
        Disk disk = environment.getDisk();
        String directory = transfers.createTemporaryPath();
        long exportId = environment.createRandom().nextLong();
        Export export = new Export(new ArrayList<>(), new AtomicLong(), transfers.registerTransfer());
        export.released().thenRun(() -> exporting.set(false));
        FileExport.Builder description = FileExport.newBuilder().setExportId(exportId);
        try {
            try {
                database.createCheckpoint(directory);
                for (String path : disk.listFiles(directory)) {
                    export.files().add(disk.openFile(directory + "/" + path));
                    description
                            .addFilesBuilder()
                            .setPath(path)
                            .setSizeBytes(export.files().getLast().getSizeBytes());
                }
            } finally {
                disk.deletePath(directory);
            }
        } catch (RuntimeException e) {
            LOGGER.warn("cannot export a database: {}", e.toString());
            export.close();
            throw e;
        }
        export.lastReadMillis().set(environment.getClock().getMonotonicMillis());
        exportsById.put(exportId, export);
        closeWhenIdle(exportId, export);
        return description.build();
    }

    private CompletableFuture<ReadExportResponse> readExport(ReadExportRequest request) {
        Export export = exportsById.get(request.getExportId());
        if (export == null) {
            throw new RpcException(RpcStatus.REJECTED, "exportId=" + request.getExportId() + " is not open");
        }
        DiskFile file = export.files().get(request.getFileIndex());
        int length = Math.clamp(request.getLength(), 0, FileTransfers.MAX_READ_BYTES);
        Clock clock = environment.getClock();
        long startMillis = clock.getMonotonicMillis();
        Duration delay = transfers.getRate().reserveSending(length);
        export.lastReadMillis().set(startMillis + delay.toMillis());
        Supplier<ReadExportResponse> read = () -> {
            ByteBuffer content = ByteBuffer.allocate(length);
            environment.getDisk().readBatch(List.of(new FileRead(file, request.getOffset(), content)));
            return ReadExportResponse.newBuilder()
                    .setContent(UnsafeByteOperations.unsafeWrap(content.flip()))
                    .setSourceMillis(clock.getMonotonicMillis() - startMillis)
                    .build();
        };
        return delay.isZero()
                ? callInBackground(read)
                : Futures.createDelay(environment.getTimer(), delay).thenCompose(_ -> callInBackground(read));
    }

    private void closeWhenIdle(long exportId, Export export) {
        Duration remainingTime = IDLE_TIMEOUT.plusMillis(
                export.lastReadMillis().get() - environment.getClock().getMonotonicMillis());
        if (remainingTime.isPositive()) {
            environment.getTimer().schedule(remainingTime, () -> closeWhenIdle(exportId, export));
        } else {
            closeExport(exportId);
        }
    }

    /** Closing the last descriptor of a deleted file frees its blocks, which can take long. */
    private CompletableFuture<Empty> closeExport(long exportId) {
        Export export = exportsById.remove(exportId);
        return callInBackground(() -> {
            if (export != null) {
                export.close();
            }
            return Empty.getDefaultInstance();
        });
    }

    /** A disk failure only refuses the call. The replica meets it in its own next write or scrub. */
    private <R> CompletableFuture<R> callInBackground(Supplier<R> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.get();
                    } catch (DiskException e) {
                        throw new RpcException(RpcStatus.REJECTED, "cannot export the files: " + e.getMessage());
                    }
                },
                environment.getBackgroundExecutor());
    }
}
