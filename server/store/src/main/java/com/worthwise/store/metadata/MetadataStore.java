package com.worthwise.store.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.ReaderListInterning;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReadCost;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The metadata store of one replica.
 *
 * <pre>documents: document key -> row prefix | MetadataRow</pre>
 */
final class MetadataStore implements Store {
    static final Table DOCUMENTS = new Table("documents", Table.Layout.CLUSTERED_VALUES, "metadata")
            .withInterning(new ReaderListInterning(_ -> DocumentRows.PREFIX_BYTES, MetadataRow.READERS_FIELD_NUMBER));

    /** Bounds the stored rows that one read holds at a time. */
    private static final int MAX_SLICE_BYTES = 4 << 20;

    private static final int MAX_LOOKUP_BYTES = 2 << 20;
    private static final int MAX_SLICE_ROW_COUNT = 64;

    private final AtomicInteger largestRowBytes = new AtomicInteger(1);
    private final DatabaseReader database;

    MetadataStore(DatabaseReader database) {
        this.database = database;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (DocumentChange change : batch.changes()) {
            if (change.isTombstone()) {
                mutations.delete(DOCUMENTS, change.key());
            } else {
                byte[] row = encodeRow(change.change());
                recordRowSize(row);
                mutations.put(DOCUMENTS, change.key(), row);
            }
        }
        return () -> {};
    }

    @Override
    public boolean needsPreviousRow(Change first) {
        return false;
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        if (!Arrays.equals(documentRow, encodeRow(document))) {
            report.addMismatched(document.getKey(), "the title, attributes, readers or chunk list differ");
        }
    }

    /** Returns the response to {@code request}, without the freshness. */
    GetMetadataResponse.Builder readRows(GetMetadataRequest request) {
        DocumentMatcher matcher = new DocumentMatcher(request.getFilter());
        List<byte[]> keys = request.getDocumentKeysList().stream()
                .map(ByteString::toByteArray)
                .toList();
        long maxResponseBytes = request.getMaxResponseBytes() == 0 ? Long.MAX_VALUE : request.getMaxResponseBytes();
        GetMetadataResponse.Builder response = GetMetadataResponse.newBuilder();
        long responseBytes = 0;
        for (int start = 0, end; start < keys.size(); start = end) {
            end = Math.min(
                    keys.size(), start + Math.clamp(MAX_SLICE_BYTES / largestRowBytes.get(), 1, MAX_SLICE_ROW_COUNT));
            for (byte[] row : database.getValues(DOCUMENTS, keys.subList(start, end))) {
                DocumentMetadata metadata =
                        row == null ? DocumentMetadata.getDefaultInstance() : selectFields(row, matcher);
                responseBytes += metadata.getSerializedSize();
                if (responseBytes <= maxResponseBytes) {
                    response.addRows(metadata);
                }
            }
        }
        return responseBytes <= maxResponseBytes
                ? response
                : response.clearRows().setRequiredBytes(responseBytes);
    }

    /** A read that can take megabytes must not occupy the threads that writes and small reads need. */
    ReadCost estimateCost(GetMetadataRequest request) {
        long maxBytes = (long) request.getDocumentKeysCount() * largestRowBytes.get()
                + HeapSizes.estimateBytes(request.getFilter());
        return maxBytes > MAX_LOOKUP_BYTES ? ReadCost.SHORT_SCAN : ReadCost.LOOKUP;
    }

    private DocumentMetadata selectFields(byte[] storedRow, DocumentMatcher matcher) {
        recordRowSize(storedRow);
        MetadataRow row = decodeRow(storedRow, matcher);
        DocumentHeader header = row.getHeader();
        DocumentMetadata.Builder metadata = DocumentMetadata.newBuilder().setVersion(row.getVersion());
        if (matcher.matchesDocument(row.getReadersList(), header.getAttributesList())) {
            metadata.setChunkList(header.getChunkList())
                    .setTitleAndAttributes(
                            header.toBuilder().clearChunkList().build().toByteString());
        }
        return metadata.build();
    }

    private void recordRowSize(byte[] row) {
        if (row.length > largestRowBytes.get()) {
            largestRowBytes.accumulateAndGet(row.length, Math::max);
        }
    }

    private static byte[] encodeRow(Change document) {
        MetadataRow metadata = MetadataRow.newBuilder()
                .setVersion(document.getVersion())
                .setHeader(document.getHeader())
                .addAllReaders(document.getReadersList())
                .build();
        int payloadBytes = metadata.getSerializedSize();
        byte[] row = DocumentRows.allocateRow(document, payloadBytes).array();
        try {
            metadata.writeTo(CodedOutputStream.newInstance(row, DocumentRows.PREFIX_BYTES, payloadBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return row;
    }

    /** Keeps only the first reader that {@code matcher} accepts, and skips the later ones, which can take a megabyte. */
    private static MetadataRow decodeRow(byte[] row, DocumentMatcher matcher) {
        CodedInputStream input =
                CodedInputStream.newInstance(row, DocumentRows.PREFIX_BYTES, row.length - DocumentRows.PREFIX_BYTES);
        MetadataRow.Builder decoded = MetadataRow.newBuilder();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                int fieldNumber = WireFormat.getTagFieldNumber(tag);
                if (fieldNumber == MetadataRow.VERSION_FIELD_NUMBER) {
                    decoded.setVersion(input.readUInt64());
                } else if (fieldNumber == MetadataRow.HEADER_FIELD_NUMBER) {
                    decoded.setHeader(
                            input.readMessage(DocumentHeader.parser(), ExtensionRegistryLite.getEmptyRegistry()));
                } else if (fieldNumber == MetadataRow.READERS_FIELD_NUMBER && decoded.getReadersCount() == 0) {
                    String reader = input.readStringRequireUtf8();
                    if (matcher.matchesReaders(List.of(reader))) {
                        decoded.addReaders(reader);
                    }
                } else {
                    input.skipField(tag);
                }
            }
            return decoded.build();
        } catch (IOException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a metadata row cannot be parsed", e);
        }
    }
}
