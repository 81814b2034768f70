package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Divides the next documents of a workspace into key ranges that can be read in parallel. Their keys start with a uniform hash. */
final class DocumentRanges {
    static final int CHUNKS_PER_RANGE = 1 << 13;

    private static final int RANGE_COUNT = 8;

    /** Limits the growth of the ranges after empty ones, which follow the end of a shard. */
    private static final int MAX_GROWTH_FACTOR = 16;

    private DocumentRanges() {}

    /**
     * Returns the ascending bounds of the ranges from {@code nextKey} on. Their width follows from the {@code chunkCount} chunks
     * between {@code previousKey} and {@code nextKey}.
     */
    static List<byte[]> listBounds(ByteString workspaceKey, byte[] previousKey, byte[] nextKey, long chunkCount) {
        long position = getPosition(nextKey);
        double density = (double) Math.max(chunkCount, CHUNKS_PER_RANGE / MAX_GROWTH_FACTOR)
                / (double) (position - getPosition(previousKey));
        long width = Math.max(1, (long) (CHUNKS_PER_RANGE / density));
        List<byte[]> bounds = new ArrayList<>(List.of(nextKey));
        while (bounds.size() <= RANGE_COUNT) {
            if (width > Long.MAX_VALUE - position) {
                bounds.add(VectorTables.getPrefixEnd(workspaceKey));
                break;
            }
            position += width;
            bounds.add(ByteBuffer.allocate(workspaceKey.size() + Long.BYTES)
                    .put(workspaceKey.toByteArray())
                    .putLong(position << 1)
                    .array());
        }
        return bounds;
    }

    /** Returns the upper 63 bits of the document hash, which sort as the keys do. */
    private static long getPosition(byte[] key) {
        return Keys.getDocumentHash(UnsafeByteOperations.unsafeWrap(key)) >>> 1;
    }
}
