package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.Codebook;
import com.worthwise.index.CodebookTrainer;
import com.worthwise.index.StagedComputation;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The passes over one workspace's rows that train a codebook, load an index and rebuild it. Each step of a pass has a
 * snapshot of its own. Methods and callbacks run on the replica's loop, and the steps on {@code executor}.
 *
 * @param onNewAssignments gets the number of vectors of each step whose centroids had to be searched for
 * @param onFailure gets an unexpected exception of a step, on the executor. The pass does not continue
 */
record IndexBuilder(
        ReplicaHandle replica,
        ByteString workspaceKey,
        BuildQueue queue,
        Executor executor,
        BooleanSupplier isCancelled,
        LongConsumer onNewAssignments,
        Consumer<RuntimeException> onFailure) {
    private static final int CHUNKS_PER_STEP = 1 << 12;
    private static final int CHUNKS_PER_SAMPLING_STEP = 1 << 15;

    IndexBuilder withExecutor(Executor otherExecutor) {
        return new IndexBuilder(replica, workspaceKey, queue, otherExecutor, isCancelled, onNewAssignments, onFailure);
    }

    void trainCodebook(CodebookTrainer trainer, Consumer<Codebook> onCompletion) {
        sampleVectors(trainer, workspaceKey.toByteArray(), onCompletion);
    }

    /** {@code onProgress} runs on the executor after each batch. */
    void loadIndex(WorkspaceIndex index, AssignmentSource source, Runnable onProgress, Runnable onCompletion) {
        encodeBatches(
                index,
                source,
                workspaceKey.toByteArray(),
                batch -> {
                    index.loadBatch(batch);
                    onProgress.run();
                },
                onCompletion);
    }

    void rebuildIndex(WorkspaceIndex index, Codebook codebook, Runnable onCompletion) {
        runStep(() -> {
            index.startRebuild(codebook);
            // The vectors that arrive during the pass are in the new lists already, and need no search for their
            // centroids.
            AssignmentSource source =
                    handles -> CompletableFuture.completedFuture(index.findAssignments(codebook, handles));
            continueOnLoop(
                    () -> encodeBatches(index, source, workspaceKey.toByteArray(), index::rebuildBatch, onCompletion));
        });
    }

    void runTask(Runnable task, Runnable onCompletion) {
        runStep(() -> {
            task.run();
            continueOnLoop(onCompletion);
        });
    }

    /** Runs {@code computation} on the executor. Its result may be null. */
    <T extends @Nullable Object> void computeValue(Supplier<T> computation, Consumer<T> onResult) {
        runStep(() -> {
            T value = computation.get();
            continueOnLoop(() -> onResult.accept(value));
        });
    }

    private void sampleVectors(CodebookTrainer trainer, byte[] startKey, Consumer<Codebook> onCompletion) {
        readSnapshot(snapshot -> {
            try (DatabaseReader.Cursor cursor =
                    snapshot.openCursor(VectorTables.VECTORS, startKey, VectorTables.getPrefixEnd(workspaceKey))) {
                for (int count = 0; cursor.advance(); count++) {
                    if (count == CHUNKS_PER_SAMPLING_STEP) {
                        byte[] nextKey = cursor.getKey();
                        continueOnLoop(() -> sampleVectors(trainer, nextKey, onCompletion));
                        return;
                    }
                    trainer.offerCode(cursor.getValue(), VectorRows.CODE_OFFSET);
                }
            }
            runStages(trainer, () -> {
                Codebook codebook = trainer.createCodebook();
                continueOnLoop(() -> onCompletion.accept(codebook));
            });
        });
    }

    private void encodeBatches(
            WorkspaceIndex index,
            AssignmentSource source,
            byte[] startKey,
            Consumer<IndexBatch> consumer,
            Runnable onCompletion) {
        index.discardUnloadedChanges();
        readSnapshot(snapshot -> {
            IndexBatch batch = new IndexBatch(snapshot, workspaceKey, startKey, CHUNKS_PER_STEP, index.getCodebook());
            Runnable onEncoded = () -> {
                consumer.accept(batch);
                long unassignedCount = batch.countUnassignedVectors();
                byte[] nextKey = batch.nextKey;
                continueOnLoop(() -> {
                    onNewAssignments.accept(unassignedCount);
                    if (nextKey == null) {
                        onCompletion.run();
                    } else {
                        encodeBatches(index, source, nextKey, consumer, onCompletion);
                    }
                });
            };
            (batch.vectors.isEmpty() ? AssignmentSource.NONE : source)
                    .findAssignments(batch.listHandles())
                    .thenAccept(assignments -> runStep(() -> {
                        batch.setAssignments(assignments);
                        runStages(batch, () -> runTasks(index.createEncodingTasks(batch), onEncoded));
                    }));
        });
    }

    void readSnapshot(Consumer<DatabaseReader> reader) {
        Database.Snapshot snapshot = replica.getDatabase().createPrefixSnapshot(workspaceKey.toByteArray());
        runStep(() -> {
            try (snapshot) {
                reader.accept(snapshot);
            }
        });
    }

    /** Runs the tasks of each stage in parallel. The last one to finish starts the next stage. */
    void runStages(StagedComputation computation, Runnable onCompletion) {
        List<Runnable> tasks = computation.createNextTasks();
        if (tasks.isEmpty()) {
            onCompletion.run();
        } else {
            runTasks(tasks, () -> runStages(computation, onCompletion));
        }
    }

    private void runTasks(List<Runnable> tasks, Runnable onCompletion) {
        if (tasks.isEmpty()) {
            onCompletion.run();
        }
        AtomicInteger remainingCount = new AtomicInteger(tasks.size());
        for (Runnable task : tasks) {
            runStep(() -> {
                task.run();
                if (remainingCount.decrementAndGet() == 0 && !isCancelled.getAsBoolean()) {
                    onCompletion.run();
                }
            });
        }
    }

    private void runStep(Runnable step) {
        replica.runOnExecutor(executor, () -> {
            queue.recordStartedStep();
            try {
                step.run();
            } catch (DiskException e) {
                replica.reportFailure(e);
            } catch (RuntimeException e) {
                onFailure.accept(e);
            }
        });
    }

    void continueOnLoop(Runnable task) {
        replica.getLoop().execute(() -> {
            if (!isCancelled.getAsBoolean()) {
                task.run();
            }
        });
    }
}
