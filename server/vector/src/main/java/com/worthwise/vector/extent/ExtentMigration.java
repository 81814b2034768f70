package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.SegmentStore;
import com.worthwise.extent.SegmentWriter;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.extent.message.SegmentDescriptor;
import com.worthwise.extent.message.SegmentManifest;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Moves the vectors of row format 1, which were rows by document key and 2-byte slot, into one segment. */
public final class ExtentMigration implements RowMigration {
    private static final int FILE_ID = 1;

    private final VectorCodec codec;
    private final long batchBytes;

    /** A crash repeats about {@code batchBytes} of work. */
    public ExtentMigration(VectorCodec codec, long batchBytes) {
        this.codec = codec;
        this.batchBytes = batchBytes;
    }

    @Override
    public byte @Nullable [] migrateBatch(Target target, byte[] position, WriteBatch batch) {
        // A batch adds few rows, so the database would not make the previous position durable by itself.
        target.database().flush();
        SegmentManifest manifest = SegmentStore.readManifest(target.database());
        long sizeBytes =
                manifest.getSegmentsCount() == 0 ? 0 : manifest.getSegments(0).getSizeBytes();
        SegmentFile file = new SegmentFile(target.disk(), target.path(), FILE_ID, UnaryOperator.identity());
        try {
            VectorFormat format = new VectorFormat(codec, Integer.MAX_VALUE);
            SegmentWriter writer =
                    new SegmentWriter(format, format.createEncoder(List.of()), file, sizeBytes, () -> {});
            if (position.length == 0) {
                batch.deleteRange(VectorTables.SAMPLES, new byte[0], new byte[0]);
            }
            byte[] nextPosition = copyDocuments(target.database(), position, writer, batch);
            SegmentDescriptor.Builder segment =
                    SegmentDescriptor.newBuilder().setFileId(FILE_ID).setSizeBytes(writer.finishPart());
            SegmentStore.putManifest(
                    batch, SegmentManifest.newBuilder().addSegments(segment).build());
            if (nextPosition == null) {
                batch.deleteRange(VectorTables.VERSION_1_VECTORS, new byte[0], new byte[0]);
            }
            return nextPosition;
        } finally {
            file.releaseReference();
        }
    }

    private byte @Nullable [] copyDocuments(
            Database database, byte[] startKey, SegmentWriter writer, WriteBatch batch) {
        try (DatabaseReader.Cursor documents = database.openCursor(VectorTables.DOCUMENTS, startKey, new byte[0]);
                DatabaseReader.Cursor vectors =
                        database.openCursor(VectorTables.VERSION_1_VECTORS, startKey, new byte[0])) {
            boolean hasVector = vectors.advance();
            ByteString lastKey = ByteString.EMPTY;
            for (long copiedBytes = 0; documents.advance(); ) {
                DocumentEntry header = VectorRouter.createHeader(documents.getKey(), documents.getValue());
                if (copiedBytes >= batchBytes && !SegmentWriter.haveEqualHashes(header.getKey(), lastKey)) {
                    return header.key;
                }
                List<byte[]> values = new ArrayList<>();
                byte[] endKey = VectorTables.getPrefixEnd(header.getKey());
                for (;
                        hasVector && Arrays.compareUnsigned(vectors.getKey(), endKey) < 0;
                        hasVector = vectors.advance()) {
                    values.add(vectors.getValue());
                    byte[] key = VectorRows.createKey(header.getKey(), VectorRows.getHash(values.getLast()));
                    if (VectorRows.isSampled(key)) {
                        batch.put(VectorTables.SAMPLES, key, new byte[0]);
                    }
                }
                DocumentEntry entry = header.mergeWithOlder(DocumentEntry.createAddition(header.key, values));
                writer.addEntry(entry);
                copiedBytes += entry.estimateHeapBytes();
                lastKey = entry.getKey();
            }
            return null;
        }
    }
}
