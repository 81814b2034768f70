package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private final IndexPersistence persistence;
    private final LongSupplier changeCounter;
    private final Runnable readinessListener;
    private final Runnable failureListener;
    private final AtomicInteger passNumber = new AtomicInteger();

    /** True during a pass and the pause after it. */
    private boolean busy;

    private long unsavedCount;

    private long savedChangeCount = IndexPersistence.UNKNOWN_CHANGE_COUNT;

    /** {@code readinessListener} runs when a pass has completed, and when another one may start. {@code failureListener} runs when one cannot write. */
    CheckpointWriter(
            SearchContext context,
            ReplicaHandle replica,
            CheckpointFiles files,
            ByteString workspaceKey,
            IndexPersistence persistence,
            LongSupplier changeCounter,
            Runnable readinessListener,
            Runnable failureListener) {
        this.failureListener = failureListener;
        this.persistence = persistence;
        this.changeCounter = changeCounter;
        this.context = context;
        this.replica = replica;
        this.files = files;
        this.workspaceKey = workspaceKey;
        this.readinessListener = readinessListener;
    }

    void recordUnsavedEntries(long count) {
        unsavedCount += count;
    }

    /** Returns the number of document changes whose removed entries are in no file. */
    long getSavedChangeCount() {
        return savedChangeCount;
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

    /** {@code index} must be loaded, with all entries in the lists of {@code version}, which must be storable. */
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
        Pass pass = new Pass(
                number, index, version, persistence.getStoredVersion(), unsavedCount, changeCounter.getAsLong());
        unsavedCount = 0;
        writePart(pass, 0, 0);
    }

    /** The files of {@code storedVersion} stay until the pass has written those of {@code version}. */
    private record Pass(
            int number,
            WorkspaceIndex index,
            CodebookVersion version,
            @Nullable CodebookVersion storedVersion,
            long savedCount,
            long startChangeCount) {
        List<CheckpointPart> listParts() {
            return CheckpointPart.listParts(version);
        }
    }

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
            failureListener.run();
        } else if (partIndex < pass.listParts().size()) {
            replica.getLoop()
                    .schedule(
                            Duration.ofMillis(sizeBytes / BYTES_PER_MILLISECOND),
                            () -> writePart(pass, partIndex, earlierBytes + sizeBytes));
        } else {
            commitPass(pass, Duration.ofMillis(PAUSE_FACTOR * (earlierBytes + sizeBytes) / BYTES_PER_MILLISECOND));
        }
    }

    /** Stores the codebook of {@code pass} if that is new, and deletes the files of the previous one once that is durable. */
    private void commitPass(Pass pass, Duration pause) {
        boolean newCodebook = persistence.storeCodebook();
        replica.runInBackground(() -> {
            if (newCodebook) {
                replica.getDatabase().flush();
            }
            files.deleteOtherFiles(workspaceKey, listNames(pass.version), () -> pass.number != passNumber.get());
            replica.getLoop().execute(() -> {
                if (pass.number == passNumber.get()) {
                    context.metrics().indexCheckpoints.increment();
                    savedChangeCount = pass.startChangeCount;
                    finishPass(pass.number, pause);
                    readinessListener.run();
                }
            });
        });
    }

    private static List<String> listNames(@Nullable CodebookVersion... versions) {
        return Stream.of(versions)
                .filter(Objects::nonNull)
                .flatMap(version -> CheckpointPart.listParts(version).stream())
                .map(CheckpointPart::name)
                .toList();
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
        CheckpointPart part = pass.listParts().get(partIndex);
        try {
            if (partIndex == 0) {
                // The removals that precede the pass must not be in it.
                pass.index.applyQueue();
                files.deleteOtherFiles(workspaceKey, listNames(pass.version, pass.storedVersion), isCancelled);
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
