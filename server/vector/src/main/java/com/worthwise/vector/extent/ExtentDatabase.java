package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.LayeredDatabase;
import com.worthwise.extent.Segment;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.extent.file.CacheReservation;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorTables;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The database of a vector replica. It presents its items as the table {@link VectorTables#VECTORS}, so that the replica runtime copies,
 * verifies and deletes vectors like any rows.
 *
 * <p>A vector ends when its document's row is deleted or no longer lists its hash. Deleting it by key only counts it
 * as garbage, and a deleted range must be all that the replica has of one workspace.
 */
public final class ExtentDatabase extends LayeredDatabase implements ChunkReader {
    private final ExtentContext context;

    /** Opens or creates the database at {@code path}. */
    public ExtentDatabase(ExtentContext context, RowFormat format, String path, List<Table> tables) {
        super(context, format, path, listRowTables(tables), new VectorRouter(), _ -> true);
        this.context = context;
        try {
            if (rows.estimateRangeBytes(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]) > 0) {
                rows.tryCompactRange(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]);
            }
        } catch (DiskException e) {
            close();
            throw e;
        }
    }

    /** Returns the tables that the underlying database needs in order to provide {@code tables}. */
    private static List<Table> listRowTables(List<Table> tables) {
        return Stream.concat(
                        tables.stream().filter(table -> !table.equals(VectorTables.VECTORS)),
                        Stream.of(VectorTables.VERSION_1_VECTORS))
                .toList();
    }

    /** Returns the present vectors of one workspace, for one search. */
    public WorkspaceView openWorkspace(ByteString workspaceKey) {
        return new WorkspaceView(context, layers, workspaceKey, null, context.cache.recordSearch(workspaceKey));
    }

    /** Returns the size of the workspace's document sections, without which each lookup needs a second read. */
    public long sumDocumentBytes(ByteString workspaceKey) {
        try (WorkspaceLayers view = new WorkspaceLayers(context, layers, workspaceKey, new long[0])) {
            return view.ranges.stream()
                    .mapToLong(Segment.ExtentRange::sumDocumentBytes)
                    .sum();
        }
    }

    /** Caches a workspace that another replica searches, at the lowest priority, if memory is plentiful. */
    public void loadStandbyWorkspace(ByteString workspaceKey) {
        if (context.cache.hasSpareMemory(0)) {
            try (WorkspaceView view =
                    new WorkspaceView(context, layers, workspaceKey, new long[0], Double.NEGATIVE_INFINITY)) {
                view.loadAllSections();
            }
        }
    }

    /** {@code releaseListener} runs under the cache's lock whenever the reservation loses its memory. */
    public CacheReservation createCacheReservation(Runnable releaseListener) {
        return new CacheReservation(context.cache, releaseListener);
    }

    @Override
    public List<StoredChunk> readChunks(
            ByteString workspaceKey, long[] documentHashes, int[] chunkTags, int startIndex, int endIndex) {
        try (ChunkLookup lookup = new ChunkLookup(
                context,
                layers,
                workspaceKey,
                Arrays.copyOfRange(documentHashes, startIndex, endIndex),
                Arrays.copyOfRange(chunkTags, startIndex, endIndex),
                context.cache.recordSearch(workspaceKey),
                Integer.MAX_VALUE)) {
            return lookup.readChunks();
        }
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return table.equals(VectorTables.VECTORS)
                ? getValues(table, List.of(key)).getFirst()
                : rows.getValue(table, key);
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        return table.equals(VectorTables.VECTORS)
                ? ChunkLookup.readValues(context, layers, keys)
                : rows.getValues(table, keys);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        if (!table.equals(VectorTables.VECTORS)) {
            return rows.openCursor(table, startKey, endKey);
        }
        ByteString workspaceKey = Keys.findWorkspaceKey(UnsafeByteOperations.unsafeWrap(startKey));
        byte[] prefix = workspaceKey != null
                        && endKey.length > 0
                        && Arrays.compareUnsigned(endKey, VectorTables.getPrefixEnd(workspaceKey)) <= 0
                ? workspaceKey.toByteArray()
                : new byte[0];
        try (Snapshot snapshot = prefix.length == 0 ? createSnapshot() : createPrefixSnapshot(prefix)) {
            return snapshot.openCursor(table, startKey, endKey);
        }
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        if (table.equals(VectorTables.VECTORS)) {
            throw new UnsupportedOperationException("table=" + table.name() + " has no durable view");
        }
        return rows.getDurableValue(table, key);
    }

    @Override
    public synchronized Snapshot createSnapshot() {
        return new ExtentSnapshot(rows.createSnapshot(), layers.createView(ByteString.EMPTY));
    }

    @Override
    public synchronized Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return new ExtentSnapshot(
                rows.createPrefixSnapshot(keyPrefix), layers.createView(UnsafeByteOperations.unsafeWrap(keyPrefix)));
    }

    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        if (table.equals(VectorTables.VECTORS)) {
            compactItems(startKey, endKey);
        } else {
            rows.compactRange(table, startKey, endKey);
        }
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return table.equals(VectorTables.VECTORS)
                ? estimateItemBytes(startKey, endKey)
                : rows.estimateRangeBytes(table, startKey, endKey);
    }
}
