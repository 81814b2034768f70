package com.worthwise.backup.continuous;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest chains of one role, which are disjoint. A key that has a chain never loses it. */
final class ChainTable {
    private final NavigableMap<ByteString, Entry> entriesByStartKey = new TreeMap<>(Keys::compareKeys);
    private long revision;

    /** {@code roundNumber} is that of the round that requested the chain's last increment. */
    private record Entry(ObjectChain chain, long roundNumber, long revision) {}

    /** Returns a number that rises with each change. */
    long getRevision() {
        return revision;
    }

    List<ObjectChain> listChains() {
        return entriesByStartKey.values().stream().map(Entry::chain).toList();
    }

    @Nullable
    ObjectChain findChain(ByteString key) {
        Map.Entry<ByteString, Entry> floor = entriesByStartKey.floorEntry(key);
        return floor != null && KeyRanges.containsKey(floor.getValue().chain().getRange(), key)
                ? floor.getValue().chain()
                : null;
    }

    /** Returns the last round that has exported every key, or 0. */
    long getCompleteRoundNumber() {
        return Chains.coversAllKeys(listChains())
                ? entriesByStartKey.values().stream()
                        .mapToLong(Entry::roundNumber)
                        .min()
                        .orElseThrow()
                : 0;
    }

    /**
     * Gives its range to {@code chain}, unless a part of that has changed since {@code expectedRevision}. Around a split, a late
     * export could otherwise replace newer rows, or refer again to objects that a manifest has dropped.
     */
    boolean putChain(ObjectChain chain, long roundNumber, long expectedRevision) {
        KeyRange range = chain.getRange();
        List<Entry> replaced = entriesByStartKey
                .tailMap(Objects.requireNonNullElse(
                        entriesByStartKey.floorKey(range.getStartKey()), range.getStartKey()))
                .values()
                .stream()
                .takeWhile(entry -> range.getEndKey().isEmpty()
                        || Keys.compareKeys(entry.chain().getRange().getStartKey(), range.getEndKey()) < 0)
                .filter(entry -> KeyRanges.isOverlapping(entry.chain().getRange(), range))
                .toList();
        if (replaced.stream().anyMatch(entry -> entry.revision() > expectedRevision)) {
            return false;
        }
        for (Entry entry : replaced) {
            entriesByStartKey.remove(entry.chain().getRange().getStartKey());
            if (!range.getStartKey().isEmpty()) {
                retainPart(entry, KeyRanges.createRange(ByteString.EMPTY, range.getStartKey()));
            }
            if (!range.getEndKey().isEmpty()) {
                retainPart(entry, KeyRanges.createRange(range.getEndKey(), ByteString.EMPTY));
            }
        }
        entriesByStartKey.put(range.getStartKey(), new Entry(chain, roundNumber, ++revision));
        return true;
    }

    private void retainPart(Entry entry, KeyRange range) {
        for (ObjectChain part : Chains.selectRange(List.of(entry.chain()), range)) {
            entriesByStartKey.put(
                    part.getRange().getStartKey(), new Entry(part, entry.roundNumber(), entry.revision()));
        }
    }
}
