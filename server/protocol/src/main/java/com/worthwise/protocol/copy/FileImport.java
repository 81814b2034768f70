package com.worthwise.protocol.copy;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.CloseExportRequest;
import com.worthwise.protocol.message.DatabaseDescription;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.FileExport;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The target's side of one file copy: it asks the sources for their size, then downloads and verifies the database of
 * one after the other until that succeeds. Thread-safe. The owner must close it.
 */
public final class FileImport implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileImport.class);
    private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(3);

    /** How long the other sources may take after the first answer. In a repair, one of them never answers. */
    private static final Duration LATER_ANSWER_TIMEOUT = Duration.ofMillis(200);

    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(15);

    private final FileTransfers transfers;
    private final NodeEnvironment environment;
    private final SequencedMap<String, DatabaseSelector> selectorsByAddress;
    private final Consumer<String> verifyDatabase;
    private final Map<String, DatabaseDescription> descriptionsByAddress = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released;
    private volatile @Nullable FileDownload download;
    private volatile boolean closed;

    FileImport(
            FileTransfers transfers,
            SequencedMap<String, DatabaseSelector> selectorsByAddress,
            Consumer<String> verifyDatabase) {
        this.transfers = transfers;
        this.selectorsByAddress = selectorsByAddress;
        this.verifyDatabase = verifyDatabase;
        environment = transfers.environment;
        released = transfers.registerTransfer();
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
        result.whenCompleteAsync(
                (_, _) -> {
                    deleteFiles();
                    released.complete(true);
                },
                environment.getBackgroundExecutor());
    }

    void start() {
        CompletableFuture<Boolean> described = new CompletableFuture<>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        selectorsByAddress.forEach((address, selector) -> calls.add(environment
                .getTransport()
                .call(address, FileTransfers.DESCRIBE_DATABASE, selector, DESCRIBE_TIMEOUT)
                .thenAccept(description -> {
                    if (description.getSizeBytes()
                            < environment.getSettings().get(ClusterSettings.MIN_FILE_COPY_BYTES)) {
                        described.complete(true);
                    } else {
                        descriptionsByAddress.put(address, description);
                        environment.getTimer().schedule(LATER_ANSWER_TIMEOUT, () -> described.complete(true));
                    }
                })));
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> described.complete(true));
        Futures.forwardOutcome(
                described.thenCompose(_ -> copyFromNextSource(rankSources().iterator())), result);
    }

    private List<String> rankSources() {
        Map<String, DatabaseDescription> descriptions = Map.copyOf(descriptionsByAddress);
        return selectorsByAddress.keySet().stream()
                .filter(descriptions::containsKey)
                .sorted(Comparator.comparingInt(address ->
                        Objects.requireNonNull(descriptions.get(address)).getExportCount()))
                .toList();
    }

    private CompletableFuture<Boolean> copyFromNextSource(Iterator<String> addresses) {
        if (closed || !addresses.hasNext()) {
            return CompletableFuture.completedFuture(false);
        }
        String address = addresses.next();
        return environment
                .getTransport()
                .call(
                        address,
                        FileTransfers.OPEN_EXPORT,
                        Objects.requireNonNull(selectorsByAddress.get(address)),
                        OPEN_TIMEOUT)
                .thenCompose(export -> copyExport(address, export))
                .exceptionallyComposeAsync(
                        wrapped -> {
                            Throwable failure = Futures.unwrapFailure(wrapped);
                            if (!(failure instanceof RpcException || failure instanceof DiskException)) {
                                environment.halt("a file copy from " + address + " failed", failure);
                            }
                            LOGGER.warn("a file copy was abandoned: source={} {}", address, failure.getMessage());
                            deleteFiles();
                            return copyFromNextSource(addresses);
                        },
                        environment.getBackgroundExecutor());
    }

    private CompletableFuture<Boolean> copyExport(String address, FileExport export) {
        Clock clock = environment.getClock();
        long startMillis = clock.getMonotonicMillis();
        FileDownload current = new FileDownload(transfers, address, export, () -> closed);
        download = current;
        return current.downloadFiles()
                .whenComplete((_, _) -> environment
                        .getTransport()
                        .send(
                                address,
                                FileTransfers.CLOSE_EXPORT,
                                CloseExportRequest.newBuilder()
                                        .setExportId(export.getExportId())
                                        .build()))
                .thenApplyAsync(
                        _ -> {
                            long receivedMillis = clock.getMonotonicMillis();
                            verifyDatabase.accept(current.directory);
                            transfers.finishedImports.increment();
                            LOGGER.info(
                                    "file copy finished: source={} copiedBytes={} receiveMillis={} verifyMillis={}",
                                    address,
                                    current.totalBytes,
                                    receivedMillis - startMillis,
                                    clock.getMonotonicMillis() - receivedMillis);
                            return true;
                        },
                        environment.getBackgroundExecutor());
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
