package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.extent.CacheReservation;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Shortlist;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives one loaded index as many residual planes as the node's cache grants for the reads that they save, and fills them in
 * one pass over the workspace. Thread-safe; the private methods run on the replica's loop.
 */
final class ResidualPlaneLoader {
    private static final int SEARCHES_PER_REQUEST = 16;
    private static final int VECTORS_PER_STEP = 2048;

    /** A replica that replaces another gets its searches within this time after its load. */
    private static final Duration PROVISIONAL_DURATION = Duration.ofSeconds(60);

    /**
     * An index whose planes save this many reads a second holds them provisionally, whatever their rank. The cache's search
     * rates take minutes to rise, and without planes the index would saturate the disk meanwhile.
     */
    private static final double MIN_PROVISIONAL_READ_RATE = 4000;

    /** The reads that each plane saves a typical search, until searches of this index have been measured. */
    private static final double[] TYPICAL_SAVED_READ_COUNTS = {200, 30};

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final ByteString workspaceKey;
    private final WorkspaceIndex index;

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
    private int provisionalPlaneCount;
    private long previousRequestMillis;
    private long provisionalEndMillis;
    private boolean provisionalEndScheduled;

    ResidualPlaneLoader(SearchContext context, ReplicaHandle replica, ByteString workspaceKey, WorkspaceIndex index) {
        this.context = context;
        this.replica = replica;
        this.workspaceKey = workspaceKey;
        this.index = index;
        previousRequestMillis = context.clock().getMonotonicMillis();
        ExtentDatabase database = (ExtentDatabase) replica.getDatabase();
        Runnable releaseListener = () -> replica.getLoop().execute(this::applyReservations);
        reservations = Stream.generate(() -> database.createCacheReservation(releaseListener))
                .limit(CodeIndex.MAX_RESIDUAL_PLANE_COUNT)
                .toList();
    }

    /**
     * Call it on the loop before about {@code chunkCount} entries are loaded. A moved or split shard may get all its searches
     * at once, which would saturate the disk until a pass has added the planes. So it is loaded with them.
     */
    void prepareLoad(long chunkCount) {
        requestProvisionalPlanes(computePlaneBytes(chunkCount));
        planeCount = countGrantedPlanes();
        filledPlaneCount = planeCount;
        index.setResidualPlaneCount(() -> planeCount);
    }

    /** Call it on the loop. */
    void finishLoad() {
        extendProvisionalUse();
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
    }

    /** Returns the memory to the cache. The caller closes the index, which frees it. */
    void close() {
        closed = true;
        reservations.forEach(CacheReservation::close);
    }

    private void requestProvisionalPlanes(long planeBytes) {
        provisionalPlaneCount = 0;
        while (provisionalPlaneCount < reservations.size()
                && reservations.get(provisionalPlaneCount).requestProvisionalMemory(planeBytes)) {
            provisionalPlaneCount++;
        }
    }

    private void extendProvisionalUse() {
        provisionalEndMillis = context.clock().getMonotonicMillis() + PROVISIONAL_DURATION.toMillis();
        if (provisionalPlaneCount > 0 && !provisionalEndScheduled) {
            provisionalEndScheduled = true;
            replica.getLoop().schedule(PROVISIONAL_DURATION, this::endProvisionalUseIfDue);
        }
    }

    private synchronized void endProvisionalUseIfDue() {
        long remainingMillis = provisionalEndMillis - context.clock().getMonotonicMillis();
        if (remainingMillis > 0) {
            replica.getLoop().schedule(Duration.ofMillis(remainingMillis), this::endProvisionalUseIfDue);
            return;
        }
        provisionalEndScheduled = false;
        provisionalPlaneCount = 0;
        if (searchCount == 0) {
            reservations.forEach(CacheReservation::releaseMemory);
        } else {
            requestMemory(savedReadCounts);
        }
    }

    private long computePlaneBytes(long chunkCount) {
        return chunkCount * CodeIndex.estimateResidualPlaneBytes(context.codec());
    }

    private void requestMemory(double[] savedCounts) {
        long planeBytes = computePlaneBytes(index.getStatistics().entryCount());
        long nowMillis = context.clock().getMonotonicMillis();
        double searchRate = SEARCHES_PER_REQUEST * 1000.0 / (double) Math.max(1, nowMillis - previousRequestMillis);
        previousRequestMillis = nowMillis;
        if (searchRate * Arrays.stream(savedCounts).sum() >= MIN_PROVISIONAL_READ_RATE) {
            requestProvisionalPlanes(planeBytes);
            extendProvisionalUse();
        }
        for (int plane = provisionalPlaneCount; plane < reservations.size() && plane <= countGrantedPlanes(); plane++) {
            reservations.get(plane).requestMemory(planeBytes, savedCounts[plane]);
        }
        applyReservations();
    }

    private int countGrantedPlanes() {
        return (int)
                reservations.stream().takeWhile(CacheReservation::isGranted).count();
    }

    private void applyReservations() {
        int grantedCount = countGrantedPlanes();
        reservations.subList(grantedCount, reservations.size()).forEach(CacheReservation::releaseMemory);
        if (closed || grantedCount == planeCount) {
            return;
        }
        planeCount = grantedCount;
        provisionalPlaneCount = Math.min(provisionalPlaneCount, grantedCount);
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
                    filledPlaneCount = planeCount;
                    context.metrics().residualPlaneLoads.increment();
                }
            });
        });
    }
}
