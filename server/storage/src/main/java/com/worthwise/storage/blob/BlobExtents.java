package com.worthwise.storage.blob;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.format.StoredFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The header of a packed blob file: the address ranges whose bytes follow it, in order.
 *
 * <pre>
 * header = extent count (4 bytes) | CRC-32C of the body (4 bytes) | body
 * body   = format version (4 bytes) | last source address (8 bytes) | addresses (8 bytes each) | offsets (4 bytes each)
 * </pre>
 *
 * The extents of an edited corpus are nearly as many as its values, and stay on the heap. So there, each is two varints: its
 * distance from the end of the previous one, and its length. An index has the start of each group of 16.
 */
final class BlobExtents {
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;
    private static final int GROUP_EXTENT_COUNT = 16;

    /** The start address of the last file that the packed file replaces. */
    final long lastSourceAddress;

    private final int extentCount;
    private final byte[] varints;
    private final long[] groupAddresses;

    /** The offset of each group's first extent after the header. */
    private final int[] groupOffsets;

    private final int[] groupVarintIndexes;
    private final int valueBytes;
    private final long endAddress;

    /** Collects extents in the order of their addresses. */
    static final class Builder implements LiveBlobs.RangeConsumer {
        private final ByteArrayOutputStream varints = new ByteArrayOutputStream();
        private final CodedOutputStream output = CodedOutputStream.newInstance(varints);
        private final LongStream.Builder groupAddresses = LongStream.builder();
        private final IntStream.Builder groupOffsets = IntStream.builder();
        private final IntStream.Builder groupVarintIndexes = IntStream.builder();
        private int extentCount;
        private int valueBytes;
        private long endAddress;

        @Override
        public void acceptRange(long address, int length) {
            if (extentCount++ % GROUP_EXTENT_COUNT == 0) {
                groupAddresses.accept(address);
                groupOffsets.accept(valueBytes);
                groupVarintIndexes.accept(output.getTotalBytesWritten());
                endAddress = address;
            }
            try {
                output.writeUInt64NoTag(address - endAddress);
                output.writeUInt32NoTag(length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            valueBytes += length;
            endAddress = address + length;
        }

        BlobExtents build(long lastSourceAddress) {
            try {
                output.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return new BlobExtents(lastSourceAddress, this);
        }
    }

    /** Decodes the extents of one group. */
    private final class GroupCursor {
        private final CodedInputStream input;
        private int remainingCount;
        long address;
        int offset;
        int length;

        GroupCursor(int groupIndex) {
            int startIndex = groupVarintIndexes[groupIndex];
            input = CodedInputStream.newInstance(varints, startIndex, varints.length - startIndex);
            remainingCount = Math.min(GROUP_EXTENT_COUNT, extentCount - groupIndex * GROUP_EXTENT_COUNT);
            address = groupAddresses[groupIndex];
            offset = groupOffsets[groupIndex];
        }

        boolean advance() {
            if (remainingCount == 0) {
                return false;
            }
            remainingCount--;
            try {
                address += length + input.readRawVarint64();
                offset += length;
                length = input.readRawVarint32();
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private BlobExtents(long lastSourceAddress, Builder builder) {
        this.lastSourceAddress = lastSourceAddress;
        extentCount = builder.extentCount;
        varints = builder.varints.toByteArray();
        groupAddresses = builder.groupAddresses.build().toArray();
        groupOffsets = builder.groupOffsets.build().toArray();
        groupVarintIndexes = builder.groupVarintIndexes.build().toArray();
        valueBytes = builder.valueBytes;
        endAddress = Math.max(lastSourceAddress, builder.endAddress);
    }

    static BlobExtents readHeader(String path, DiskFile file) {
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        file.read(0, prefix);
        int count = prefix.getInt(0);
        if (count <= 0 || computeBodyBytes(count) > file.getSizeBytes()) {
            throw new DiskException(DiskException.Kind.CORRUPT, path + " has extentCount=" + count, null);
        }
        ByteBuffer body = ByteBuffer.allocate((int) computeBodyBytes(count));
        file.read(PREFIX_BYTES, body);
        if (BlobReference.computeChecksum(body.array()) != prefix.getInt(Integer.BYTES)) {
            throw new DiskException(DiskException.Kind.CORRUPT, "checksum mismatch in the header of " + path, null);
        }
        StoredFormat.BLOB_FILE.checkReadable(body.clear().getInt(), path);
        long lastSourceAddress = body.getLong();
        Builder builder = new Builder();
        for (int offsetIndex = body.position() + count * Long.BYTES;
                offsetIndex + Integer.BYTES < body.limit();
                offsetIndex += Integer.BYTES) {
            builder.acceptRange(body.getLong(), body.getInt(offsetIndex + Integer.BYTES) - body.getInt(offsetIndex));
        }
        return builder.build(lastSourceAddress);
    }

    void writeHeader(BufferedFileWriter writer) {
        ByteBuffer body = ByteBuffer.allocate((int) computeBodyBytes(extentCount))
                .putInt(StoredFormat.BLOB_FILE.getCurrentVersion())
                .putLong(lastSourceAddress);
        int offsetIndex = body.position() + extentCount * Long.BYTES;
        for (int groupIndex = 0; groupIndex < groupAddresses.length; groupIndex++) {
            for (GroupCursor extent = new GroupCursor(groupIndex); extent.advance(); offsetIndex += Integer.BYTES) {
                body.putLong(extent.address).putInt(offsetIndex, extent.offset);
            }
        }
        body.putInt(offsetIndex, valueBytes);
        writer.writeBytes(ByteBuffer.allocate(PREFIX_BYTES)
                .putInt(extentCount)
                .putInt(BlobReference.computeChecksum(body.array()))
                .flip());
        writer.writeBytes(body.clear());
    }

    /** Returns the file offset of the range, or -1 if no extent contains all of it. */
    long findOffset(long address, int length) {
        int groupIndex = Arrays.binarySearch(groupAddresses, address);
        if (groupIndex == -1) {
            return -1;
        }
        GroupCursor extent = new GroupCursor(groupIndex < 0 ? -groupIndex - 2 : groupIndex);
        while (extent.advance() && extent.address <= address) {
            if (address + length <= extent.address + extent.length) {
                return PREFIX_BYTES + computeBodyBytes(extentCount) + extent.offset + address - extent.address;
            }
        }
        return -1;
    }

    long getValueBytes() {
        return valueBytes;
    }

    long getEndAddress() {
        return endAddress;
    }

    private static long computeBodyBytes(long extentCount) {
        return 2 * Integer.BYTES + Long.BYTES + extentCount * (Long.BYTES + Integer.BYTES);
    }
}
