package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.file.SegmentFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The extents of a segment, in key order, off the heap. Immutable.
 *
 * <pre>
 * part  = extent count N (4 bytes) | N workspace hashes (8) | N entries
 * entry = flags (1) | first document hash (8, if it is not 0) | workspace ID length - 1 (1) | workspace ID
 *         | varints: offset, item count, document bytes, and the two or four sizes of the layout
 * </pre>
 */
public final class ExtentDirectory {
    private static final int DELETES_WORKSPACE = 1;
    private static final int HAS_FIRST_HASH = 2;
    private static final int HAS_FOUR_SIZES = 4;
    private static final int VARIANT_SHIFT = 3;

    private final ByteBuffer workspaceHashes;
    private final ByteBuffer entries;
    private final ByteBuffer entryOffsets;
    private final int extentCount;

    /** Encodes one part. */
    public static final class Builder {
        private final ByteString.Output workspaceHashes = ByteString.newOutput();
        private final ByteString.Output entries = ByteString.newOutput();
        private final CodedOutputStream output = CodedOutputStream.newInstance(entries);

        void addExtent(ByteString workspaceKey, ExtentEntry extent) {
            try {
                workspaceKey.substring(0, Long.BYTES).writeTo(workspaceHashes);
                output.writeRawByte((extent.deletesWorkspace() ? DELETES_WORKSPACE : 0)
                        | (extent.firstDocumentHash() != 0 ? HAS_FIRST_HASH : 0)
                        | (extent.layout().sizes().length == 4 ? HAS_FOUR_SIZES : 0)
                        | (extent.layout().variant() << VARIANT_SHIFT));
                if (extent.firstDocumentHash() != 0) {
                    output.writeFixed64NoTag(Long.reverseBytes(extent.firstDocumentHash()));
                }
                output.writeRawBytes(workspaceKey.substring(Long.BYTES));
                output.writeUInt64NoTag(extent.offset());
                output.writeUInt32NoTag(extent.itemCount());
                output.writeUInt32NoTag(extent.documentBytes());
                for (int size : extent.layout().sizes()) {
                    output.writeUInt32NoTag(size);
                }
                output.flush();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot encode an extent in memory", e);
            }
        }

        ByteString encodePart() {
            return ByteString.copyFrom(
                            ByteBuffer.allocate(Integer.BYTES).putInt(0, workspaceHashes.size() / Long.BYTES))
                    .concat(workspaceHashes.toByteString())
                    .concat(entries.toByteString());
        }
    }

    /** Appends {@code parts} to {@code prefix}. */
    ExtentDirectory(@Nullable ExtentDirectory prefix, List<ByteString> parts) {
        ByteString allHashes =
                prefix == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(prefix.workspaceHashes);
        ByteString allEntries = prefix == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(prefix.entries);
        for (ByteString part : parts) {
            int hashesEnd = Integer.BYTES + part.asReadOnlyByteBuffer().getInt() * Long.BYTES;
            allHashes = allHashes.concat(part.substring(Integer.BYTES, hashesEnd));
            allEntries = allEntries.concat(part.substring(hashesEnd));
        }
        workspaceHashes = copyOffHeap(allHashes);
        entries = copyOffHeap(allEntries);
        extentCount = allHashes.size() / Long.BYTES;
        entryOffsets = ByteBuffer.allocateDirect(extentCount * Integer.BYTES);
        for (int index = 1; index < extentCount; index++) {
            int offset = getIdEnd(index - 1);
            for (int varintCount = hasFlag(index - 1, HAS_FOUR_SIZES) ? 7 : 5; varintCount > 0; offset++) {
                varintCount -= entries.get(offset) < 0 ? 0 : 1;
            }
            entryOffsets.putInt(index * Integer.BYTES, offset);
        }
    }

    int getExtentCount() {
        return extentCount;
    }

    public long getSizeBytes() {
        return entries.capacity() + (long) (Long.BYTES + Integer.BYTES) * extentCount;
    }

    public ExtentEntry getExtent(SegmentFile file, int index) {
        int position = getIdEnd(index);
        long offset = readVarint(position);
        position += CodedOutputStream.computeUInt64SizeNoTag(offset);
        int itemCount = (int) readVarint(position);
        position += CodedOutputStream.computeUInt32SizeNoTag(itemCount);
        int documentBytes = (int) readVarint(position);
        position += CodedOutputStream.computeUInt32SizeNoTag(documentBytes);
        int[] sizes = new int[hasFlag(index, HAS_FOUR_SIZES) ? 4 : 2];
        for (int sizeIndex = 0; sizeIndex < sizes.length; sizeIndex++) {
            sizes[sizeIndex] = (int) readVarint(position);
            position += CodedOutputStream.computeUInt32SizeNoTag(sizes[sizeIndex]);
        }
        return new ExtentEntry(
                file,
                offset,
                getFirstDocumentHash(index),
                deletesWorkspace(index),
                itemCount,
                documentBytes,
                new ExtentEntry.Layout(entries.get(getEntryOffset(index)) >> VARIANT_SHIFT, sizes));
    }

    /** Equals {@link ExtentEntry#itemCount}, and allocates nothing. */
    int getItemCount(int index) {
        int position = getIdEnd(index);
        return (int) readVarint(position + CodedOutputStream.computeUInt64SizeNoTag(readVarint(position)));
    }

    /** Protobuf's decoder would need a copy of the entry and an object for each call. */
    private long readVarint(int position) {
        long value = 0;
        for (int index = 0; ; index++) {
            byte part = entries.get(position + index);
            value |= (part & 0x7FL) << (7 * index);
            if (part >= 0) {
                return value;
            }
        }
    }

    public boolean hasFourSizes(int index) {
        return hasFlag(index, HAS_FOUR_SIZES);
    }

    boolean deletesWorkspace(int index) {
        return hasFlag(index, DELETES_WORKSPACE);
    }

    public long getFirstDocumentHash(int index) {
        return hasFlag(index, HAS_FIRST_HASH) ? entries.getLong(getEntryOffset(index) + 1) : 0;
    }

    /** Returns the only extent that can hold {@code documentHash}, among those of one workspace from {@code startIndex} up to {@code endIndex}. */
    public int findExtent(int startIndex, int endIndex, long documentHash) {
        int low = startIndex;
        for (int count = endIndex - startIndex; count > 1; count -= count / 2) {
            low += Long.compareUnsigned(getFirstDocumentHash(low + count / 2), documentHash) <= 0 ? count / 2 : 0;
        }
        return low;
    }

    public ByteString getWorkspaceKey(int index) {
        byte[] key = new byte[Long.BYTES + getIdEnd(index) - getIdStart(index)];
        KeyBytes.putLong(key, 0, workspaceHashes.getLong(index * Long.BYTES));
        entries.get(getIdStart(index), key, Long.BYTES, key.length - Long.BYTES);
        return UnsafeByteOperations.unsafeWrap(key);
    }

    /** Returns the index of the first extent whose workspace key is not below {@code key}. */
    int findStart(byte[] key) {
        int start = SortedHashes.findHash(workspaceHashes, 0, extentCount, readHash(key));
        return skipExtents(start, key, -1);
    }

    /** Returns the index of the first extent from {@code start} on whose workspace key is above {@code key}. */
    int findEnd(int start, byte[] key) {
        return skipExtents(start, key, 0);
    }

    private int skipExtents(int start, byte[] key, int maxOrder) {
        // Most workspaces have few extents, so the steps double before a bisection.
        int low = start;
        int high = start;
        for (int step = 1; high < extentCount && compareWorkspace(high, key) <= maxOrder; step *= 2) {
            low = high + 1;
            high = Math.min(extentCount, high + step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareWorkspace(middle, key) > maxOrder) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int compareWorkspace(int index, byte[] key) {
        int order = Long.compareUnsigned(workspaceHashes.getLong(index * Long.BYTES), readHash(key));
        if (order != 0) {
            return order;
        }
        int position = getIdStart(index);
        int end = getIdEnd(index);
        int keyIndex = Math.min(Long.BYTES, key.length);
        while (position + Long.BYTES <= end
                && keyIndex + Long.BYTES <= key.length
                && entries.getLong(position) == KeyBytes.getLong(key, keyIndex)) {
            position += Long.BYTES;
            keyIndex += Long.BYTES;
        }
        while (position < end && keyIndex < key.length && entries.get(position) == key[keyIndex]) {
            position++;
            keyIndex++;
        }
        return position < end && keyIndex < key.length
                ? Byte.compareUnsigned(entries.get(position), key[keyIndex])
                : (end - position) - (key.length - keyIndex);
    }

    private int getEntryOffset(int index) {
        return entryOffsets.getInt(index * Integer.BYTES);
    }

    private static ByteBuffer copyOffHeap(ByteString bytes) {
        ByteBuffer copy = ByteBuffer.allocateDirect(bytes.size());
        bytes.copyTo(copy);
        return copy.flip();
    }

    private static long readHash(byte[] key) {
        return KeyBytes.getLong(key.length < Long.BYTES ? Arrays.copyOf(key, Long.BYTES) : key, 0);
    }

    private boolean hasFlag(int index, int flag) {
        return (entries.get(getEntryOffset(index)) & flag) != 0;
    }

    private int getIdStart(int index) {
        return getEntryOffset(index) + 1 + (hasFlag(index, HAS_FIRST_HASH) ? Long.BYTES : 0);
    }

    private int getIdEnd(int index) {
        return getIdStart(index) + 2 + Byte.toUnsignedInt(entries.get(getIdStart(index)));
    }
}
