package com.worthwise.vector.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.store.DocumentRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A view of one value of {@link VectorTables#DOCUMENTS}. Each distinct chunk hash of the document has one slot, which
 * can change with every version. Only rows of format 1 have free slots.
 *
 * <pre>
 * row = prefix of DocumentRows | model fingerprint (4 bytes) | slot count (2 bytes)
 *       | chunk hash of each slot (16 bytes, zeros if it is free) | DocumentAccess
 * </pre>
 */
public final class DocumentRow {
    private static final int FINGERPRINT_OFFSET = DocumentRows.PREFIX_BYTES;
    private static final int SLOT_COUNT_OFFSET = FINGERPRINT_OFFSET + Integer.BYTES;
    private static final int SLOTS_OFFSET = SLOT_COUNT_OFFSET + Character.BYTES;

    private final ByteBuffer row;

    public DocumentRow(byte[] row) {
        this.row = ByteBuffer.wrap(row);
    }

    /** Returns the row of {@code document}, whose chunk hashes are {@code slots}. */
    @SuppressWarnings("ByteBufferBackingArray") // allocateRow returns a buffer of ByteBuffer.allocate.
    public static byte[] encodeRow(Change document, int modelFingerprint, List<ChunkHash> slots) {
        if (slots.size() > Character.MAX_VALUE) {
            throw new IllegalArgumentException("slotCount=" + slots.size() + " exceeds " + (int) Character.MAX_VALUE);
        }
        ByteString access = encodeAccess(document);
        int payloadBytes = SLOTS_OFFSET - FINGERPRINT_OFFSET + slots.size() * ChunkHash.BYTES + access.size();
        ByteBuffer row = DocumentRows.allocateRow(document, payloadBytes);
        row.putInt(modelFingerprint).putChar((char) slots.size());
        for (ChunkHash hash : slots) {
            row.putLong(hash.high()).putLong(hash.low());
        }
        access.copyTo(row);
        return row.array();
    }

    public static ByteString encodeAccess(Change document) {
        return AccessFilter.encodeAccess(
                document.getReadersList(), document.getHeader().getAttributesList());
    }

    public long getVersion() {
        return DocumentRows.getVersion(row.array());
    }

    public int getModelFingerprint() {
        return row.getInt(FINGERPRINT_OFFSET);
    }

    public int getSlotCount() {
        return row.getChar(SLOT_COUNT_OFFSET);
    }

    /** Returns the chunk hash in {@code slot}, or null if the slot is free or does not exist. */
    public @Nullable ChunkHash getHash(int slot) {
        if (slot >= getSlotCount()) {
            return null;
        }
        long high = row.getLong(SLOTS_OFFSET + slot * ChunkHash.BYTES);
        long low = row.getLong(SLOTS_OFFSET + slot * ChunkHash.BYTES + Long.BYTES);
        return high == 0 && low == 0 ? null : new ChunkHash(high, low);
    }

    /** Returns the chunk hashes in a new list. */
    public List<ChunkHash> listHashes() {
        List<ChunkHash> hashes = new ArrayList<>(getSlotCount());
        for (int slot = 0; slot < getSlotCount(); slot++) {
            ChunkHash hash = getHash(slot);
            if (hash != null) {
                hashes.add(hash);
            }
        }
        return hashes;
    }

    /** Returns a copy of the row in which the slots of {@code hashes} are free. */
    public byte[] copyWithoutHashes(Set<ChunkHash> hashes) {
        byte[] copy = row.array().clone();
        for (int slot = 0; slot < getSlotCount(); slot++) {
            ChunkHash hash = getHash(slot);
            if (hash != null && hashes.contains(hash)) {
                int offset = SLOTS_OFFSET + slot * ChunkHash.BYTES;
                Arrays.fill(copy, offset, offset + ChunkHash.BYTES, (byte) 0);
            }
        }
        return copy;
    }

    /** Returns the encoded {@link DocumentAccess}, which shares the bytes of the row. */
    public ByteString getAccess() {
        int offset = getAccessOffset();
        return UnsafeByteOperations.unsafeWrap(row.array(), offset, row.capacity() - offset);
    }

    int getAccessOffset() {
        return SLOTS_OFFSET + getSlotCount() * ChunkHash.BYTES;
    }
}
