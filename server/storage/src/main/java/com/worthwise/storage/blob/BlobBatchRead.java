package com.worthwise.storage.blob;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.disk.FileRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the values of references concurrently, with one request for those that are near each other in a file. */
final class BlobBatchRead {
    /** Transferring this much costs less than another request. */
    private static final int MAX_GAP_BYTES = 6 << 10;

    private static final int MAX_MERGED_BYTES = 64 << 10;

    private record Location(int valueIndex, BlobReference reference, BlobFile file, long offset) {
        long getEndOffset() {
            return offset + reference.length();
        }
    }

    private record Request(List<Location> locations, long offset, ByteBuffer target) {}

    private interface ValueFactory<V> {
        V createValue(byte[] bytes, int offset, int length);
    }

    private BlobBatchRead() {}

    /** A null row has a null value. */
    static List<byte @Nullable []> readValues(
            BlobContext context, BlobDirectory.FileSet files, List<byte @Nullable []> referenceRows) {
        return readValues(
                context,
                files,
                referenceRows,
                ByteBuffer.allocate(0),
                (bytes, offset, length) ->
                        length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** The same, into the remaining part of the heap buffer {@code scratch} as far as the values fit. */
    static List<@Nullable ByteString> readValues(
            BlobContext context,
            BlobDirectory.FileSet files,
            List<byte @Nullable []> referenceRows,
            ByteBuffer scratch) {
        return readValues(context, files, referenceRows, scratch, UnsafeByteOperations::unsafeWrap);
    }

    private static <V> List<@Nullable V> readValues(
            BlobContext context,
            BlobDirectory.FileSet files,
            List<byte @Nullable []> referenceRows,
            ByteBuffer scratch,
            ValueFactory<V> factory) {
        List<@Nullable V> values = new ArrayList<>(referenceRows.size());
        List<Location> locations = new ArrayList<>(referenceRows.size());
        for (byte[] row : referenceRows) {
            BlobReference reference = row == null ? null : BlobReference.parseRow(row);
            if (reference != null && reference.length() > 0) {
                BlobFile file = files.files.get(files.findFileIndex(reference.address()));
                locations.add(new Location(
                        values.size(), reference, file, file.findOffset(reference.address(), reference.length())));
            }
            values.add(reference == null || reference.length() > 0 ? null : factory.createValue(new byte[0], 0, 0));
        }
        locations.sort(Comparator.comparingLong(location -> location.reference.address()));
        List<Request> requests = mergeLocations(locations, scratch);
        List<FileRead> reads = new ArrayList<>(requests.size());
        for (Request request : requests) {
            BlobFile file = request.locations.getFirst().file;
            if (request.offset + request.target.remaining() > file.syncedBytes) {
                // The last bytes are in memory, and a direct read would first write them to the disk.
                file.readRecentBytes(request.offset, request.target);
            } else {
                reads.add(new FileRead(file.file, request.offset, request.target));
            }
        }
        context.readBatch(reads);
        for (Request request : requests) {
            for (Location location : request.locations) {
                values.set(location.valueIndex, extractValue(request, location, factory));
            }
        }
        return values;
    }

    private static List<Request> mergeLocations(List<Location> locations, ByteBuffer scratch) {
        List<Request> requests = new ArrayList<>(locations.size());
        for (int startIndex = 0, endIndex = 1; startIndex < locations.size(); startIndex = endIndex++) {
            Location first = locations.get(startIndex);
            long endOffset = first.getEndOffset();
            for (; endIndex < locations.size(); endIndex++) {
                Location next = locations.get(endIndex);
                if (!next.file.equals(first.file)
                        || next.offset - endOffset > MAX_GAP_BYTES
                        || next.getEndOffset() - first.offset > MAX_MERGED_BYTES) {
                    break;
                }
                endOffset = Math.max(endOffset, next.getEndOffset());
            }
            ByteBuffer target = allocateTarget((int) (endOffset - first.offset), scratch);
            requests.add(new Request(locations.subList(startIndex, endIndex), first.offset, target));
        }
        return requests;
    }

    private static ByteBuffer allocateTarget(int sizeBytes, ByteBuffer scratch) {
        if (sizeBytes > scratch.remaining()) {
            return ByteBuffer.allocate(sizeBytes);
        }
        scratch.position(scratch.position() + sizeBytes);
        return scratch.slice(scratch.position() - sizeBytes, sizeBytes);
    }

    private static <V> V extractValue(Request request, Location location, ValueFactory<V> factory) {
        ByteBuffer target = request.target;
        int startIndex = target.arrayOffset() + (int) (location.offset - request.offset);
        byte[] bytes = target.array();
        int length = location.reference.length();
        if (BlobReference.computeChecksum(bytes, startIndex, length) != location.reference.checksum()) {
            throw location.file.createCorruption("has a checksum mismatch", location.reference.address());
        }
        return factory.createValue(bytes, startIndex, length);
    }
}
