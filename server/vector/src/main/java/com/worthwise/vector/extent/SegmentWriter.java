package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one part of a {@link Segment} from entries in key order. Documents with equal hashes share an extent. */
final class SegmentWriter {
    /** Below this many vectors, reading planes and then single records costs as much as reading all records. */
    private static final int MIN_PLANE_VECTOR_COUNT = 1024;

    // A search of a large workspace needs few records of any extent, so small extents of it get planes too.
    private static final int MIN_WORKSPACE_VECTOR_COUNT = 2048;
    private static final int MIN_PARTIAL_VECTOR_COUNT = 32;

    /** A scan of a larger workspace is cheaper without the second plane, and an index reads records without any. */
    private static final int MAX_SPLIT_WORKSPACE_VECTOR_COUNT = 12_000;

    private static final int MAX_EXTENT_VECTOR_BYTES = 2 << 20;
    private static final int MAX_EXTENT_DOCUMENT_BYTES = 256 << 10;
    private static final int BUFFER_BYTES = 256 << 10;

    /** A torn write of a new part must not damage a block of the previous one. */
    private static final int PART_ALIGNMENT_BYTES = 4096;

    /** Bounds the dirty page cache, and with it the delay of other fsyncs. */
    private static final int SYNC_INTERVAL_BYTES = 8 << 20;

    private final VectorCodec codec;
    private final RecordCodec records;
    private final SegmentFile file;
    private final long previousSizeBytes;
    private final int maxSplitWorkspaceSize;
    private final List<Segment> segments;

    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final ExtentDirectory.Builder directory = new ExtentDirectory.Builder();
    private long bufferOffset;
    private long syncedOffset;

    /** Null at the start of a part, which can continue a workspace. */
    private @Nullable ByteString lastWrittenWorkspaceKey;

    // The extent that is being collected.
    private final List<DocumentEntry> entries = new ArrayList<>();
    private ByteString workspaceKey = ByteString.EMPTY;
    private boolean deletesWorkspace;
    private long workspaceVectorCount;
    private long vectorBytes;
    private long documentBytes;

    /** Appends to the first {@code previousSizeBytes} of {@code file}. The replica's {@code segments} tell the size of a workspace. */
    SegmentWriter(
            VectorCodec codec, SegmentFile file, long previousSizeBytes, List<Segment> segments, int indexThreshold) {
        maxSplitWorkspaceSize = Math.min(MAX_SPLIT_WORKSPACE_VECTOR_COUNT, indexThreshold);
        this.segments = segments;
        this.codec = codec;
        records = new RecordCodec(codec);
        this.file = file;
        this.previousSizeBytes = previousSizeBytes;
        bufferOffset = Math.ceilDiv(previousSizeBytes, PART_ALIGNMENT_BYTES) * PART_ALIGNMENT_BYTES;
        syncedOffset = bufferOffset;
    }

    void addEntry(DocumentEntry entry) {
        ByteString entryWorkspaceKey = Keys.getWorkspaceKey(entry.getKey());
        boolean full = vectorBytes >= MAX_EXTENT_VECTOR_BYTES || documentBytes >= MAX_EXTENT_DOCUMENT_BYTES;
        if (!entryWorkspaceKey.equals(workspaceKey)
                || (full && !haveEqualHashes(entry.getKey(), entries.getLast().getKey()))) {
            writeExtent();
            workspaceVectorCount = entryWorkspaceKey.equals(workspaceKey) ? workspaceVectorCount : 0;
            workspaceKey = entryWorkspaceKey;
        }
        if (entry.isWorkspaceDeletion()) {
            deletesWorkspace = true;
            return;
        }
        entries.add(entry);
        workspaceVectorCount += entry.vectors.size();
        vectorBytes += (long) entry.vectors.size() * codec.getCodeBytes();
        documentBytes += entry.key.length + entry.access.size() + (long) entry.inheritedHashes.size() * ChunkHash.BYTES;
    }

    /** Returns true if {@code key} has the workspace and the document hash of {@code documentKey}. */
    static boolean haveEqualHashes(ByteString key, ByteString documentKey) {
        return key.startsWith(documentKey.substring(
                0,
                Math.min(documentKey.size(), Keys.getWorkspaceKey(documentKey).size() + Long.BYTES)));
    }

    /** Makes the part durable, and returns the size of the segment. */
    long finishPart() {
        writeExtent();
        byte[] directoryBlock = directory
                .encodePart()
                .concat(ByteString.copyFrom(new byte[Checksums.BYTES]))
                .toByteArray();
        writeBlock(directoryBlock);
        byte[] footer = new byte[Segment.FOOTER_BYTES];
        ByteBuffer.wrap(footer)
                .putInt(directoryBlock.length)
                .putLong(previousSizeBytes)
                .putInt(StoredFormat.VECTOR_SEGMENT.getCurrentVersion());
        writeBlock(footer);
        drainBuffer(0);
        return bufferOffset;
    }

    private void writeExtent() {
        if (entries.isEmpty() && !deletesWorkspace) {
            return;
        }
        List<byte[]> vectors = new ArrayList<>();
        entries.forEach(entry -> vectors.addAll(entry.vectors));
        int valueBytes = 0;
        for (byte[] vector : vectors) {
            valueBytes = Math.max(valueBytes, vector.length);
        }
        byte[] documents = StoredDocuments.encodeSection(workspaceKey.size(), entries);
        // A copy can bring the codes of another model, which the store refuses only when it opens.
        boolean raw = vectors.isEmpty()
                || vectors.stream().anyMatch(vector -> !codec.isCodeSize(vector.length - VectorRows.CODE_OFFSET));
        long workspaceSize = raw || vectors.size() < MIN_PARTIAL_VECTOR_COUNT ? 0 : estimateWorkspaceSize();
        boolean hasPlanes =
                !raw && (vectors.size() >= MIN_PLANE_VECTOR_COUNT || workspaceSize >= MIN_WORKSPACE_VECTOR_COUNT);
        Extent.Layout layout = raw
                ? Extent.Layout.RAW
                : hasPlanes && workspaceSize <= maxSplitWorkspaceSize ? Extent.Layout.SPLIT : Extent.Layout.PACKED;
        Extent extent = new Extent(
                file,
                bufferOffset + buffer.position(),
                entries.isEmpty() || (lastWrittenWorkspaceKey != null && !lastWrittenWorkspaceKey.equals(workspaceKey))
                        ? 0
                        : ChunkReader.getDocumentHash(entries.getFirst().getKey()),
                deletesWorkspace,
                vectors.size(),
                documents.length,
                hasPlanes ? PlaneEstimator.getSignPlaneBytes(codec, vectors.size()) + Checksums.BYTES : 0,
                hasPlanes ? PlaneEstimator.getSecondPlaneBytes(codec, vectors.size()) + Checksums.BYTES : 0,
                records.computeRecordBytes(layout, valueBytes, vectors),
                valueBytes,
                layout);
        writeBlock(documents);
        if (hasPlanes) {
            writePlanes(extent, vectors);
        }
        vectors.forEach(vector -> writeBlock(records.encodeRecord(extent, vector)));
        directory.addExtent(workspaceKey, extent);
        lastWrittenWorkspaceKey = workspaceKey;
        entries.clear();
        deletesWorkspace = false;
        vectorBytes = 0;
        documentBytes = 0;
    }

    private long estimateWorkspaceSize() {
        byte[] key = workspaceKey.toByteArray();
        return Math.max(
                workspaceVectorCount,
                segments.stream()
                        .mapToLong(segment -> segment.findWorkspace(key).countVectors())
                        .sum());
    }

    private void writePlanes(Extent extent, List<byte[]> vectors) {
        byte[] signPlane = new byte[extent.signPlaneBytes()];
        byte[] secondPlane = new byte[extent.secondPlaneBytes()];
        for (int index = 0; index < vectors.size(); index++) {
            PlaneEstimator.writePlanes(
                    codec,
                    vectors.get(index),
                    VectorRows.CODE_OFFSET,
                    index,
                    MemorySegment.ofArray(signPlane),
                    MemorySegment.ofArray(secondPlane));
        }
        writeBlock(signPlane);
        writeBlock(secondPlane);
    }

    /** Sets the checksum at the end of {@code block}, and appends it. */
    private void writeBlock(byte[] block) {
        Checksums.writeChecksum(block, 0, block.length);

        for (int offset = 0; offset < block.length; ) {
            if (!buffer.hasRemaining()) {
                drainBuffer(SYNC_INTERVAL_BYTES);
            }
            int count = Math.min(buffer.remaining(), block.length - offset);
            buffer.put(block, offset, count);
            offset += count;
        }
    }

    private void drainBuffer(int maxUnsyncedBytes) {
        file.diskFile.write(bufferOffset, buffer.flip());
        bufferOffset += buffer.limit();
        buffer.clear();
        if (bufferOffset - syncedOffset > maxUnsyncedBytes) {
            file.diskFile.sync();
            file.diskFile.dropCachedPages();

            syncedOffset = bufferOffset;
        }
    }
}
