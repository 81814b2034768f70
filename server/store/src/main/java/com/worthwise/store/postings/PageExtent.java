package com.worthwise.store.postings;

import com.worthwise.extent.DocumentList;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.file.BlockLayout;
import com.worthwise.extent.file.Checksums;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;

/**
 * An extent of postings: a page of documents. Consecutive pages of a workspace share one term run, which follows the last of them and
 * numbers their chunks in order.
 *
 * <pre>
 * extent = StoredDocuments | [hashes] | [term run | CRC-32C of each 256 KiB of the run]
 * hashes = the 12 bytes after the tag of each chunk hash | CRC-32C
 * sizes  = first ordinal | index among the pages of the run | [run bytes | root bytes]
 * </pre>
 *
 * A page without chunks has no hashes, and pages without any have a run of 0 bytes.
 */
record PageExtent(ExtentEntry entry) implements BlockLayout {
    static final int HASH_SUFFIX_BYTES = ChunkHash.BYTES - Integer.BYTES;

    /** A run up to this size is one block with its checksum. */
    static final int RUN_PIECE_BYTES = 256 << 10;

    /** The variant of the layout of a page that starts with {@link TitleChanges}. */
    static final int TITLE_CHANGES_VARIANT = 1;

    boolean hasTitleChanges() {
        return entry.layout().variant() == TITLE_CHANGES_VARIANT;
    }

    int getFirstOrdinal() {
        return entry.layout().sizes()[0];
    }

    int getPageIndex() {
        return entry.layout().sizes()[1];
    }

    int getRunBytes() {
        return entry.layout().sizes().length > 2 ? entry.layout().sizes()[2] : 0;
    }

    /** Only the last page of a run has it. */
    int getRootBytes() {
        return entry.layout().sizes()[3];
    }

    int getRunPieceCount() {
        return Math.ceilDiv(getRunBytes(), RUN_PIECE_BYTES);
    }

    long getHashesOffset() {
        return entry.offset() + entry.documentBytes();
    }

    int getHashesBytes() {
        return entry.itemCount() == 0 ? 0 : entry.itemCount() * HASH_SUFFIX_BYTES + Checksums.BYTES;
    }

    long getRunOffset() {
        return getHashesOffset() + getHashesBytes();
    }

    long getEndOffset() {
        return getRunOffset() + getRunBytes() + (long) getRunPieceCount() * Checksums.BYTES;
    }

    /** Returns the documents and the hashes. */
    FileSection getSection() {
        return new FileSection(this, entry.offset(), entry.documentBytes() + getHashesBytes());
    }

    /** Returns {@link ChunkHash#high} of the chunk at {@code itemIndex}. The page's hashes start at {@code offset} of {@code bytes}. */
    static long getHashHigh(DocumentList documents, ByteBuffer bytes, int offset, int itemIndex) {
        return (long) documents.getChunkTag(itemIndex) << Integer.SIZE
                | Integer.toUnsignedLong(bytes.getInt(offset + itemIndex * HASH_SUFFIX_BYTES));
    }

    static long getHashLow(ByteBuffer bytes, int offset, int itemIndex) {
        return bytes.getLong(offset + itemIndex * HASH_SUFFIX_BYTES + Integer.BYTES);
    }

    @Override
    public SegmentFile file() {
        return entry.file();
    }

    @Override
    public int getBlockBytes(long fileOffset) {
        return fileOffset == entry.offset()
                ? entry.documentBytes()
                : fileOffset < getRunOffset() ? getHashesBytes() : getRunBytes() + Checksums.BYTES;
    }
}
