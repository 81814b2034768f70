package com.worthwise.consensus.wal;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.format.StoredFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the write-ahead log. Not thread-safe. All integers are big-endian.
 *
 * <pre>
 * header: magic (4) | format version (4) | segment number (8) | salt (4) | CRC32C of the preceding bytes (4)
 * frame:  payload length (4) | CRC32C of the payload, XOR length, XOR salt (4) | WalRecord
 * </pre>
 *
 * A frame of length 0 seals the segment. Each segment has another salt, so the frames that a recycled file still holds are
 * invalid. Zeros can follow the last frame.
 */
final class SegmentFile implements AutoCloseable {
    /** How the valid part of a segment ends. */
    enum Ending {
        SEALED,
        UNSEALED,
        NO_HEADER
    }

    private static final int MAGIC = 0x5757414c;
    private static final int FIRST_VERSION_WITH_MANIFEST = 3;
    private static final int HEADER_BYTES = 24;
    private static final int FRAME_HEADER_BYTES = 8;
    private static final int SCAN_BUFFER_BYTES = 64 << 10;

    /** A record starts with this tag of {@code log_id}, and then its 8 little-endian bytes. */
    private static final byte LOG_ID_TAG = WalRecord.LOG_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;

    private static final int FRAME_PREFIX_BYTES = FRAME_HEADER_BYTES + 1 + Long.BYTES;
    private static final byte[] ZERO_BLOCK = new byte[DiskFile.BLOCK_BYTES];

    private final DiskFile file;
    private final boolean hasPeers;
    private final long number;
    private final ByteBuffer buffer;
    private final CRC32C checksum = new CRC32C();
    private int salt;

    private boolean predatesManifest;

    /** The offset of the buffer's first byte. */
    private long fileOffset;

    /** The bytes at the start of the buffer that the file already has. They begin the block that the next write completes. */
    private int writtenBufferBytes;

    /**
     * @param salt is written to a new header, and stands in for a damaged one
     * @param buffer collects frames between writes. It must be empty and have whole blocks, and is empty again after {@link #seal}
     */
    SegmentFile(DiskFile file, long number, int salt, ByteBuffer buffer, boolean hasPeers) {
        this.hasPeers = hasPeers;
        this.salt = salt;
        this.file = file;
        this.number = number;
        this.buffer = buffer;
    }

    long getSizeBytes() {
        return fileOffset + buffer.position();
    }

    void writeHeader() {
        // A replay caches the file in large folios, and each fsync would then scan the whole of one.
        file.dropCachedPages();
        file.bypassPageCache();
        buffer.putInt(MAGIC)
                .putInt(StoredFormat.WRITE_AHEAD_LOG.getCurrentVersion())
                .putLong(number)
                .putInt(salt);
        buffer.putInt(computeChecksum(buffer.slice(0, HEADER_BYTES - Integer.BYTES)));
    }

    void appendRecord(WalRecord record) {
        int length = record.getSerializedSize();
        if (buffer.remaining() < FRAME_HEADER_BYTES + length) {
            writeBuffer();
        }
        if (buffer.remaining() < FRAME_HEADER_BYTES + length) {
            appendLargePayload(record.toByteArray());
            return;
        }
        int payloadOffset = buffer.position() + FRAME_HEADER_BYTES;
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(buffer.slice(payloadOffset, length));
            record.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new IllegalStateException("WAL record exceeds its serialized size: length=" + length, e);
        }
        putFrameHeader(buffer.slice(payloadOffset, length));
        buffer.position(payloadOffset + length);
    }

    /** Durably marks the end of the segment, after the last record that was appended or replayed. */
    void seal() {
        writeBuffer();
        putFrameHeader(ByteBuffer.allocate(0));
        sync();
        fileOffset += buffer.position();
        buffer.clear();
        writtenBufferBytes = 0;
    }

    /** Writes the header and the replayed records to the empty file {@code target}, and seals that. */
    void copyReplayedRecords(SegmentFile target) {
        target.salt = salt;
        while (target.fileOffset < fileOffset) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(fileOffset - target.fileOffset, SCAN_BUFFER_BYTES));
            file.read(target.fileOffset, bytes);
            target.file.write(target.fileOffset, bytes.flip());
            target.fileOffset += bytes.capacity();
        }
        target.seal();
    }

    void sync() {
        writeBuffer();
        file.sync();
    }

    /** Returns true if the header is intact, and is from a release that kept no {@link WalManifest}. */
    boolean predatesManifest() {
        return readHeader() && predatesManifest;
    }

    /** Passes the records before the first invalid frame to {@code consumer}. */
    Ending replayRecords(Consumer<WalRecord> consumer) {
        if (!readHeader() && readPayload(HEADER_BYTES, file.getSizeBytes()) == null) {
            return Ending.NO_HEADER;
        }
        fileOffset = HEADER_BYTES;
        return replayFrames(consumer);
    }

    /**
     * Passes the valid records that follow the damage at which {@link #replayRecords} ended to {@code scan}. Returns true
     * if the last of them is followed by the seal.
     */
    boolean salvageRecords(SalvageScan scan) {
        long validEndOffset = fileOffset;
        boolean sealed = false;
        while (!sealed && seekNextFrame(scan)) {
            scan.recordGap();
            sealed = replayFrames(scan::addRecord) == Ending.SEALED;
        }
        fileOffset = validEndOffset;
        return sealed;
    }

    /** Like {@link #salvageRecords}, from the start of the file. */
    boolean salvageAllRecords(SalvageScan scan) {
        return replayRecords(scan::addRecord) == Ending.SEALED || salvageRecords(scan);
    }

    private Ending replayFrames(Consumer<WalRecord> consumer) {
        long fileBytes = file.getSizeBytes();
        for (byte[] payload = readPayload(fileOffset, fileBytes);
                payload != null;
                payload = readPayload(fileOffset, fileBytes)) {
            if (payload.length == 0) {
                return Ending.SEALED;
            }
            consumer.accept(parseRecord(payload));
            fileOffset += FRAME_HEADER_BYTES + payload.length;
        }
        return Ending.UNSEALED;
    }

    /** Moves to the next valid frame of a known log. The log's ID selects the few offsets that are worth a checksum. */
    private boolean seekNextFrame(SalvageScan scan) {
        long fileBytes = file.getSizeBytes();
        ByteBuffer window =
                ByteBuffer.allocate(SCAN_BUFFER_BYTES + FRAME_PREFIX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (long windowOffset = fileOffset + 1; windowOffset < fileBytes; windowOffset += SCAN_BUFFER_BYTES) {
            int lastIndex = WalReads.readOrZeroFill(file, hasPeers, windowOffset, window.clear()) - FRAME_PREFIX_BYTES;
            for (int index = 0; index <= lastIndex; index++) {
                if (window.get(index + FRAME_HEADER_BYTES) == LOG_ID_TAG
                        && scan.isKnownLog(window.getLong(index + FRAME_HEADER_BYTES + 1))
                        && readPayload(windowOffset + index, fileBytes) != null) {
                    fileOffset = windowOffset + index;
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns null unless a valid frame starts at {@code offset}. */
    private byte @Nullable [] readPayload(long offset, long fileBytes) {
        long maxLength = fileBytes - offset - FRAME_HEADER_BYTES;
        ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
        if (maxLength < 0
                || WalReads.readOrZeroFill(file, hasPeers, offset, header) < FRAME_HEADER_BYTES
                || header.getInt(0) < 0
                || header.getInt(0) > maxLength) {
            return null;
        }
        byte[] payload = new byte[header.getInt(0)];
        WalReads.readOrZeroFill(file, hasPeers, offset + FRAME_HEADER_BYTES, ByteBuffer.wrap(payload));
        return header.getInt(Integer.BYTES) == computeFrameChecksum(ByteBuffer.wrap(payload)) ? payload : null;
    }

    @Override
    public void close() {
        file.close();
    }

    private boolean readHeader() {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        int checkedBytes = HEADER_BYTES - Integer.BYTES;
        if (WalReads.readOrZeroFill(file, hasPeers, 0, header) < HEADER_BYTES
                || header.getInt(checkedBytes) != computeChecksum(header.slice(0, checkedBytes))
                || header.flip().getInt() != MAGIC) {
            return false;
        }
        int formatVersion = header.getInt();
        StoredFormat.WRITE_AHEAD_LOG.checkReadable(formatVersion, "WAL segment " + number);
        predatesManifest = formatVersion < FIRST_VERSION_WITH_MANIFEST;
        if (header.getLong() != number) {
            return false;
        }
        salt = header.getInt();
        return true;
    }

    /** Returns null unless {@code frame} is one valid frame of a segment with {@code salt}. */
    static @Nullable WalRecord parseFrame(byte[] frame, int salt) {
        int length = frame.length - FRAME_HEADER_BYTES;
        CRC32C payloadChecksum = new CRC32C();
        payloadChecksum.update(frame, FRAME_HEADER_BYTES, length);
        ByteBuffer header = ByteBuffer.wrap(frame);
        try {
            return header.getInt() == length && header.getInt() == ((int) payloadChecksum.getValue() ^ length ^ salt)
                    ? parsePayload(frame, FRAME_HEADER_BYTES)
                    : null;
        } catch (IOException _) {
            return null;
        }
    }

    private static WalRecord parsePayload(byte[] bytes, int offset) throws IOException {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset)
                .newCodedInput();
        input.enableAliasing(true);
        return WalRecord.parseFrom(input);
    }

    private WalRecord parseRecord(byte[] payload) {
        try {
            return parsePayload(payload, 0);
        } catch (IOException e) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT,
                    "WAL record has a valid checksum but cannot be parsed: segment=" + number + " offset=" + fileOffset,
                    e);
        }
    }

    private void appendLargePayload(byte[] payload) {
        putFrameHeader(ByteBuffer.wrap(payload));
        int offset = 0;
        while (offset < payload.length) {
            int length = Math.min(buffer.remaining(), payload.length - offset);
            buffer.put(payload, offset, length);
            offset += length;
            writeBuffer();
        }
    }

    private void putFrameHeader(ByteBuffer payload) {
        buffer.putInt(payload.remaining()).putInt(computeFrameChecksum(payload));
    }

    private int computeFrameChecksum(ByteBuffer payload) {
        int length = payload.remaining();
        return computeChecksum(payload) ^ length ^ salt;
    }

    private int computeChecksum(ByteBuffer bytes) {
        checksum.reset();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** Writes whole blocks, as direct I/O requires. So the next write repeats the frames in the last block, as the page cache would. */
    private void writeBuffer() {
        int length = buffer.position();
        if (length == writtenBufferBytes) {
            return;
        }
        long endOffset = fileOffset + length;
        buffer.put(ZERO_BLOCK, 0, Math.min(buffer.remaining(), Math.floorMod(-endOffset, ZERO_BLOCK.length)));
        file.write(fileOffset, buffer.flip());
        writtenBufferBytes = Math.min(length, Math.floorMod(endOffset, ZERO_BLOCK.length));
        fileOffset = endOffset - writtenBufferBytes;
        buffer.limit(length).position(length - writtenBufferBytes).compact();
    }
}
