package com.worthwise.routing;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.message.KeyRange;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Partitions by start key. One thread at a time may change it, and any thread may read it.
 *
 * <p>A forced recovery of a parent can undo a split. So a partition is <em>superseded</em>, and left out, if one with a later
 * forced recovery holds its start key. A higher epoch alone proves nothing: a parent that an earlier release recovered can have
 * the range of a live child, and both epochs keep rising. The child owns that range.
 */
public final class PartitionIndex<T> {
    private final Function<T, KeyRange> getRange;
    private final ToLongFunction<T> getEpoch;
    private final NavigableMap<ByteString, T> partitionsByStartKey = new ConcurrentSkipListMap<>(Keys::compareKeys);

    public PartitionIndex(Function<T, KeyRange> getRange, ToLongFunction<T> getEpoch) {
        this.getRange = getRange;
        this.getEpoch = getEpoch;
    }

    /** Adds {@code partition} unless it is superseded. Call it again after each change of its range or epoch. */
    public void putPartition(T partition) {
        KeyRange range = getRange.apply(partition);
        if (isSuperseded(partition)) {
            return;
        }
        partitionsByStartKey.put(range.getStartKey(), partition);
        NavigableMap<ByteString, T> later = partitionsByStartKey.tailMap(range.getStartKey(), false);
        (range.getEndKey().isEmpty() ? later : later.headMap(range.getEndKey()))
                .values()
                .removeIf(other -> isSupersededBy(/* partition= */ other, /* owner= */ partition));
    }

    /** Returns the partition that holds {@code key}, or null. */
    public @Nullable T findPartition(ByteString key) {
        Map.Entry<ByteString, T> entry = partitionsByStartKey.floorEntry(key);
        return entry != null && KeyRanges.containsKey(getRange.apply(entry.getValue()), key) ? entry.getValue() : null;
    }

    public boolean isSuperseded(T partition) {
        T owner = findPartition(getRange.apply(partition).getStartKey());
        return owner != null && isSupersededBy(partition, owner);
    }

    /** The range of {@code owner} contains the start key of {@code partition}. */
    private boolean isSupersededBy(T partition, T owner) {
        long epoch = getEpoch.applyAsLong(partition);
        long ownerEpoch = getEpoch.applyAsLong(owner);
        ByteString startKey = getRange.apply(partition).getStartKey();
        return startKey.equals(getRange.apply(owner).getStartKey())
                ? ownerEpoch > epoch
                : PartitionEpochs.hasLaterRecovery(ownerEpoch, epoch);
    }

    /** Returns an unmodifiable view. */
    public NavigableMap<ByteString, T> getPartitionsByStartKey() {
        return Collections.unmodifiableNavigableMap(partitionsByStartKey);
    }
}
