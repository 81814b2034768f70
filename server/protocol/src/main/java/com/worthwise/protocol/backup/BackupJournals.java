package com.worthwise.protocol.backup;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The {@link BackupJournal}s of one node: their limits, their files and their erasure. Thread-safe. */
public final class BackupJournals {
    /** A start deletes it, by its suffix. */
    public static final String DIRECTORY = "backup-journals.tmp";

    /** The chunks that wait for the disk. Each recording journal also has one buffer. */
    private static final long MAX_MEMORY_BYTES = 16 << 20;

    /** About five minutes of a node's share of the peak. */
    private static final long MAX_TOTAL_BYTES = 2L << 30;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_EXPORT_WAIT = Duration.ofSeconds(30);

    /** An erasure waits for the exports for at most this share of {@code erasure.max_delay}. */
    private static final int EXPORT_WAIT_DIVISOR = 8;

    final AtomicLong memoryBytes = new AtomicLong();
    final AtomicLong totalBytes = new AtomicLong();

    final Counter misses;

    private final NodeEnvironment environment;
    private final List<BackupJournal> journals = new CopyOnWriteArrayList<>();
    private final AtomicLong segmentCount = new AtomicLong();
    private final Queue<Runnable> fileTasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedTaskCount = new AtomicInteger();

    /** Confined to the file tasks. It is empty unless a deletion has failed. */
    private final Queue<String> undeletedPaths = new ArrayDeque<>();

    public BackupJournals(NodeEnvironment environment) {
        this.environment = environment;
        misses = Counter.builder("worthwise.backup.journal.misses")
                .description(
                        "Increments of the backup that had to read their replica, because its journal lacked changes")
                .register(environment.getMeterRegistry());
    }

    /** The caller closes the result. */
    public BackupJournal createJournal() {
        BackupJournal journal = new BackupJournal(this);
        journals.add(journal);
        return journal;
    }

    /**
     * Completes once no file has a record that has expired or was discarded. It waits for the next exports, which would otherwise
     * read their replicas, and stops the journals whose export is late.
     */
    public CompletableFuture<?> eraseExpiredRecords() {
        if (segmentCount.get() == 0) {
            return CompletableFuture.completedFuture(true);
        }
        Duration maxDelay = environment.getSettings().get(ClusterSettings.ERASURE_MAX_DELAY);
        return Futures.pollCondition(
                        environment.getTimer(),
                        POLL_INTERVAL,
                        Collections.min(List.of(MAX_EXPORT_WAIT, maxDelay.dividedBy(EXPORT_WAIT_DIVISOR))),
                        () -> journals.stream().noneMatch(this::awaitsExport))
                .thenCompose(_ -> {
                    journals.stream().filter(BackupJournal::hasExpiredRecords).forEach(BackupJournal::stopRecording);
                    return CompletableFuture.runAsync(this::deleteObsoleteFiles, this::submitFileTask);
                });
    }

    /** The journal of a replica that is no longer the source of its chain gets no further export. */
    private boolean awaitsExport(BackupJournal journal) {
        return journal.hasExpiredRecords()
                && getMonotonicMillis() - journal.getLastExportMillis() < MAX_EXPORT_WAIT.toMillis();
    }

    long getMonotonicMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    void removeJournal(BackupJournal journal) {
        journals.remove(journal);
    }

    JournalSegment createSegment(BackupJournal journal, long afterPosition) {
        return new JournalSegment(this, journal, DIRECTORY + "/" + segmentCount.incrementAndGet(), afterPosition);
    }

    boolean hasFreeMemory() {
        return memoryBytes.get() < MAX_MEMORY_BYTES;
    }

    /** Runs {@code task} in the background, after all earlier ones. */
    void submitFileTask(Runnable task) {
        fileTasks.add(task);
        if (unfinishedTaskCount.getAndIncrement() == 0) {
            environment.getBackgroundExecutor().execute(() -> {
                do {
                    fileTasks.remove().run();
                } while (unfinishedTaskCount.decrementAndGet() > 0);
            });
        }
    }

    /** Throws NO_SPACE unless the disk can spare {@code sizeBytes}. Above the limit of all journals, it stops the largest. */
    void requireSpace(long sizeBytes) {
        environment.getDisk().getSpace().requireSpaceForCopy(sizeBytes, "write the backup's journal");
        if (totalBytes.get() > MAX_TOTAL_BYTES) {
            journals.stream()
                    .max(Comparator.comparingLong(BackupJournal::getSizeBytes))
                    .ifPresent(BackupJournal::stopRecording);
        }
    }

    DiskFile openFile(String path) {
        return environment.getDisk().openFile(path);
    }

    void deleteFile(@Nullable DiskFile file, String path) {
        undeletedPaths.add(path);
        try {
            if (file != null) {
                file.close();
            }
            deleteObsoleteFiles();
        } catch (DiskException _) {
            // The next deletion or erasure retries it, and an erasure reports the failure.
        }
    }

    private void deleteObsoleteFiles() {
        while (!undeletedPaths.isEmpty()) {
            environment.getDisk().deletePath(undeletedPaths.element());
            undeletedPaths.remove();
        }
    }
}
