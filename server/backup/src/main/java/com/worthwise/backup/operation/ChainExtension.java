package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.continuous.ManifestClaim;
import com.worthwise.backup.job.BackupContext;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.protocol.message.ReadUnappliedBlockRequest;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a restore point in which a partition's chain also has the last entries of its only member, whose log has a gap before them. */
record ChainExtension(BackupContext context, Bucket bucket, SurvivorHistory survivor) {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Completes with false, and changes no restore point, if the entries after {@code chain} are no increment of it. */
    CompletableFuture<Boolean> extendChain(ObjectChain chain) {
        return bucket.tasks()
                .retryStep(
                        MAX_ATTEMPT_COUNT,
                        () -> bucket.readNewestManifest().thenCompose(newest -> {
                            int index = newest.getPartitionsList().indexOf(chain);
                            if (index < 0
                                    && newest.getPartitionsList().stream()
                                            .anyMatch(other -> other.getRange().equals(chain.getRange()))) {
                                // An attempt whose response was lost can have extended it, so the comparison must be
                                // repeated.
                                throw Tasks.createRejection("its newest restore point has changed");
                            }
                            if (index < 0 || newest.getRestoredSequence() != 0) {
                                return CompletableFuture.completedFuture(false);
                            }
                            ObjectChain.Builder extended = chain.toBuilder()
                                    .setVersionWriterId(getLastWrites().getWriterId());
                            List<ObjectReference> objects = new ArrayList<>(chain.getObjectsList());
                            return bucket.tasks()
                                    .repeatStep(() -> appendBlock(newest.getSequence(), extended, objects))
                                    .thenCompose(_ -> extended.getVersion()
                                                    == getLastWrites().getLastVersion()
                                            ? writeManifest(newest.toBuilder()
                                                    .setPartitions(
                                                            index,
                                                            extended.clearObjects()
                                                                    .addAllObjects(objects))
                                                    .build())
                                            : CompletableFuture.completedFuture(false));
                        }));
    }

    private SurvivorHistory.Writes getLastWrites() {
        return survivor.getUnappliedWritesList().getLast();
    }

    /** Completes with false if there is no further block. */
    private CompletableFuture<Boolean> appendBlock(
            long sequence, ObjectChain.Builder chain, List<ObjectReference> objects) {
        Tasks tasks = bucket.tasks();
        ReadUnappliedBlockRequest request = ReadUnappliedBlockRequest.newBuilder()
                .setPartitionId(survivor.getLocation().getPartitionId())
                .setAfterVersion(chain.getVersion())
                .build();
        return tasks.<DataBlock>runStep(() -> context.getNode()
                        .environment()
                        .getTransport()
                        .call(
                                survivor.getSoleMemberAddress(),
                                BackupMethods.READ_UNAPPLIED_BLOCK,
                                request,
                                READ_TIMEOUT))
                .thenCompose(block -> block.getThroughVersion() == 0
                        ? CompletableFuture.completedFuture(false)
                        : bucket.writeObject(
                                        sequence,
                                        DataObject.newBuilder()
                                                .addBlocks(block)
                                                .build()
                                                .toByteString())
                                .thenCompose(object -> {
                                    chain.setVersion(block.getThroughVersion())
                                            .setTotalBytes(chain.getTotalBytes() + object.getSizeBytes());
                                    return Chains.appendObject(
                                            bucket,
                                            objects,
                                            object.toBuilder()
                                                    .setThroughVersion(block.getThroughVersion())
                                                    .build());
                                }));
    }

    /** Retention can delete the new objects unless the very next manifest has them, so a lost race repeats the upload. */
    private CompletableFuture<Boolean> writeManifest(BackupManifest changed) {
        return new ManifestClaim(context, bucket, context.getNode().timeline().getBucketTimeline())
                .offerClaim(changed, 0)
                .thenCompose(_ -> bucket.readManifest(changed.getSequence() + 1))
                .thenApply(written -> {
                    if (!written.getPartitionsList().equals(changed.getPartitionsList())) {
                        throw new RpcException(
                                RpcStatus.UNAVAILABLE,
                                "a restore point was written during the upload of the replica's last entries");
                    }
                    return true;
                });
    }
}
