package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.StagedComputation;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Loads one index from its checkpoint. The document rows decide which entries it has and who may read them, so the checkpoint
 * can be older or newer than the rows.
 *
 * <ol>
 *   <li>It loads the documents in key order. Each stored vector becomes an expected entry.
 *   <li>It restores the expected entries from the parts of primary lists, and then from those of secondary lists.
 *   <li>It reads and encodes the vectors of the entries that are still expected.
 * </ol>
 */
final class CheckpointLoader implements StagedComputation {
    private static final int FIRST_STEP_CHUNK_COUNT = 1 << 11;
    private static final int ENCODED_COUNT_PER_STAGE = 1 << 14;
    private static final int ENCODED_COUNT_PER_TASK = 256;

    private enum Stage {
        PRIMARY_LISTS,
        SECONDARY_LISTS,
        UNSAVED_ENTRIES
    }

    private final IndexBuilder builder;
    private final CheckpointFiles files;
    private final ByteString workspaceKey;
    private final WorkspaceIndex index;
    private final List<CheckpointPart> parts;
    private final AtomicLong encodedCount = new AtomicLong();
    private volatile @Nullable DiskException damage;
    private volatile boolean planeComplete = true;

    // Only createNextTasks uses them.
    private Stage stage = Stage.PRIMARY_LISTS;
    private int nextDocumentId;

    CheckpointLoader(IndexBuilder builder, CheckpointFiles files, WorkspaceIndex index, CodebookVersion version) {
        this.builder = builder;
        this.files = files;
        workspaceKey = builder.workspaceKey();
        this.index = index;
        parts = CheckpointPart.listParts(version);
    }

    /** Returns true if the workspace has every part of a checkpoint by the codebook of {@code version}. It blocks. */
    static boolean hasCheckpoint(CheckpointFiles files, ByteString workspaceKey, CodebookVersion version) {
        List<String> names = files.listNames(workspaceKey);
        return CheckpointPart.listParts(version).stream().allMatch(part -> names.contains(part.name()));
    }

    /**
     * Call it on the replica's loop, where {@code onEnd} runs too. The index is then loaded unless {@link #getDamage} is set.
     * {@code onProgress} runs on the executor.
     */
    void startLoad(Runnable onProgress, Runnable onEnd) {
        loadDocuments(
                List.of(workspaceKey.toByteArray(), VectorTables.getPrefixEnd(workspaceKey)),
                FIRST_STEP_CHUNK_COUNT,
                onProgress,
                onEnd);
    }

    /** Returns the reason for which a part could not be read, or null. */
    @Nullable
    DiskException getDamage() {
        return damage;
    }

    /** Returns false if the checkpoint was written while the index lacked its first residual plane. */
    boolean isPlaneComplete() {
        return planeComplete;
    }

    private record ParsedBatch(DocumentBatch batch, ParsedDocument[] documents) {}

    /** Reads the ranges between {@code bounds} in parallel. One task takes all their snapshots, so those are equal. */
    private void loadDocuments(List<byte[]> bounds, int maxChunkCount, Runnable onProgress, Runnable onEnd) {
        index.discardUnloadedChanges();
        ParsedBatch[] batches = new ParsedBatch[bounds.size() - 1];
        AtomicInteger remainingCount = new AtomicInteger(batches.length);
        for (int range = 0; range < batches.length; range++) {
            int rangeIndex = range;
            builder.readSnapshot(snapshot -> {
                DocumentBatch batch = new DocumentBatch(
                        snapshot, workspaceKey, bounds.get(rangeIndex), bounds.get(rangeIndex + 1), maxChunkCount);
                batches[rangeIndex] = new ParsedBatch(
                        batch,
                        batch.rows.stream()
                                .map(row -> new ParsedDocument(row.getKey(), row.getValue()))
                                .toArray(ParsedDocument[]::new));
                if (remainingCount.decrementAndGet() == 0) {
                    addBatches(bounds, batches, onProgress, onEnd);
                }
            });
        }
    }

    /** Adds {@code batches} up to the first that has not reached the end of its range, and starts the next step. */
    private void addBatches(List<byte[]> bounds, ParsedBatch[] batches, Runnable onProgress, Runnable onEnd) {
        long chunkCount = 0;
        int batchCount = 0;
        byte[] nextKey;
        do {
            ParsedBatch parsed = batches[batchCount++];
            index.expectDocuments(parsed.batch, parsed.documents);
            for (ParsedDocument document : parsed.documents) {
                chunkCount += Math.max(1, document.entryTags.length);
            }
            nextKey = parsed.batch.nextKey;
        } while (batchCount < batches.length && Arrays.equals(nextKey, bounds.get(batchCount)));
        // Not between the batches, where it would drop the changes that the later ones lack.
        index.applyLoadedChanges();
        onProgress.run();
        if (nextKey == null) {
            builder.runStages(this, () -> finishLoad(onEnd));
            return;
        }
        List<Map.Entry<byte[], byte[]>> firstRows = batches[0].batch.rows;
        List<byte[]> nextBounds = DocumentRanges.listBounds(
                workspaceKey,
                firstRows.isEmpty() ? bounds.getFirst() : firstRows.getFirst().getKey(),
                nextKey,
                chunkCount);
        builder.continueOnLoop(() -> loadDocuments(nextBounds, 2 * DocumentRanges.CHUNKS_PER_RANGE, onProgress, onEnd));
    }

    private void finishLoad(Runnable onEnd) {
        if (damage == null) {
            index.finishRestore();
        }
        builder.continueOnLoop(() -> {
            builder.onNewAssignments().accept(encodedCount.get());
            onEnd.run();
        });
    }

    @Override
    public List<Runnable> createNextTasks() {
        if (damage != null) {
            return List.of();
        }
        return switch (stage) {
            case PRIMARY_LISTS -> {
                stage = Stage.SECONDARY_LISTS;
                yield createReadTasks(true);
            }
            case SECONDARY_LISTS -> {
                stage = Stage.UNSAVED_ENTRIES;
                yield createReadTasks(false);
            }
            case UNSAVED_ENTRIES -> createEncodingTasks();
        };
    }

    private List<Runnable> createReadTasks(boolean primary) {
        return parts.stream()
                .filter(part -> part.primary() == primary)
                .<Runnable>map(part -> () -> readPart(part))
                .toList();
    }

    private void readPart(CheckpointPart part) {
        if (damage != null || builder.isCancelled().getAsBoolean()) {
            return;
        }
        try (DiskFile file = files.openFile(workspaceKey, part.name())) {
            if (file == null) {
                throw new DiskException(DiskException.Kind.CORRUPT, "a part was deleted: name=" + part.name(), null);
            }
            if (!part.readLists(index, files.disk, file)) {
                planeComplete = false;
            }
        } catch (DiskException e) {
            damage = e;
        }
        index.applyQueue();
    }

    private List<Runnable> createEncodingTasks() {
        ChunkHandles handles = new ChunkHandles();
        nextDocumentId = index.listExpectedChunks(nextDocumentId, ENCODED_COUNT_PER_STAGE, handles);
        long[] documentHashes = handles.documentHashes().toLongArray();
        int[] chunkTags = handles.chunkTags().toIntArray();
        return StagedComputation.divideRange(Math.ceilDiv(chunkTags.length, ENCODED_COUNT_PER_TASK), 1, task -> {
            int start = task * ENCODED_COUNT_PER_TASK;
            encodeChunks(((ChunkReader) builder.replica().getDatabase())
                    .readChunks(
                            workspaceKey,
                            documentHashes,
                            chunkTags,
                            start,
                            Math.min(chunkTags.length, start + ENCODED_COUNT_PER_TASK)));
        });
    }

    private void encodeChunks(List<StoredChunk> chunks) {
        List<Map.Entry<byte[], EncodedEntry>> entries = new ArrayList<>(chunks.size());
        for (StoredChunk chunk : chunks) {
            entries.add(Map.entry(
                    VectorRows.createKey(chunk.documentKey(), chunk.hash()),
                    index.getCodebook().encodeEntry(chunk.code(), 0)));
        }
        encodedCount.addAndGet(entries.size());
        index.addExpectedEntries(entries);
    }
}
