package com.worthwise.transfer;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.FileExport;
import com.worthwise.protocol.message.ReadExportRequest;
import com.worthwise.protocol.message.ReadExportResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of one export to a temporary directory, in order, with a few reads in flight. Its steps run one at a
 * time on background threads.
 */
final class FileDownload {
    /** Bounds the queue that one copy can build on a slow link. */
    private static final int MAX_REQUEST_COUNT = 4;

    /** A larger fsync would delay those of the write-ahead log, and dirty pages displace cached rows. */
    private static final long MAX_UNSYNCED_BYTES = 4 << 20;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** At a low configured rate, a read is shortened so that it takes this part of a second. */
    private static final int MIN_READS_PER_SECOND = 64;

    private static final int MIN_READ_BYTES = 512;

    final String directory;
    final long totalBytes;
    private final FileTransfers transfers;
    private final NodeEnvironment environment;
    private final String sourceAddress;
    private final FileExport export;
    private final BooleanSupplier cancelled;
    private final int readBytes;
    private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private int nextFileIndex;
    private long nextOffset;
    private @Nullable DiskFile openFile;
    private long unsyncedBytes;
    private final AtomicLong minRoundTripMillis = new AtomicLong(Long.MAX_VALUE);
    private final AtomicLong writtenBytes = new AtomicLong();

    private record PendingRead(ReadExportRequest request, CompletableFuture<ReadExportResponse> response) {}

    FileDownload(FileTransfers transfers, String sourceAddress, FileExport export, BooleanSupplier cancelled) {
        this.transfers = transfers;
        this.sourceAddress = sourceAddress;
        this.export = export;
        this.cancelled = cancelled;
        environment = transfers.environment;
        directory = transfers.createTemporaryPath();
        totalBytes = export.getFilesList().stream()
                .mapToLong(FileExport.File::getSizeBytes)
                .sum();
        long bytesPerSecond = environment.getSettings().get(ClusterSettings.COPY_BYTES_PER_SECOND);
        readBytes = bytesPerSecond == 0
                ? FileTransfers.MAX_READ_BYTES
                : Math.clamp(bytesPerSecond / MIN_READS_PER_SECOND, MIN_READ_BYTES, FileTransfers.MAX_READ_BYTES);
    }

    /** The result completes once all files are durable. No file is open when it completes or fails. */
    CompletableFuture<Boolean> downloadFiles() {
        scheduleStep();
        return result;
    }

    float getProgress() {
        return (float) writtenBytes.get() / Math.max(1, totalBytes);
    }

    private void scheduleStep() {
        environment.getBackgroundExecutor().execute(() -> {
            try {
                writeResponses();
            } catch (DiskException | RpcException | CompletionException e) {
                if (openFile != null) {
                    openFile.close();
                }
                result.completeExceptionally(e);
            }
        });
    }

    private void writeResponses() {
        requestReads();
        while (!pendingReads.isEmpty() && pendingReads.getFirst().response().isDone()) {
            PendingRead read = pendingReads.removeFirst();
            ReadExportResponse response = read.response().join();
            requestReads();
            writeContent(read.request(), response.getContent());
        }
        if (pendingReads.isEmpty()) {
            result.complete(true);
        } else {
            pendingReads.getFirst().response().whenComplete((_, _) -> scheduleStep());
        }
    }

    private void requestReads() {
        if (cancelled.getAsBoolean()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the replica no longer needs the files");
        }
        while (pendingReads.size() < MAX_REQUEST_COUNT && nextFileIndex < export.getFilesCount()) {
            long remainingBytes = export.getFiles(nextFileIndex).getSizeBytes() - nextOffset;
            ReadExportRequest request = ReadExportRequest.newBuilder()
                    .setExportId(export.getExportId())
                    .setFileIndex(nextFileIndex)
                    .setOffset(nextOffset)
                    .setLength((int) Math.min(readBytes, remainingBytes))
                    .build();
            Duration delay = transfers.getRate().reserveReceiving(request.getLength());
            pendingReads.addLast(new PendingRead(request, sendRequest(request, delay, 1)));
            nextOffset += request.getLength();
            if (request.getLength() == remainingBytes) {
                nextFileIndex++;
                nextOffset = 0;
            }
        }
    }

    private CompletableFuture<ReadExportResponse> sendRequest(
            ReadExportRequest request, Duration delay, int attemptNumber) {
        if (delay.isPositive()) {
            return Futures.createDelay(environment.getTimer(), delay)
                    .thenCompose(_ -> sendRequest(request, Duration.ZERO, attemptNumber));
        }
        long sentMillis = environment.getClock().getMonotonicMillis();
        return environment
                .getTransport()
                .call(sourceAddress, FileTransfers.READ_EXPORT, request, READ_TIMEOUT)
                .thenApply(response -> {
                    if (request.getLength() == readBytes) {
                        long roundTripMillis =
                                environment.getClock().getMonotonicMillis() - sentMillis - response.getSourceMillis();
                        transfers
                                .getRate()
                                .getBudget()
                                .recordQueueing(roundTripMillis
                                        - minRoundTripMillis.accumulateAndGet(roundTripMillis, Math::min));
                    }
                    return response;
                })
                .exceptionallyCompose(failure -> attemptNumber == MAX_ATTEMPT_COUNT
                                || cancelled.getAsBoolean()
                                || RpcException.fromFailure(failure).getStatus() == RpcStatus.REJECTED
                        ? CompletableFuture.failedFuture(failure)
                        : sendRequest(request, RetryPolicy.BACKGROUND.getDelay(attemptNumber), attemptNumber + 1));
    }

    private void writeContent(ReadExportRequest request, ByteString content) {
        FileExport.File source = export.getFiles(request.getFileIndex());
        if (content.size() != request.getLength() || source.getPath().contains("..")) {
            throw new RpcException(
                    RpcStatus.INTERNAL,
                    "invalid part of an export: path=" + source.getPath() + " offset=" + request.getOffset()
                            + " length=" + content.size() + " expectedLength=" + request.getLength());
        }
        environment.getDisk().getSpace().requireSpaceForCopy(totalBytes - writtenBytes.get(), "copy a database");
        DiskFile file =
                openFile != null ? openFile : environment.getDisk().openFile(directory + "/" + source.getPath());
        openFile = file;
        file.write(request.getOffset(), content.asReadOnlyByteBuffer());
        unsyncedBytes += content.size();
        boolean complete = request.getOffset() + content.size() == source.getSizeBytes();
        if (complete || unsyncedBytes >= MAX_UNSYNCED_BYTES) {
            file.sync();
            file.dropCachedPages();
            unsyncedBytes = 0;
        }
        if (complete) {
            openFile = null;
            file.close();
        }
        writtenBytes.addAndGet(content.size());
        transfers.receivedBytes.increment(content.size());
    }
}
