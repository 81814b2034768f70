package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.extent.file.CacheReservation;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Shortlist;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Decides how many residual planes one index has, and fills new ones in one pass over the workspace. The first plane is
 * reserved in the {@link IndexCache}. The second, and a first that does not fit there, competes in the cache of extents by the
 * reads that it saves.
 * Thread-safe; the private methods run on the replica's loop.
 */
final class ResidualPlaneLoader {
    private static final int SEARCHES_PER_REQUEST = 16;
    private static final int VECTORS_PER_STEP = 2048;

    /** The reads that each plane saves a typical search, until searches of this index have been measured. */
    private static final double[] TYPICAL_SAVED_READ_COUNTS = {200, 30};

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final ByteString workspaceKey;
    private final WorkspaceIndex index;
    private final BooleanSupplier isEssential;

    /** Runs on the loop when a pass has filled the first plane. */
    private final Runnable firstPlaneListener;

    private final IndexCache.Reservation firstPlane;

    /** One for each plane. */
    private final List<CacheReservation> reservations;

    // Guarded by this.
    private final double[] savedReadCounts = TYPICAL_SAVED_READ_COUNTS.clone();
    private long searchCount;

    private volatile boolean closed;

    // Written on the loop.
    private volatile int planeCount;
    private int filledPlaneCount;
    private int passNumber;

    ResidualPlaneLoader(
            SearchContext context,
            ReplicaHandle replica,
            ByteString workspaceKey,
            WorkspaceIndex index,
            BooleanSupplier isEssential,
            Runnable firstPlaneListener) {
        this.firstPlaneListener = firstPlaneListener;
        this.isEssential = isEssential;
        this.context = context;
        this.replica = replica;
        this.workspaceKey = workspaceKey;
        this.index = index;

        ExtentDatabase database = (ExtentDatabase) replica.getDatabase();
        Runnable releaseListener = () -> replica.getLoop().execute(this::applyReservations);
        firstPlane = new IndexCache.Reservation(releaseListener);
        reservations = Stream.generate(() -> database.createCacheReservation(releaseListener))
                .limit(CodeIndex.MAX_RESIDUAL_PLANE_COUNT)
                .toList();
    }

    /**
     * Call it on the loop before about {@code chunkCount} entries are loaded. A moved or split shard may get all its searches
     * at once, which would saturate the disk until a pass has added the first plane. So it is loaded with it.
     */
    void prepareLoad(long chunkCount) {
        reserveFirstPlane(chunkCount);
        planeCount = countGrantedPlanes();
        filledPlaneCount = planeCount;
        index.setResidualPlaneCount(() -> planeCount);
    }

    /** Call it on the loop. {@code planesComplete} is false if some entries were loaded without their planes. */
    void finishLoad(boolean planesComplete) {
        if (!planesComplete) {
            filledPlaneCount = 0;
            fillPlanes(++passNumber, workspaceKey.toByteArray());
        }
        resizeReservations();
    }

    synchronized void recordSearch(Shortlist shortlist, int resultCount) {
        for (int plane = 0; plane < savedReadCounts.length; plane++) {
            double savedCount = shortlist.estimateScoredCount(resultCount, plane)
                    - shortlist.estimateScoredCount(resultCount, plane + 1);
            savedReadCounts[plane] += (savedCount - savedReadCounts[plane]) / SEARCHES_PER_REQUEST;
        }
        countSearch();
    }

    /** Counts a search of this replica, or a reported one of another replica. */
    synchronized void countSearch() {
        reservations.forEach(CacheReservation::recordSearch);
        if (++searchCount % SEARCHES_PER_REQUEST == 0) {
            double[] savedCounts = savedReadCounts.clone();
            replica.getLoop().execute(() -> requestMemory(savedCounts));
        }
    }

    /** Call it on the loop when the index has grown or shrunk. */
    void resizeReservations() {
        long planeBytes = computePlaneBytes(index.getStatistics().entryCount());
        reservations.forEach(reservation -> reservation.resizeMemory(planeBytes));
        reserveFirstPlane(index.getStatistics().entryCount());
        applyReservations();
    }

    /** Call it on the loop when a load has outgrown its estimate. The index can lose its plane, but gains none. */
    void growFirstPlane(long chunkCount) {
        if (countReservedPlanes() > 0) {
            reserveFirstPlane(chunkCount);
            applyReservations();
        }
    }

    /** Returns the memory to the cache. The caller closes the index, which frees it. */
    void close() {
        closed = true;
        context.cache().releaseMemory(firstPlane);
        reservations.forEach(CacheReservation::close);
    }

    private void reserveFirstPlane(long chunkCount) {
        synchronized (context.cache()) {
            IndexCache cache = context.cache();
            IndexCache.Size size = new IndexCache.Size(0, computePlaneBytes(chunkCount));
            boolean essential = isEssential.getAsBoolean();
            if (!essential) {
                cache.releaseMemory(firstPlane);
            }
            // The plane of a small index evicts nothing, not least its own lists.
            if (!closed
                    && (essential || cache.hasFreeMemory(size))
                    && cache.reserveMemory(firstPlane, IndexCache.Priority.PLANE, size)) {
                reservations.getFirst().releaseMemory();
            }
        }
    }

    private long computePlaneBytes(long chunkCount) {
        return chunkCount * CodeIndex.estimateResidualPlaneBytes(context.codec());
    }

    private void requestMemory(double[] savedCounts) {
        long planeBytes = computePlaneBytes(index.getStatistics().entryCount());
        if (countReservedPlanes() == 0) {
            reserveFirstPlane(index.getStatistics().entryCount());
        }
        for (int plane = countReservedPlanes(); plane < reservations.size() && plane <= countGrantedPlanes(); plane++) {
            // A plane must not take the memory that is reserved for document sections.
            if (planeBytes <= context.cache().getSpareCodeBytes()) {
                reservations.get(plane).requestMemory(planeBytes, savedCounts[plane]);
            } else {
                reservations.get(plane).releaseMemory();
            }
        }
        applyReservations();
    }

    private int countReservedPlanes() {
        return context.cache().isGranted(firstPlane) ? 1 : 0;
    }

    private int countGrantedPlanes() {
        int reservedCount = countReservedPlanes();
        return reservedCount
                + (int) reservations.stream()
                        .skip(reservedCount)
                        .takeWhile(CacheReservation::isGranted)
                        .count();
    }

    private void applyReservations() {
        int grantedCount = countGrantedPlanes();
        reservations.subList(grantedCount, reservations.size()).forEach(CacheReservation::releaseMemory);
        if (closed || grantedCount == planeCount) {
            return;
        }
        planeCount = grantedCount;

        filledPlaneCount = Math.min(filledPlaneCount, grantedCount);
        int pass = ++passNumber;
        replica.runOnExecutor(context.loadQueue().getExecutor(), () -> {
            index.setResidualPlaneCount(() -> planeCount);
            replica.getLoop().execute(() -> fillPlanes(pass, workspaceKey.toByteArray()));
        });
    }

    private void fillPlanes(int pass, byte[] startKey) {
        if (closed || pass != passNumber || filledPlaneCount == planeCount) {
            return;
        }
        Database.Snapshot snapshot = replica.getDatabase().createPrefixSnapshot(workspaceKey.toByteArray());
        replica.runOnExecutor(context.loadQueue().getExecutor(), () -> {
            List<Map.Entry<byte[], byte[]>> vectors = new ArrayList<>();
            try (snapshot;
                    DatabaseReader.Cursor cursor = snapshot.openCursor(
                            VectorTables.VECTORS, startKey, VectorTables.getPrefixEnd(workspaceKey))) {
                while (vectors.size() < VECTORS_PER_STEP && cursor.advance()) {
                    vectors.add(Map.entry(cursor.getKey(), cursor.getValue()));
                }
            }
            index.addResidualPlanes(vectors);
            replica.getLoop().execute(() -> {
                if (vectors.size() == VECTORS_PER_STEP) {
                    fillPlanes(pass, vectors.getLast().getKey());
                } else if (pass == passNumber) {
                    boolean first = filledPlaneCount == 0;
                    filledPlaneCount = planeCount;
                    context.metrics().residualPlaneLoads.increment();
                    if (first && !closed) {
                        firstPlaneListener.run();
                    }
                }
            });
        });
    }
}
