package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.ObjectPipeline;
import com.worthwise.backup.task.Tasks;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.runtime.rpc.RpcException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The jobs that read objects in one pass. */
public final class ReadJobs {
    /** The most workspaces that one search for deletions returns. */
    public static final int MAX_DELETION_COUNT = 1000;

    /** The blocks that a replica gets at once, which a partition appends as one log entry. */
    private static final int LOAD_BYTES = 1 << 20;

    private static final int CHECK_CONCURRENCY = 3;

    private ReadJobs() {}

    static CompletableFuture<?> loadChain(
            Bucket bucket, BackupJob.Load load, BackupReplica replica, LongConsumer progress) {
        long loadedVersion = replica.prepareLoad(load);
        return Chains.listDataObjects(
                        bucket, load.getChain().getObjectsList(), object -> object.getThroughVersion() > loadedVersion)
                .thenCompose(objects -> ObjectPipeline.consumeObjects(
                        bucket,
                        objects,
                        progress,
                        object -> bucket.tasks()
                                .runForEach(
                                        divideObject(object),
                                        1,
                                        blocks -> bucket.tasks()
                                                .runWithTimeout(() -> CompletableFuture.completedFuture(blocks)
                                                        .thenComposeAsync(
                                                                _ -> replica.loadBlocks(load, blocks),
                                                                bucket.executor())))))
                .thenCompose(_ -> bucket.tasks().runWithTimeout(replica::finishLoad));
    }

    private static List<DataObject> divideObject(DataObject object) {
        List<DataObject> parts = new ArrayList<>();
        for (DataBlock block : object.getBlocksList()) {
            boolean startsPart =
                    parts.isEmpty() || parts.getLast().getSerializedSize() + block.getSerializedSize() > LOAD_BYTES;
            DataObject.Builder part = startsPart ? DataObject.newBuilder() : parts.removeLast().toBuilder();
            parts.add(part.addBlocks(block).build());
        }
        return parts;
    }

    /** Returns a message for each of {@code objects} that is missing or damaged. */
    public static CompletableFuture<List<String>> checkObjects(Bucket bucket, List<ObjectReference> objects) {
        List<String> problems = new ArrayList<>();
        return bucket.tasks()
                .runForEach(
                        objects,
                        CHECK_CONCURRENCY,
                        object -> recordRejection(bucket.readObject(object, Empty.parser()), problems::add))
                .thenApply(_ -> problems);
    }

    /** Completes with true after {@code read}, and passes its rejection to {@code problems}. Any other failure remains one. */
    public static CompletableFuture<Boolean> recordRejection(CompletableFuture<?> read, Consumer<String> problems) {
        return read.thenApply(_ -> true).exceptionally(failure -> {
            if (!Tasks.isRejection(failure)) {
                throw RpcException.fromFailure(failure);
            }
            problems.accept(Tasks.describeFailure(failure));
            return true;
        });
    }

    /** Returns the keys of the workspaces that were deleted after the version of {@code request}. */
    static CompletableFuture<Set<ByteString>> findDeletions(Bucket bucket, BackupJob.FindDeletions request) {
        Set<ByteString> keys = new LinkedHashSet<>();
        return Chains.listDataObjects(
                        bucket,
                        request.getChain().getObjectsList(),
                        object -> object.getThroughVersion() > request.getAfterVersion())
                .thenCompose(objects -> ObjectPipeline.consumeObjects(
                        bucket,
                        objects,
                        _ -> {},
                        object -> bucket.runOnExecutor(() -> {
                            for (DataBlock block : object.getBlocksList()) {
                                for (CopyBatch.Workspace workspace : LogTables.parseMessage(
                                                CopyBatch.parser(), block.getRows())
                                        .getWorkspacesList()) {
                                    if (workspace.getRow().getDeletedVersion() > request.getAfterVersion()
                                            && keys.size() < MAX_DELETION_COUNT
                                            && KeyRanges.containsKey(
                                                    request.getChain().getRange(), workspace.getKey())) {
                                        keys.add(ByteString.copyFrom(
                                                workspace.getKey().toByteArray()));
                                    }
                                }
                            }
                            return true;
                        })))
                .thenApply(_ -> keys);
    }
}
