package com.worthwise.transfer;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.CloseExportRequest;
import com.worthwise.protocol.message.DatabaseDescription;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.FileExport;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target's side of one file copy: it asks the sources for their size, then downloads and verifies the database of
 * one after the other until that succeeds. It waits while this node or all sources are busy with other copies. Thread-safe. The owner must close it.
 */
public final class FileImport implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileImport.class);
    private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(3);

    /** How long the other sources may take after the first answer. In a repair, one of them never answers. */
    private static final Duration LATER_ANSWER_TIMEOUT = Duration.ofMillis(200);

    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(200);
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(15);

    private final FileTransfers transfers;
    private final NodeEnvironment environment;

    /** The sources that have not failed. One step at a time uses it. */
    private final SequencedMap<String, DatabaseSelector> selectorsByAddress;

    private final Consumer<String> verifyDatabase;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private volatile @Nullable FileDownload download;
    private volatile boolean closed;
    private int roundCount;

    FileImport(
            FileTransfers transfers,
            SequencedMap<String, DatabaseSelector> selectorsByAddress,
            Consumer<String> verifyDatabase) {
        this.transfers = transfers;
        this.selectorsByAddress = new LinkedHashMap<>(selectorsByAddress);
        this.verifyDatabase = verifyDatabase;
        environment = transfers.environment;
    }

    /**
     * The result is true once the files are durable and verified. It is false if the database is too small for a file
     * copy, or if no source had an intact one. The caller then copies rows.
     */
    public CompletableFuture<Boolean> getResult() {
        return result;
    }

    /** Returns the received share of the bytes, from 0 to 1. */
    public float getProgress() {
        FileDownload current = download;
        return current == null ? 0 : current.getProgress();
    }

    /** Blocks while it replaces the closed database at {@code path} by the verified one. A crash can leave neither. */
    public void installDatabase(String path) {
        environment.getDisk().deletePath(path);
        environment.getDisk().renamePath(Objects.requireNonNull(download).directory, path);
    }

    /** Cancels the copy, and deletes the files that were not installed. */
    @Override
    public void close() {
        closed = true;
        CompletableFuture<Boolean> released = transfers.registerTransfer();
        result.whenCompleteAsync(
                (_, _) -> {
                    deleteFiles();
                    released.complete(true);
                },
                environment.getBackgroundExecutor());
    }

    void start() {
        if (closed) {
            result.complete(false);
            return;
        }
        describeSources().thenAccept(descriptions -> {
            String address = selectSource(descriptions);
            if (descriptions.isEmpty()) {
                result.complete(false);
            } else if (address == null || transfers.downloading.getAndSet(true)) {
                environment.getTimer().schedule(RetryPolicy.BACKGROUND.maxDelay(), this::start);
            } else {
                copyDatabase(address)
                        .whenComplete((_, failure) ->
                                environment.getBackgroundExecutor().execute(() -> handleOutcome(address, failure)));
            }
        });
    }

    /** Returns an idle source, or null. One that a store replica needs is left alone if there is another. */
    private @Nullable String selectSource(Map<String, DatabaseDescription> descriptions) {
        // The store copies of the same repair can start a heartbeat later.
        if (++roundCount == 1 && descriptions.size() > 1) {
            return null;
        }
        boolean allInDemand = descriptions.values().stream().allMatch(DatabaseDescription::getStoreInDemand);
        for (String address : selectorsByAddress.keySet()) {
            DatabaseDescription source = descriptions.get(address);
            if (source != null && !source.getExporting() && (allInDemand || !source.getStoreInDemand())) {
                return address;
            }
        }
        return null;
    }

    /** Returns the descriptions, by address, of the sources that answer and are large enough. */
    private CompletableFuture<Map<String, DatabaseDescription>> describeSources() {
        long minSizeBytes = environment.getSettings().get(ClusterSettings.MIN_FILE_COPY_BYTES);
        Map<String, DatabaseDescription> descriptions = new ConcurrentHashMap<>();
        CompletableFuture<Boolean> described = new CompletableFuture<>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        selectorsByAddress.forEach((address, selector) -> calls.add(environment
                .getTransport()
                .call(address, FileTransfers.DESCRIBE_DATABASE, selector, DESCRIBE_TIMEOUT)
                .thenAccept(description -> {
                    if (description.getSizeBytes() < minSizeBytes) {
                        described.complete(true);
                    } else {
                        descriptions.put(address, description);
                        environment.getTimer().schedule(LATER_ANSWER_TIMEOUT, () -> described.complete(true));
                    }
                })));
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> described.complete(true));
        return described.thenApply(_ -> Map.copyOf(descriptions));
    }

    private CompletableFuture<?> copyDatabase(String address) {
        Clock clock = environment.getClock();
        long startMillis = clock.getMonotonicMillis();
        CompletableFuture<Boolean> nextMayStart = new CompletableFuture<>();
        nextMayStart.thenRun(() -> transfers.downloading.set(false));
        return environment
                .getTransport()
                .call(
                        address,
                        FileTransfers.OPEN_EXPORT,
                        Objects.requireNonNull(selectorsByAddress.get(address)),
                        OPEN_TIMEOUT)
                .thenCompose(export -> downloadExport(address, export))
                .thenAcceptAsync(
                        finished -> {
                            // A busy node does not receive one database while it verifies another.
                            if (!transfers.getRate().getBudget().isReduced()) {
                                nextMayStart.complete(true);
                            }
                            long receivedMillis = clock.getMonotonicMillis();
                            verifyFiles(finished.directory);
                            transfers.finishedImports.increment();
                            LOGGER.info(
                                    "file copy finished: source={} copiedBytes={} receiveMillis={} verifyMillis={}",
                                    address,
                                    finished.totalBytes,
                                    receivedMillis - startMillis,
                                    clock.getMonotonicMillis() - receivedMillis);
                        },
                        environment.getBackgroundExecutor())
                .whenComplete((_, _) -> nextMayStart.complete(true));
    }

    private CompletableFuture<FileDownload> downloadExport(String address, FileExport export) {
        FileDownload current = new FileDownload(transfers, address, export, () -> closed);
        download = current;
        CloseExportRequest closeRequest = CloseExportRequest.newBuilder()
                .setExportId(export.getExportId())
                .build();
        return current.downloadFiles()
                .whenComplete(
                        (_, _) -> environment.getTransport().send(address, FileTransfers.CLOSE_EXPORT, closeRequest))
                .thenApply(_ -> current);
    }

    /** The verification reads tables through the page cache, where they would displace those that requests need. */
    private void verifyFiles(String directory) {
        List<DiskFile> files = new ArrayList<>();
        AtomicBoolean finished = new AtomicBoolean();
        try {
            environment
                    .getDisk()
                    .listFiles(directory)
                    .forEach(path -> files.add(environment.getDisk().openFile(directory + "/" + path)));
            scheduleEviction(files, finished);
            verifyDatabase.accept(directory);
        } finally {
            synchronized (files) {
                finished.set(true);
                files.forEach(DiskFile::close);
            }
        }
    }

    private void scheduleEviction(List<DiskFile> files, AtomicBoolean finished) {
        environment
                .getTimer()
                .schedule(
                        EVICTION_INTERVAL,
                        () -> environment.getBackgroundExecutor().execute(() -> {
                            synchronized (files) {
                                if (!finished.get()) {
                                    files.forEach(DiskFile::dropCachedPages);
                                    scheduleEviction(files, finished);
                                }
                            }
                        }));
    }

    private void handleOutcome(String address, @Nullable Throwable wrappedFailure) {
        if (wrappedFailure == null) {
            result.complete(true);
            return;
        }
        Throwable failure = Futures.unwrapFailure(wrappedFailure);
        if (!(failure instanceof RpcException || failure instanceof DiskException)) {
            throw new IllegalStateException("a file copy from " + address + " failed", failure);
        }
        if (RpcException.fromFailure(failure).getStatus() != RpcStatus.OVERLOADED) {
            LOGGER.warn("a file copy was abandoned: source={} {}", address, failure.getMessage());
            selectorsByAddress.remove(address);
            deleteFiles();
        }
        start();
    }

    private synchronized void deleteFiles() {
        FileDownload current = download;
        try {
            if (current != null) {
                environment.getDisk().deletePath(current.directory);
            }
        } catch (DiskException e) {
            LOGGER.error("cannot delete the files of an abandoned copy before the next start: {}", e.getMessage());
        }
    }
}
