package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Checks the values of rows in the order of their addresses, with large reads. For use by one thread. */
final class BlobVerifier {
    private static final byte[] NO_KEY = {};

    /** The rows are scanned once for each such part of the files, which bounds the references on the heap. */
    private static final int PASS_COUNT = 4;

    private final BlobContext context;
    private final ByteBuffer buffer = ByteBuffer.allocate(2 * BlobLog.BUFFER_BYTES);
    private @Nullable BlobFile bufferedFile;
    private long bufferOffset;

    BlobVerifier(BlobContext context) {
        this.context = context;
    }

    /** Throws CORRUPT unless {@code files} hold the intact value of every reference in {@code rows}. */
    void verifyValues(DatabaseReader rows, List<Table> tables, BlobDirectory.FileSet files) {
        for (int passIndex = 0; passIndex < PASS_COUNT; passIndex++) {
            List<BlobReference> references = new ArrayList<>();
            for (Table table : tables) {
                try (DatabaseReader.Cursor cursor = rows.openCursor(table, NO_KEY, NO_KEY)) {
                    while (cursor.advance()) {
                        BlobReference reference = BlobReference.parseRow(cursor.getValue());
                        if (reference.length() > 0
                                && files.findFileIndex(reference.address()) % PASS_COUNT == passIndex) {
                            references.add(reference);
                        }
                    }
                }
            }
            references.sort(Comparator.comparingLong(BlobReference::address));
            references.forEach(
                    reference -> verifyValue(files.files.get(files.findFileIndex(reference.address())), reference));
        }
    }

    private void verifyValue(BlobFile file, BlobReference reference) {
        CRC32C checksum = new CRC32C();
        long offset = file.findOffset(reference.address(), reference.length());
        if (offset >= file.writtenBytes) {
            // The value is not on the disk yet.
            return;
        }
        for (long endOffset = offset + reference.length(); offset < endOffset; ) {
            if (!file.equals(bufferedFile) || offset < bufferOffset || offset >= bufferOffset + buffer.limit()) {
                bufferedFile = file;
                bufferOffset = offset;
                context.volume.readUncached(List.of(new FileRead(file.file, offset, buffer.clear())));
                if (!buffer.flip().hasRemaining()) {
                    throw file.createCorruption("is truncated", reference.address());
                }
            }
            int byteCount = (int) (Math.min(endOffset, bufferOffset + buffer.limit()) - offset);
            checksum.update(buffer.slice((int) (offset - bufferOffset), byteCount));
            offset += byteCount;
        }
        if ((int) checksum.getValue() != reference.checksum()) {
            throw file.createCorruption("has a checksum mismatch", reference.address());
        }
    }
}
