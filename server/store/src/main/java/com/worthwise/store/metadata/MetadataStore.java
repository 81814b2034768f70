package com.worthwise.store.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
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
        try {
            return decodeRow(storedRow, matcher);
        } catch (IOException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a metadata row cannot be parsed", e);
        }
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

    /** Skips the readers after the first that {@code matcher} accepts, which can take a megabyte. The result shares no bytes with {@code row}. */
    private static DocumentMetadata decodeRow(byte[] row, DocumentMatcher matcher) throws IOException {
        CodedInputStream input =
                CodedInputStream.newInstance(row, DocumentRows.PREFIX_BYTES, row.length - DocumentRows.PREFIX_BYTES);
        DocumentMetadata.Builder metadata = DocumentMetadata.newBuilder();
        boolean readable = false;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int fieldNumber = WireFormat.getTagFieldNumber(tag);
            if (fieldNumber == MetadataRow.VERSION_FIELD_NUMBER) {
                metadata.setVersion(input.readUInt64());
            } else if (fieldNumber == MetadataRow.HEADER_FIELD_NUMBER) {
                int rowLimit = input.pushLimit(input.readRawVarint32());
                splitHeader(row, input, metadata);
                input.popLimit(rowLimit);
            } else if (fieldNumber == MetadataRow.READERS_FIELD_NUMBER && !readable) {
                readable = matcher.isPrincipal(input.readStringRequireUtf8());
            } else {
                input.skipField(tag);
            }
        }
        boolean matches = readable
                && (!matcher.hasConditions()
                        || matcher.matchesAttributes(DocumentHeader.parseFrom(metadata.getTitleAndAttributes())
                                .getAttributesList()));
        return (matches ? metadata : metadata.clearTitleAndAttributes().clearChunkList()).build();
    }

    /** Copies the chunk list and the other fields of the header that {@code input} is limited to, without parsing those. */
    private static void splitHeader(byte[] row, CodedInputStream input, DocumentMetadata.Builder metadata)
            throws IOException {
        int startOffset = DocumentRows.PREFIX_BYTES + input.getTotalBytesRead();
        int endOffset = startOffset;
        // Fields are serialized in the order of their numbers, so the chunk list follows the title and the attributes.
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == DocumentHeader.CHUNK_LIST_FIELD_NUMBER) {
                metadata.setChunkList(input.readBytes());
            } else {
                input.skipField(tag);
                if (WireFormat.getTagFieldNumber(tag) < DocumentHeader.CHUNK_LIST_FIELD_NUMBER) {
                    endOffset = DocumentRows.PREFIX_BYTES + input.getTotalBytesRead();
                }
            }
        }
        metadata.setTitleAndAttributes(ByteString.copyFrom(row, startOffset, endOffset - startOffset));
    }
}
