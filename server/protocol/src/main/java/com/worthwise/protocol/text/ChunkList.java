package com.worthwise.protocol.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * A view of the chunks of one document, in text order. A hash can occur more than once.
 *
 * <pre>entry = hash (16 bytes) | start byte (4 bytes) | length in bytes (2 bytes), all big-endian</pre>
 */
public final class ChunkList {
    private static final int START_OFFSET = ChunkHash.BYTES;
    private static final int LENGTH_OFFSET = START_OFFSET + Integer.BYTES;
    private static final int ENTRY_BYTES = LENGTH_OFFSET + Short.BYTES;

    private final ByteString bytes;
    private final ByteBuffer buffer;

    public ChunkList(ByteString bytes) {
        this.bytes = bytes;
        this.buffer = bytes.asReadOnlyByteBuffer().slice();
    }

    /** Returns the number of chunks in an encoded list. */
    public static int countChunks(ByteString bytes) {
        return bytes.size() / ENTRY_BYTES;
    }

    public int getChunkCount() {
        return countChunks(bytes);
    }

    public ChunkHash getHash(int chunkIndex) {
        int offset = chunkIndex * ENTRY_BYTES;
        return new ChunkHash(buffer.getLong(offset), buffer.getLong(offset + Long.BYTES));
    }

    public int getStartByte(int chunkIndex) {
        return buffer.getInt(chunkIndex * ENTRY_BYTES + START_OFFSET);
    }

    public int getLengthBytes(int chunkIndex) {
        return buffer.getChar(chunkIndex * ENTRY_BYTES + LENGTH_OFFSET);
    }

    /** Returns the end of the last chunk, or 0. */
    public int getEndByte() {
        int lastIndex = getChunkCount() - 1;
        return lastIndex < 0 ? 0 : getStartByte(lastIndex) + getLengthBytes(lastIndex);
    }

    /** Returns the size of the text from the start of the chunk at {@code firstIndex} to the end of that at {@code lastIndex}. */
    public int getRangeBytes(int firstIndex, int lastIndex) {
        return getStartByte(lastIndex) + getLengthBytes(lastIndex) - getStartByte(firstIndex);
    }

    /** Returns the index of the first chunk with {@code hash}, or -1. */
    public int findChunk(ChunkHash hash) {
        for (int offset = 0; offset < buffer.limit(); offset += ENTRY_BYTES) {
            if (buffer.getLong(offset) == hash.high() && buffer.getLong(offset + Long.BYTES) == hash.low()) {
                return offset / ENTRY_BYTES;
            }
        }
        return -1;
    }

    /** Returns a new set of the distinct hashes, in text order. */
    public Set<ChunkHash> collectHashes() {
        Set<ChunkHash> hashes = LinkedHashSet.newLinkedHashSet(getChunkCount());
        for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
            hashes.add(getHash(chunkIndex));
        }
        return hashes;
    }

    /** Returns the entries whose index {@code selected} accepts. */
    public ChunkList selectChunks(IntPredicate selected) {
        ByteBuffer entries = ByteBuffer.allocate(bytes.size());
        for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
            if (selected.test(chunkIndex)) {
                entries.put(buffer.slice(chunkIndex * ENTRY_BYTES, ENTRY_BYTES));
            }
        }
        return new ChunkList(UnsafeByteOperations.unsafeWrap(entries.array(), 0, entries.position()));
    }

    /** Returns true if the entry at {@code chunkIndex} is that of {@code other} at {@code otherIndex}, {@code shiftBytes} later in the text. */
    public boolean hasShiftedEntry(int chunkIndex, ChunkList other, int otherIndex, int shiftBytes) {
        return getStartByte(chunkIndex) == other.getStartByte(otherIndex) + shiftBytes
                && getLengthBytes(chunkIndex) == other.getLengthBytes(otherIndex)
                && getHash(chunkIndex).equals(other.getHash(otherIndex));
    }

    public ByteString sliceEntries(int startIndex, int endIndex) {
        return bytes.substring(startIndex * ENTRY_BYTES, endIndex * ENTRY_BYTES);
    }

    /** Returns a new list: the first {@code prefixCount} entries, {@code middle}, and the last {@code suffixCount} moved by {@code shiftBytes}. */
    public ByteString spliceEntries(int prefixCount, ByteString middle, int suffixCount, int shiftBytes) {
        int suffixBytes = suffixCount * ENTRY_BYTES;
        int suffixOffset = prefixCount * ENTRY_BYTES + middle.size();
        byte[] entries = new byte[suffixOffset + suffixBytes];
        buffer.get(0, entries, 0, prefixCount * ENTRY_BYTES);
        middle.copyTo(entries, prefixCount * ENTRY_BYTES);
        buffer.get(buffer.limit() - suffixBytes, entries, suffixOffset, suffixBytes);
        ByteBuffer view = ByteBuffer.wrap(entries);
        for (int offset = suffixOffset + START_OFFSET; offset < entries.length; offset += ENTRY_BYTES) {
            view.putInt(offset, view.getInt(offset) + shiftBytes);
        }
        return UnsafeByteOperations.unsafeWrap(entries);
    }

    public ByteString toBytes() {
        return bytes;
    }

    /** Hashes and collects the chunks of one text. */
    public static final class Builder {
        private final byte[] text;
        private ByteBuffer entries = ByteBuffer.allocate(16 * ENTRY_BYTES);

        public Builder(byte[] text) {
            this.text = text;
        }

        public Builder addChunk(int startByte, int lengthBytes) {
            if (!entries.hasRemaining()) {
                int size = entries.position();
                entries = ByteBuffer.wrap(Arrays.copyOf(entries.array(), 2 * size))
                        .position(size);
            }
            ChunkHash hash = ChunkHash.hashText(text, startByte, lengthBytes);
            entries.putLong(hash.high()).putLong(hash.low()).putInt(startByte).putChar((char) lengthBytes);
            return this;
        }

        public ChunkList build() {
            return new ChunkList(UnsafeByteOperations.unsafeWrap(entries.array(), 0, entries.position()));
        }
    }
}
