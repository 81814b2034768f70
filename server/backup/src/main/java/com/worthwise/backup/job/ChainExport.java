package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Uploads one base or increment of a replica. No manifest refers to its objects before all of them are durable. */
final class ChainExport {
    private static final int OBJECT_BYTES = 2 << 20;

    private final Bucket bucket;
    private final BackupJob.Export request;
    private final LongFunction<Duration> basePacer;
    private final List<ObjectReference> objects;
    private long totalBytes;
    private long throughVersion;

    /** {@code basePacer} returns the delay of an upload of that many bytes for a base. */
    ChainExport(Bucket bucket, BackupJob.Export request, LongFunction<Duration> basePacer) {
        this.bucket = bucket;
        this.request = request;
        this.basePacer = basePacer;
        objects = new ArrayList<>(request.getPrevious().getObjectsList());
        totalBytes = request.getPrevious().getTotalBytes();
    }

    /** Returns the new chain without its times, or nothing if the previous one cannot be continued. */
    CompletableFuture<Optional<ObjectChain>> exportReplica(BackupReplica replica) {
        return bucket.tasks()
                .runStep(() -> replica.prepareExport().thenApply(_ -> true))
                .thenCompose(_ -> bucket.runOnExecutor(
                        () -> replica.openExport(request.hasPrevious() ? request.getPrevious() : null)))
                .thenCompose(reader -> reader.isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : uploadBlocks(reader.get()).thenApply(Optional::of));
    }

    private CompletableFuture<ObjectChain> uploadBlocks(BackupReplica.BlockReader reader) {
        return bucket.tasks()
                .repeatStep(() -> bucket.runOnExecutor(() -> readObject(reader))
                        .thenCompose(object ->
                                object.isEmpty() ? CompletableFuture.completedFuture(false) : uploadObject(object)))
                .thenApply(_ -> reader.describeChain().toBuilder()
                        .addAllObjects(objects)
                        .setTotalBytes(totalBytes)
                        .setBaseBytes(
                                request.hasPrevious() ? request.getPrevious().getBaseBytes() : totalBytes)
                        .build())
                .whenComplete((_, _) -> bucket.executor().execute(reader::close));
    }

    /** Concatenated messages parse as one, so the object needs no array of its size, which G1 would treat as humongous. */
    private ByteString readObject(BackupReplica.BlockReader reader) {
        ByteString object = ByteString.EMPTY;
        while (object.size() < OBJECT_BYTES) {
            DataBlock block = reader.readBlock();
            if (block == null) {
                break;
            }
            object = object.concat(
                    DataObject.newBuilder().addBlocks(block).build().toByteString());
            throughVersion = block.getThroughVersion();
        }
        return object;
    }

    private CompletableFuture<Boolean> uploadObject(ByteString object) {
        return bucket.tasks()
                .waitFor(request.hasPrevious() ? Duration.ZERO : basePacer.apply(object.size()))
                .thenCompose(_ -> bucket.writeObject(request.getSequence(), object))
                .thenCompose(written -> {
                    totalBytes += written.getSizeBytes();
                    return Chains.appendObject(
                            bucket,
                            objects,
                            written.toBuilder()
                                    .setThroughVersion(throughVersion)
                                    .build());
                });
    }
}
