package com.worthwise.store.postings;

import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.file.Checksums;
import com.worthwise.keyword.RunOutput;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Appends one term run, and then the checksums of its pieces, with which a scrub can check it in short steps. */
final class PieceWriter implements RunOutput {
    private final ExtentFormat.BlockSink sink;
    private final CRC32C checksum = new CRC32C();
    private final IntArrayList checksums = new IntArrayList();
    private int pieceBytes;

    PieceWriter(ExtentFormat.BlockSink sink) {
        this.sink = sink;
    }

    @Override
    public void appendBytes(byte[] bytes, int offset, int length) {
        sink.writeBytes(bytes, offset, length);
        for (int position = 0; position < length; ) {
            if (pieceBytes == PageExtent.RUN_PIECE_BYTES) {
                finishPiece();
            }
            int count = Math.min(length - position, PageExtent.RUN_PIECE_BYTES - pieceBytes);
            checksum.update(bytes, offset + position, count);
            position += count;
            pieceBytes += count;
        }
    }

    void writeChecksums() {
        finishPiece();
        ByteBuffer table = ByteBuffer.allocate(checksums.size() * Checksums.BYTES);
        table.asIntBuffer().put(checksums.toIntArray());
        sink.writeBytes(table.array(), 0, table.capacity());
    }

    private void finishPiece() {
        checksums.add((int) checksum.getValue());
        checksum.reset();
        pieceBytes = 0;
    }
}
