package com.worthwise.storage.blob;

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

    private BlobBatchRead() {}

    /** A null row has a null value. */
    static List<byte @Nullable []> readValues(
            BlobContext context, BlobDirectory.FileSet files, List<byte @Nullable []> referenceRows) {
        List<byte @Nullable []> values = new ArrayList<>(referenceRows.size());
        List<Location> locations = new ArrayList<>(referenceRows.size());
        for (byte[] row : referenceRows) {
            BlobReference reference = row == null ? null : BlobReference.parseRow(row);
            if (reference != null && reference.length() > 0) {
                BlobFile file = files.files.get(files.findFileIndex(reference.address()));
                locations.add(new Location(
                        values.size(), reference, file, file.findOffset(reference.address(), reference.length())));
            }
            values.add(reference == null ? null : new byte[0]);
        }
        locations.sort(Comparator.comparingLong(location -> location.reference.address()));
        List<Request> requests = mergeLocations(locations);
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
            request.locations.forEach(location -> values.set(location.valueIndex, extractValue(request, location)));
        }
        return values;
    }

    private static List<Request> mergeLocations(List<Location> locations) {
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
            ByteBuffer target = ByteBuffer.allocate((int) (endOffset - first.offset));
            requests.add(new Request(locations.subList(startIndex, endIndex), first.offset, target));
        }
        return requests;
    }

    @SuppressWarnings("ByteBufferBackingArray") // mergeLocations allocates each target.
    private static byte[] extractValue(Request request, Location location) {
        int startIndex = (int) (location.offset - request.offset);
        byte[] value = request.locations.size() == 1
                ? request.target.array()
                : Arrays.copyOfRange(request.target.array(), startIndex, startIndex + location.reference.length());
        if (BlobReference.computeChecksum(value) != location.reference.checksum()) {
            throw location.file.createCorruption("has a checksum mismatch", location.reference.address());
        }
        return value;
    }
}
