package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.state.Changes;
import com.worthwise.protocol.message.WriteOperation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The rows that proposed operations can have enlarged since a worker read them. Owned by the group's event loop. */
final class GrownRows {
    private static final int MIN_GROWTH_BYTES = 8 << 10;
    private static final int MAX_ROW_COUNT = 1024;

    /** By the hash of the key, since a key would keep its request in memory. A collision only overestimates. */
    private final SequencedMap<Integer, Integer> addedBytesByKeyHash = new LinkedHashMap<>();

    /** Returns the approximate size of the row of {@code key}, which had {@code storedBytes} when it was read. */
    int estimateRowBytes(ByteString key, int storedBytes) {
        return Math.max(storedBytes, addedBytesByKeyHash.getOrDefault(key.hashCode(), 0));
    }

    void recordOperation(WriteOperation operation) {
        int addedBytes = Changes.countBytesWithoutText(operation);
        if (addedBytes >= MIN_GROWTH_BYTES) {
            addedBytesByKeyHash.putLast(
                    operation.getKey().hashCode(), estimateRowBytes(operation.getKey(), addedBytes));
            if (addedBytesByKeyHash.size() > MAX_ROW_COUNT) {
                addedBytesByKeyHash.pollFirstEntry();
            }
        }
    }
}
