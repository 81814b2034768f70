package com.worthwise.transfer;

import com.google.protobuf.Empty;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.CloseExportRequest;
import com.worthwise.protocol.message.DatabaseDescription;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.FileExport;
import com.worthwise.protocol.message.ReadExportRequest;
import com.worthwise.protocol.message.ReadExportResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The file copies from and to one node. Thread-safe. A source exports a checkpoint of its database, and the target
 * verifies the received files and then starts from them as after a crash.
 */
public final class FileTransfers {
    static final RpcMethod<DatabaseSelector, DatabaseDescription> DESCRIBE_DATABASE =
            new RpcMethod<>(900, "describe_database", DatabaseSelector.parser(), DatabaseDescription.parser());
    static final RpcMethod<DatabaseSelector, FileExport> OPEN_EXPORT =
            new RpcMethod<>(901, "open_export", DatabaseSelector.parser(), FileExport.parser());
    static final RpcMethod<ReadExportRequest, ReadExportResponse> READ_EXPORT =
            new RpcMethod<>(902, "read_export", ReadExportRequest.parser(), ReadExportResponse.parser());
    static final RpcMethod<CloseExportRequest, Empty> CLOSE_EXPORT =
            new RpcMethod<>(903, "close_export", CloseExportRequest.parser(), Empty.parser());

    /** A larger response would delay the other traffic of a link for longer, and be a humongous object for G1. */
    static final int MAX_READ_BYTES = 256 << 10;

    /** The next start deletes a directory with this suffix. */
    private static final String DIRECTORY = "transfers.tmp";

    private static final Duration ERASURE_WAIT_TIMEOUT = Duration.ofSeconds(30);

    final NodeEnvironment environment;

    /** A copy must replay the writes that it missed, so a node receives one database at a time, at the full rate. */
    final AtomicBoolean downloading = new AtomicBoolean();

    final Counter receivedBytes;
    final Counter finishedImports;
    private final FileCopyRate rate;
    private final FileExporter exporter;
    private final List<CompletableFuture<?>> runningTransfers = new ArrayList<>();

    public FileTransfers(NodeEnvironment environment) {
        this.environment = environment;
        rate = new FileCopyRate(
                environment.getClock(),
                environment.getBackgroundBudget(),
                environment.getSettings().get(ClusterSettings.COPY_BYTES_PER_SECOND));
        receivedBytes = Counter.builder("worthwise.file.copy.received.bytes")
                .description("Bytes of database files copied from other nodes")
                .register(environment.getMeterRegistry());
        finishedImports = Counter.builder("worthwise.file.copy.databases")
                .description("Databases copied as files from other nodes, and verified")
                .register(environment.getMeterRegistry());
        exporter = new FileExporter(this);
    }

    FileCopyRate getRate() {
        return rate;
    }

    /** Offers the databases of {@code owner}. {@code findDatabase} fails with an {@code RpcException} to refuse. */
    public void registerSource(
            DatabaseSelector.OwnerCase owner,
            Function<DatabaseSelector, CompletableFuture<? extends CheckpointSource>> findDatabase) {
        exporter.registerSource(owner, findDatabase);
    }

    /**
     * Starts to copy one of the databases of {@code selectorsByAddress}, which is in the order of preference.
     *
     * @param verifyDatabase gets the path of the received files on a background thread, and throws a {@code
     *     DiskException} to reject them
     */
    public FileImport startImport(
            SequencedMap<String, DatabaseSelector> selectorsByAddress, Consumer<String> verifyDatabase) {
        FileImport fileImport = new FileImport(this, selectorsByAddress, verifyDatabase);
        fileImport.start();
        return fileImport;
    }

    /** Ends the running export. Its target deletes what it has received, and tries another source or copies rows. */
    public void closeExports() {
        exporter.closeExports();
    }

    /** Completes when the present exports and closed imports have released their files, or fails with UNAVAILABLE after a timeout. */
    public CompletableFuture<?> waitForRunningTransfers() {
        CompletableFuture<?>[] transfers;
        synchronized (runningTransfers) {
            transfers = runningTransfers.toArray(CompletableFuture<?>[]::new);
        }
        return Futures.failAfterTimeout(
                CompletableFuture.allOf(transfers),
                environment.getTimer(),
                ERASURE_WAIT_TIMEOUT,
                () -> new RpcException(RpcStatus.UNAVAILABLE, "files are being copied from this node"));
    }

    /** Returns the future that a transfer completes once it has released its files. */
    CompletableFuture<Boolean> registerTransfer() {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        synchronized (runningTransfers) {
            runningTransfers.removeIf(CompletableFuture::isDone);
            runningTransfers.add(released);
        }
        return released;
    }

    String createTemporaryPath() {
        return DIRECTORY + "/" + Long.toHexString(environment.createRandom().nextLong());
    }
}
