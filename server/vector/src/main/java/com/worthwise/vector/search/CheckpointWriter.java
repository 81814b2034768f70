package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the checkpoint of one index recent, in passes that replace its parts one by one while the index changes. Methods run
 * on the replica's loop, except for {@link #cancelPass}.
 */
final class CheckpointWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);

    // A pass is due once an eighth of the entries are unsaved. A restart must encode those, so a large index saves
    // earlier.
    private static final int UNSAVED_DIVISOR = 8;
    private static final int LARGE_UNSAVED_DIVISOR = 48;
    private static final long PREFERRED_UNSAVED_COUNT = 150_000;

    private static final long BYTES_PER_MILLISECOND = 100_000;

    /** The pause after a pass, relative to its paced duration. An import would otherwise keep the disk busy with passes. */
    private static final int PAUSE_FACTOR = 7;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);
    private static final Duration DELETION_POLL_INTERVAL = Duration.ofMillis(100);

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final CheckpointFiles files;
    private final ByteString workspaceKey;
    private final Runnable readinessListener;
    private final AtomicInteger passNumber = new AtomicInteger();

    /** True during a pass and the pause after it. */
    private boolean busy;

    private long unsavedCount;

    /** False only if no document has changed since the start of a pass that completed. */
    private boolean mayHoldRemovedEntries = true;

    private long changeCount;

    /** {@code readinessListener} runs when another pass may start. */
    CheckpointWriter(
            SearchContext context,
            ReplicaHandle replica,
            CheckpointFiles files,
            ByteString workspaceKey,
            Runnable readinessListener) {
        this.context = context;
        this.replica = replica;
        this.files = files;
        this.workspaceKey = workspaceKey;
        this.readinessListener = readinessListener;
    }

    void recordUnsavedEntries(long count) {
        unsavedCount += count;
    }

    void recordDocumentChange() {
        changeCount++;
        mayHoldRemovedEntries = true;
    }

    boolean mayHoldRemovedEntries() {
        return mayHoldRemovedEntries;
    }

    /** Call it before the files are deleted or the codebook is replaced. The next pass is then due at once. */
    void discardCheckpoint() {
        cancelPass();
        unsavedCount = Integer.MAX_VALUE;
        finishPass(passNumber.get(), Duration.ZERO);
    }

    /** Thread-safe. */
    void cancelPass() {
        passNumber.incrementAndGet();
    }

    /** {@code index} must be loaded, with all entries in the lists of {@code version}, which must be stored. */
    void startPassIfDue(WorkspaceIndex index, CodebookVersion version) {
        long entryCount = index.getStatistics().entryCount();
        long maxUnsavedCount =
                Math.clamp(PREFERRED_UNSAVED_COUNT, entryCount / LARGE_UNSAVED_DIVISOR, entryCount / UNSAVED_DIVISOR);
        if (busy || unsavedCount <= maxUnsavedCount) {
            return;
        }
        busy = true;
        int number = passNumber.incrementAndGet();
        if (files.hasPendingDeletion()) {
            finishPass(number, DELETION_POLL_INTERVAL);
            return;
        }
        Pass pass = new Pass(number, index, CheckpointPart.listParts(version), unsavedCount, changeCount);
        unsavedCount = 0;
        writePart(pass, 0, 0);
    }

    private record Pass(
            int number, WorkspaceIndex index, List<CheckpointPart> parts, long savedCount, long startChangeCount) {}

    private void writePart(Pass pass, int partIndex, long writtenBytes) {
        replica.runInBackground(() -> {
            long sizeBytes = tryWritePart(pass, partIndex);
            replica.getLoop().execute(() -> continuePass(pass, partIndex + 1, writtenBytes, sizeBytes));
        });
    }

    private void continuePass(Pass pass, int partIndex, long earlierBytes, long sizeBytes) {
        if (pass.number != passNumber.get()) {
            return;
        }
        if (sizeBytes < 0) {
            unsavedCount += pass.savedCount;
            finishPass(pass.number, RETRY_DELAY);
        } else if (partIndex < pass.parts.size()) {
            replica.getLoop()
                    .schedule(
                            Duration.ofMillis(sizeBytes / BYTES_PER_MILLISECOND),
                            () -> writePart(pass, partIndex, earlierBytes + sizeBytes));
        } else {
            context.metrics().indexCheckpoints.increment();
            mayHoldRemovedEntries = changeCount != pass.startChangeCount;
            finishPass(
                    pass.number, Duration.ofMillis(PAUSE_FACTOR * (earlierBytes + sizeBytes) / BYTES_PER_MILLISECOND));
        }
    }

    private void finishPass(int number, Duration pause) {
        replica.getLoop().schedule(pause, () -> {
            if (number == passNumber.get()) {
                busy = false;
                readinessListener.run();
            }
        });
    }

    /** Returns the size of the file, or -1. The checkpoint is derived data, so no failure affects the replica. It blocks. */
    private long tryWritePart(Pass pass, int partIndex) {
        BooleanSupplier isCancelled = () -> pass.number != passNumber.get();
        CheckpointPart part = pass.parts.get(partIndex);
        List<String> names = pass.parts.stream().map(CheckpointPart::name).toList();
        try {
            if (partIndex == 0) {
                // The removals that precede the pass must not be in it.
                pass.index.applyQueue();
                files.deleteOtherFiles(workspaceKey, names, isCancelled);
            }
            if (!files.disk
                    .getSpace()
                    .hasSpaceForCopy(pass.index.getStatistics().size().nativeBytes())) {
                return -1;
            }
            long sizeBytes;
            try (DiskFile file = files.createFile(workspaceKey, isCancelled)) {
                sizeBytes = file == null ? -1 : part.writeLists(pass.index, file, isCancelled);
            }
            if (sizeBytes >= 0) {
                files.commitFile(workspaceKey, part.name(), isCancelled);
                context.metrics().indexCheckpointBytes.increment((double) sizeBytes);
            }
            return sizeBytes;
        } catch (DiskException e) {
            LOGGER.warn(
                    "cannot write the checkpoint of an index: replicaId={} cause={}",
                    replica.getReplicaId(),
                    e.getMessage());
            return -1;
        }
    }
}
