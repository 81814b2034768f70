package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.RowChange;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.text.ChunkList;

/** Encodes the chunk list that a {@link RowChange} replaces without the entries that it shares with the list in the new row. */
public final class PreviousChunks {
    private PreviousChunks() {}

    /** Sets {@code previous} in {@code change}, whose new row has the chunk list {@code currentBytes}. */
    public static void encodePrevious(
            RowChange.Builder change, PreviousDocument.Builder previous, ByteString currentBytes) {
        if (previous.getChunkList().equals(currentBytes)) {
            change.setKeepsChunkList(true).setPrevious(previous.clearChunkList());
            return;
        }
        ChunkList replaced = new ChunkList(previous.getChunkList());
        ChunkList current = new ChunkList(currentBytes);
        int replacedCount = replaced.getChunkCount();
        int currentCount = current.getChunkCount();
        int maxSharedCount = Math.min(replacedCount, currentCount);
        int prefixCount = 0;
        while (prefixCount < maxSharedCount && replaced.hasShiftedEntry(prefixCount, current, prefixCount, 0)) {
            prefixCount++;
        }
        int shiftBytes = replaced.getEndByte() - current.getEndByte();
        int suffixCount = 0;
        while (prefixCount + suffixCount < maxSharedCount
                && replaced.hasShiftedEntry(
                        replacedCount - 1 - suffixCount, current, currentCount - 1 - suffixCount, shiftBytes)) {
            suffixCount++;
        }
        change.setSharedPrefixCount(prefixCount)
                .setSharedSuffixCount(suffixCount)
                .setSuffixShiftBytes(suffixCount == 0 ? 0 : shiftBytes)
                .setPrevious(previous.setChunkList(replaced.sliceEntries(prefixCount, replacedCount - suffixCount)));
    }

    /** Returns the whole replaced list. It shares no memory with the entry, which a store's cache would otherwise retain. */
    static ByteString decodeChunkList(RowChange change, ByteString currentBytes) {
        return change.getKeepsChunkList()
                ? currentBytes
                : new ChunkList(currentBytes)
                        .spliceEntries(
                                change.getSharedPrefixCount(),
                                change.getPrevious().getChunkList(),
                                change.getSharedSuffixCount(),
                                change.getSuffixShiftBytes());
    }
}
