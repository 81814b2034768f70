package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Uploads one base or increment of a replica. No manifest refers to its objects before all of them are durable. */
final class ChainExport {
    private static final int OBJECT_BYTES = 2 << 20;

    /** An increment is late once its reads have taken this long, and two intervals. Uploads do not count, so no bucket delays a write. */
    private static final Duration MAX_READ_TIME = Duration.ofSeconds(20);

    private final Bucket bucket;
    private final BackupJob.Export request;
    private final LongFunction<Duration> basePacer;
    private final LongConsumer progress;
    private final NodeEnvironment environment;
    private final Clock clock;
    private final Duration interval;
    private final List<ObjectReference> objects = new ArrayList<>();
    private long totalBytes;
    private long throughVersion;
    private boolean readFailed;

    /** The time that the reads of the objects have taken, with their waits for a thread. */
    private long readMillis;

    /** When the latest reader was opened. */
    private long openMillis;

    /**
     * @param basePacer returns the delay of an upload of that many bytes for a base
     * @param progress gets the size of each uploaded object
     * @param interval the time between increments
     */
    ChainExport(
            Bucket bucket,
            BackupJob.Export request,
            LongFunction<Duration> basePacer,
            LongConsumer progress,
            NodeEnvironment environment,
            Duration interval) {
        this.bucket = bucket;
        this.request = request;
        this.basePacer = basePacer;
        this.progress = progress;
        this.environment = environment;
        clock = environment.getClock();
        this.interval = interval;
    }

    /**
     * Returns the new chain without its times, or nothing if the previous one cannot be continued. A journal can discard the
     * records that an increment is reading, and the second attempt then reads the replica.
     */
    CompletableFuture<Optional<ObjectChain>> exportReplica(BackupReplica replica) {
        return runAttempt(replica)
                .exceptionallyCompose(failure -> readFailed && request.hasPrevious()
                        ? runAttempt(replica)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Returns true if {@code base}, the result of an earlier export, still has its objects and the replica's history. */
    CompletableFuture<Boolean> isReusable(BackupReplica replica, ObjectChain base) {
        return Chains.requireObjects(bucket, base.getObjectsList(), _ -> true)
                .thenCompose(_ -> openReader(() -> replica.openCatchUp(base)))
                .thenApply(reader -> {
                    reader.ifPresent(unused -> bucket.executor().execute(unused::close));
                    return reader.isPresent();
                })
                .exceptionally(failure -> {
                    if (!Tasks.isRejection(failure)) {
                        throw RpcException.fromFailure(failure);
                    }
                    return false;
                });
    }

    private CompletableFuture<Optional<ObjectChain>> runAttempt(BackupReplica replica) {
        objects.clear();
        objects.addAll(request.getPrevious().getObjectsList());
        totalBytes = request.getPrevious().getTotalBytes();
        boolean isBase = !request.hasPrevious();
        return bucket.tasks()
                .runStep(() -> replica.prepareExport().thenApply(_ -> true))
                .thenCompose(_ -> openReader(() -> replica.openExport(isBase ? null : request.getPrevious())))
                .thenCompose(reader -> reader.isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : uploadBlocks(reader.get(), isBase ? basePacer : _ -> Duration.ZERO)
                                .thenCompose(chain -> isBase
                                        ? catchUp(replica, chain, Long.MAX_VALUE)
                                        : CompletableFuture.completedFuture(chain))
                                .thenApply(Optional::of));
    }

    /**
     * Appends the changes since the snapshot of {@code base}, until that takes one interval or no longer gets faster. The first
     * increment of the new chain replaces one of the old chain, so it would otherwise delay the restore points by their upload.
     */
    private CompletableFuture<ObjectChain> catchUp(BackupReplica replica, ObjectChain base, long maxElapsedMillis) {
        long elapsedMillis = clock.getMonotonicMillis() - openMillis;
        if (elapsedMillis <= interval.toMillis() || elapsedMillis > maxElapsedMillis) {
            return CompletableFuture.completedFuture(base);
        }
        return openReader(() -> replica.openCatchUp(base)).thenCompose(reader -> {
            // The version of vectors does not advance during a large backlog, and all of them would be uploaded again.
            if (reader.isEmpty() || reader.get().describeChain().getVersion() == base.getVersion()) {
                reader.ifPresent(unused -> bucket.executor().execute(unused::close));
                return CompletableFuture.completedFuture(base);
            }
            return uploadBlocks(reader.get(), _ -> Duration.ZERO)
                    // The base is complete without these changes.
                    .exceptionallyCompose(failure -> readFailed
                            ? CompletableFuture.completedFuture(base)
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(chain -> readFailed
                            ? CompletableFuture.completedFuture(chain)
                            : catchUp(replica, chain, elapsedMillis * 9 / 10));
        });
    }

    private CompletableFuture<Optional<BackupReplica.BlockReader>> openReader(
            Supplier<Optional<BackupReplica.BlockReader>> opener) {
        openMillis = clock.getMonotonicMillis();
        return bucket.runOnExecutor(opener);
    }

    private CompletableFuture<ObjectChain> uploadBlocks(
            BackupReplica.BlockReader reader, LongFunction<Duration> pacer) {
        // A reader that has taken a later snapshot continues beyond this version, and must overtake the writes.
        long pacedVersion = reader.describeChain().getVersion();
        return bucket.tasks()
                .repeatStep(() -> readNextObject(reader)
                        .thenCompose(object -> object.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : uploadObject(
                                        object,
                                        throughVersion > pacedVersion ? Duration.ZERO : pacer.apply(object.size()))))
                .thenApply(_ -> reader.describeChain().toBuilder()
                        .addAllObjects(objects)
                        .setTotalBytes(totalBytes)
                        .setBaseBytes(
                                request.hasPrevious() ? request.getPrevious().getBaseBytes() : totalBytes)
                        .build())
                .whenComplete((_, _) -> bucket.executor().execute(reader::close));
    }

    private CompletableFuture<ByteString> readNextObject(BackupReplica.BlockReader reader) {
        long startMillis = clock.getMonotonicMillis();
        return bucket.runOnExecutor(() -> readObject(reader)).whenComplete((_, failure) -> {
            readFailed = failure != null;
            readMillis += clock.getMonotonicMillis() - startMillis;
            if (request.hasPrevious() && readMillis > Math.max(MAX_READ_TIME.toMillis(), 2 * interval.toMillis())) {
                environment.reportLateWork();
            }
        });
    }

    /** Concatenated messages parse as one, so the object needs no array of its size, which G1 would treat as humongous. */
    private ByteString readObject(BackupReplica.BlockReader reader) {
        ByteString object = ByteString.EMPTY;
        while (object.size() < OBJECT_BYTES) {
            DataBlock block = reader.readBlock();
            if (block == null) {
                break;
            }
            object = object.concat(encodeBlock(block));
            throughVersion = block.getThroughVersion();
        }
        return object;
    }

    /** Returns a {@link DataObject} with {@code block}, without a copy of its rows. */
    private static ByteString encodeBlock(DataBlock block) {
        ByteString versions = block.toBuilder().clearRows().build().toByteString();
        return encodeField(
                DataObject.BLOCKS_FIELD_NUMBER,
                versions.concat(encodeField(DataBlock.ROWS_FIELD_NUMBER, block.getRows())));
    }

    private static ByteString encodeField(int fieldNumber, ByteString value) {
        byte[] prefix = new byte[CodedOutputStream.computeBytesSize(fieldNumber, value) - value.size()];
        CodedOutputStream output = CodedOutputStream.newInstance(prefix);
        try {
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(value.size());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UnsafeByteOperations.unsafeWrap(prefix).concat(value);
    }

    private CompletableFuture<Boolean> uploadObject(ByteString object, Duration delay) {
        return bucket.tasks()
                .waitFor(delay)
                .thenCompose(_ -> bucket.writeObject(request.getSequence(), object))
                .thenCompose(written -> {
                    totalBytes += written.getSizeBytes();
                    progress.accept(written.getSizeBytes());
                    return Chains.appendObject(
                            bucket,
                            objects,
                            written.toBuilder()
                                    .setThroughVersion(throughVersion)
                                    .build());
                });
    }
}
