package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.message.JournalPosition;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/**
 * The changes of one {@link EntryBuffer}, in order, in reused blocks. A journal file holds the same bytes. One
 * thread appends, and any thread that has obtained the address of a record can read it.
 *
 * <pre>
 * record = 1 for an item, 0 for a header (1 byte) | key length (2) | value length (4) | document key | value
 * header = version (8) | hash count (4) | ascending chunk hashes (16 each) | access
 * </pre>
 */
final class EntryLog {
    private static final int OFFSET_BITS = 15;
    private static final int BLOCK_BYTES = (1 << OFFSET_BITS) - 64;
    private static final int KEY_OFFSET = 1 + Character.BYTES + Integer.BYTES;
    private static final int HASHES_OFFSET = Long.BYTES + Integer.BYTES;

    private final Queue<ByteBuffer> idleBlocks;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final CRC32C checksum = new CRC32C();
    private volatile ByteBuffer[] blocks = {};
    private long sizeBytes;

    /** Creates a log with one reference. {@code idleBlocks} comes from {@link #createBlockPool}. */
    EntryLog(Queue<ByteBuffer> idleBlocks) {
        this.idleBlocks = idleBlocks;
    }

    /** A block outlives young collections, so the collector would have to copy each new one and reclaim it by marking. */
    static Queue<ByteBuffer> createBlockPool(long maxBytes) {
        return new LinkedBlockingQueue<>(Math.clamp(maxBytes / BLOCK_BYTES, 1, Integer.MAX_VALUE));
    }

    void addReference() {
        referenceCount.incrementAndGet();
    }

    /** After the last reference, other logs overwrite the blocks. */
    void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            ByteBuffer[] releasedBlocks = blocks;
            blocks = new ByteBuffer[0];
            for (ByteBuffer block : releasedBlocks) {
                if (block.capacity() == BLOCK_BYTES) {
                    idleBlocks.offer(block.clear());
                }
            }
        }
    }

    static byte[] encodeHeader(DocumentEntry header) {
        List<ChunkHash> hashes = header.inheritedHashes;
        ByteBuffer value = ByteBuffer.allocate(HASHES_OFFSET + hashes.size() * ChunkHash.BYTES + header.access.size());
        value.putLong(header.version).putInt(hashes.size());
        header.writeInheritedHashes(value);
        header.access.copyTo(value);
        return value.array();
    }

    /** Adds the records of {@code source}, whose checksum must have been verified, to {@code buffer}. */
    static void replayRecords(ByteString source, EntryBuffer buffer) {
        for (int offset = 0; offset < source.size(); ) {
            ByteBuffer lengths = source.substring(offset, offset + KEY_OFFSET).asReadOnlyByteBuffer();
            boolean item = lengths.get() != 0;
            int keyEnd = offset + KEY_OFFSET + lengths.getChar();
            byte[] key = source.substring(offset + KEY_OFFSET, keyEnd).toByteArray();
            offset = keyEnd + lengths.getInt();
            byte[] value = source.substring(keyEnd, offset).toByteArray();
            if (item) {
                buffer.addItem(key, value);
            } else {
                buffer.addHeader(key, value);
            }
        }
    }

    /** Returns the address of the new record. */
    synchronized int appendRecord(boolean item, byte[] key, byte[] value) {
        int recordBytes = KEY_OFFSET + key.length + value.length;
        if (blocks.length == 0 || blocks[blocks.length - 1].remaining() < recordBytes) {
            ByteBuffer[] extended = Arrays.copyOf(blocks, blocks.length + 1);
            ByteBuffer idleBlock = recordBytes <= BLOCK_BYTES ? idleBlocks.poll() : null;
            extended[blocks.length] =
                    idleBlock == null ? ByteBuffer.allocate(Math.max(recordBytes, BLOCK_BYTES)) : idleBlock;
            blocks = extended;
        }
        ByteBuffer block = blocks[blocks.length - 1];
        int offset = block.position();
        int address = Math.multiplyExact(blocks.length - 1, 1 << OFFSET_BITS) + offset;
        block.put((byte) (item ? 1 : 0)).putChar((char) key.length).putInt(value.length);
        block.put(key).put(value);
        checksum.update(getArray(address), offset, recordBytes);
        sizeBytes += recordBytes;
        return address;
    }

    synchronized JournalPosition.Builder describeEnd() {
        return JournalPosition.newBuilder().setSizeBytes(sizeBytes).setChecksum((int) checksum.getValue());
    }

    /** Returns all bytes but the first {@code skippedBytes}. */
    synchronized List<ByteBuffer> listBytesAfter(long skippedBytes) {
        List<ByteBuffer> parts = new ArrayList<>();
        long remainingBytes = skippedBytes;
        for (ByteBuffer block : blocks) {
            int offset = (int) Math.min(remainingBytes, block.position());
            remainingBytes -= offset;
            if (offset < block.position()) {
                parts.add(block.slice(offset, block.position() - offset));
            }
        }
        return parts;
    }

    /** Returns the array that holds the record at {@code address}. */
    @SuppressWarnings("ByteBufferBackingArray") // The blocks come from ByteBuffer.allocate.
    byte[] getArray(int address) {
        return getBlock(address).array();
    }

    int getValueStart(int address) {
        return getKeyStart(address) + getBlock(address).getChar(getKeyStart(address) - KEY_OFFSET + 1);
    }

    int getValueEnd(int address) {
        return getValueStart(address) + getBlock(address).getInt(getKeyStart(address) - Integer.BYTES);
    }

    byte[] copyKey(int address) {
        return Arrays.copyOfRange(getArray(address), getKeyStart(address), getValueStart(address));
    }

    byte[] copyValue(int address) {
        return Arrays.copyOfRange(getArray(address), getValueStart(address), getValueEnd(address));
    }

    boolean hasKey(int address, byte[] key) {
        return Arrays.equals(getArray(address), getKeyStart(address), getValueStart(address), key, 0, key.length);
    }

    /** Returns the offset of the length of the document ID in the record's key. */
    int getIdOffset(int address) {
        return getKeyStart(address)
                + KeyBytes.getWorkspaceKeyBytes(getArray(address), getKeyStart(address))
                + Long.BYTES;
    }

    /** Returns true if the record belongs to the workspace with which {@code key} starts. */
    boolean hasWorkspace(int address, byte[] key) {
        int start = getKeyStart(address);
        int prefixBytes = KeyBytes.getWorkspaceKeyBytes(key, 0);
        int end = Math.min(start + prefixBytes, getValueStart(address));
        return Arrays.equals(getArray(address), start, end, key, 0, prefixBytes);
    }

    int compareKeys(int left, int right) {
        return Arrays.compareUnsigned(
                getArray(left),
                getKeyStart(left),
                getValueStart(left),
                getArray(right),
                getKeyStart(right),
                getValueStart(right));
    }

    long getHashHigh(int itemAddress) {
        return getBlock(itemAddress).getLong(getValueStart(itemAddress));
    }

    long getHashLow(int itemAddress) {
        return getBlock(itemAddress).getLong(getValueStart(itemAddress) + Long.BYTES);
    }

    long getVersion(int headerAddress) {
        return getBlock(headerAddress).getLong(getValueStart(headerAddress));
    }

    int getHashCount(int headerAddress) {
        return getBlock(headerAddress).getInt(getValueStart(headerAddress) + Long.BYTES);
    }

    boolean listsHash(int headerAddress, long high, long low) {
        return SortedHashes.containsChunkHash(
                getBlock(headerAddress), getHashOffset(headerAddress, 0), getHashCount(headerAddress), high, low);
    }

    ByteString getAccess(int headerAddress) {
        int start = getHashOffset(headerAddress, getHashCount(headerAddress));
        return UnsafeByteOperations.unsafeWrap(getArray(headerAddress), start, getValueEnd(headerAddress) - start);
    }

    int getHashOffset(int headerAddress, int hashIndex) {
        return getValueStart(headerAddress) + HASHES_OFFSET + hashIndex * ChunkHash.BYTES;
    }

    ByteBuffer getBlock(int address) {
        return blocks[address >>> OFFSET_BITS];
    }

    private static int getKeyStart(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) + KEY_OFFSET;
    }
}
