package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.file.Checksums;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one part of a {@link Segment} from entries in key order. Documents with equal hashes share an extent. */
public final class SegmentWriter implements ExtentFormat.BlockSink {
    private static final int BUFFER_BYTES = 256 << 10;

    /** A torn write of a new part must not damage a block of the previous one. */
    private static final int PART_ALIGNMENT_BYTES = 4096;

    /** Bounds the dirty page cache, and with it the delay of other fsyncs. */
    private static final int SYNC_INTERVAL_BYTES = 8 << 20;

    private final ExtentFormat format;
    private final ExtentFormat.ItemEncoder encoder;
    private final SegmentFile file;
    private final Runnable checkProgress;
    private final long previousSizeBytes;

    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final ExtentDirectory.Builder directory = new ExtentDirectory.Builder();
    private ByteBuffer section = ByteBuffer.allocate(0);
    private long bufferOffset;
    private long syncedOffset;

    /** Null at the start of a part, which can continue a workspace. */
    private @Nullable ByteString lastWrittenWorkspaceKey;

    // The extent that is being collected.
    private final List<DocumentEntry> entries = new ArrayList<>();
    private ByteString workspaceKey = ByteString.EMPTY;
    private byte[] workspaceKeyBytes = {};
    private boolean deletesWorkspace;
    private int itemCount;
    private long documentBytes;
    private long accessBytes;

    /** Appends to the first {@code previousSizeBytes} of {@code file}. {@code checkProgress} follows each write, and can throw. */
    public SegmentWriter(
            ExtentFormat format,
            ExtentFormat.ItemEncoder encoder,
            SegmentFile file,
            long previousSizeBytes,
            Runnable checkProgress) {
        this.checkProgress = checkProgress;
        this.format = format;
        this.encoder = encoder;
        this.file = file;
        this.previousSizeBytes = previousSizeBytes;
        bufferOffset = Math.ceilDiv(previousSizeBytes, PART_ALIGNMENT_BYTES) * PART_ALIGNMENT_BYTES;
        syncedOffset = bufferOffset;
    }

    public void addEntry(DocumentEntry entry) {
        int prefixBytes = KeyBytes.getWorkspaceKeyBytes(entry.key, 0);
        boolean endsWorkspace =
                !Arrays.equals(entry.key, 0, prefixBytes, workspaceKeyBytes, 0, workspaceKeyBytes.length);
        if (endsWorkspace
                || (encoder.isFull(itemCount, documentBytes, accessBytes)
                        && KeyBytes.getDocumentHash(entry.key) != KeyBytes.getDocumentHash(entries.getLast().key))) {
            writeExtent(endsWorkspace);
            workspaceKeyBytes = Arrays.copyOf(entry.key, prefixBytes);
            workspaceKey = UnsafeByteOperations.unsafeWrap(workspaceKeyBytes);
        }
        if (entry.isWorkspaceDeletion()) {
            deletesWorkspace = true;
            return;
        }
        entries.add(entry);
        itemCount += entry.items.size();
        accessBytes += entry.access.size();
        documentBytes += entry.key.length + (long) entry.inheritedHashes.size() * ChunkHash.BYTES;
    }

    /** Returns true if {@code key} has the workspace and the document hash of {@code documentKey}. */
    public static boolean haveEqualHashes(ByteString key, ByteString documentKey) {
        return key.startsWith(documentKey.substring(
                0,
                Math.min(documentKey.size(), Keys.getWorkspaceKey(documentKey).size() + Long.BYTES)));
    }

    /** Makes the part durable, and returns the size of the segment. */
    public long finishPart() {
        writeExtent(true);
        byte[] directoryBlock = directory
                .encodePart()
                .concat(ByteString.copyFrom(new byte[Checksums.BYTES]))
                .toByteArray();
        writeBlock(directoryBlock);
        byte[] footer = new byte[Segment.FOOTER_BYTES];
        ByteBuffer.wrap(footer)
                .putInt(directoryBlock.length)
                .putLong(previousSizeBytes)
                .putInt(format.getStoredFormat().getCurrentVersion());
        writeBlock(footer);
        drainBuffer(0);
        return bufferOffset;
    }

    private void writeExtent(boolean endsWorkspace) {
        if (entries.isEmpty() && !deletesWorkspace) {
            return;
        }
        long offset = bufferOffset + buffer.position();
        section = StoredDocuments.encodeSection(workspaceKey.size(), entries, section);
        writeBlock(section);
        long firstDocumentHash =
                entries.isEmpty() || (lastWrittenWorkspaceKey != null && !lastWrittenWorkspaceKey.equals(workspaceKey))
                        ? 0
                        : KeyBytes.getDocumentHash(entries.getFirst().key);
        ExtentEntry.Layout layout = encoder.writeItems(workspaceKey, entries, endsWorkspace, this);
        directory.addExtent(
                workspaceKey,
                new ExtentEntry(file, offset, firstDocumentHash, deletesWorkspace, itemCount, section.limit(), layout));
        lastWrittenWorkspaceKey = workspaceKey;
        entries.clear();
        deletesWorkspace = false;
        itemCount = 0;
        documentBytes = 0;
        accessBytes = 0;
    }

    @Override
    public void writeBlock(byte[] block) {
        writeBlock(ByteBuffer.wrap(block));
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // The contract requires an array.
    public void writeBlock(ByteBuffer block) {
        Checksums.writeChecksum(block.array(), block.arrayOffset(), block.limit());
        writeBytes(block.array(), block.arrayOffset(), block.limit());
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            if (!buffer.hasRemaining()) {
                drainBuffer(SYNC_INTERVAL_BYTES);
                checkProgress.run();
            }
            int count = Math.min(buffer.remaining(), length - copiedBytes);
            buffer.put(bytes, offset + copiedBytes, count);
            copiedBytes += count;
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
