package com.worthwise.extent.file;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An open segment file. It starts with one reference, which its {@code LayerSet} holds. Thread-safe. */
public final class SegmentFile {
    private static final String DIRECTORY = "/segments";

    public final long id;
    public final String path;
    public final DiskFile diskFile;

    /** Identifies the file in the {@link SectionCache}, which must not keep it reachable. */
    public final Object cacheToken = new Object();

    /** Completes when the last reference is released. */
    public final CompletableFuture<@Nullable Void> released = new CompletableFuture<>();

    private final UnaryOperator<DiskException> reportDamage;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Opens or creates the file with {@code id} in the database at {@code databasePath}. See {@code SegmentContext.reportDamage}. */
    public SegmentFile(Disk disk, String databasePath, long id, UnaryOperator<DiskException> reportDamage) {
        this.id = id;
        this.reportDamage = reportDamage;
        path = getDirectory(databasePath) + "/" + id;
        diskFile = disk.openFile(path);
    }

    public static String getDirectory(String databasePath) {
        return databasePath + DIRECTORY;
    }

    public void addReference() {
        referenceCount.incrementAndGet();
    }

    public void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            diskFile.close();
            released.complete(null);
        }
    }

    public DiskException createCorruption(String reason, long offset) {
        return reportDamage.apply(
                new DiskException(DiskException.Kind.CORRUPT, reason + ": path=" + path + " offset=" + offset, null));
    }
}
