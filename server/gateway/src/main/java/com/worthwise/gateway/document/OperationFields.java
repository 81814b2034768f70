package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.protocol.Attributes;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeList;
import com.worthwise.protocol.message.DeleteDocument;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.DocumentHeaderOrBuilder;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the fields of one document write, from a request or a batch element, and builds its operation. */
final class OperationFields {
    private static final int MAX_TEXT_BYTES = 4 << 20;
    private static final int MAX_TITLE_BYTES = 4 << 10;
    static final int MAX_READER_COUNT = 1000;
    private static final StringList DEFAULT_READERS =
            StringList.newBuilder().addValues("*").build();

    private final boolean batchElement;
    private boolean bulk;
    private byte @Nullable [] text;
    private @Nullable ByteString title;
    private @Nullable StringList readers;
    private @Nullable List<Attribute> attributes;
    private @Nullable Long sourceVersion;
    private @Nullable Long sourceTimeMillis;
    private @Nullable Long ifVersion;
    private @Nullable Long ifDeletedVersion;
    private @Nullable Long maxOverwrittenVersion;

    OperationFields(boolean batchElement) {
        this.batchElement = batchElement;
        bulk = batchElement;
    }

    void setBulk(boolean bulk) {
        this.bulk = bulk;
    }

    void readField(JsonInput input, String name) throws IOException {
        switch (name) {
            case "text" -> text = input.readUtf8(name, MAX_TEXT_BYTES);
            case "title" -> title = UnsafeByteOperations.unsafeWrap(input.readUtf8(name, MAX_TITLE_BYTES));
            case "readers" ->
                readers = StringList.newBuilder()
                        .addAllValues(input.readPrincipals(name, MAX_READER_COUNT))
                        .build();
            case "attributes" -> attributes = AttributeJson.readAttributes(input);
            case "source_version" -> sourceVersion = input.readInteger(name, 0, JsonInput.MAX_VERSION);
            default -> throw JsonInput.createUnknownFieldError(name);
        }
    }

    void setSourceVersion(@Nullable Long sourceVersion) {
        this.sourceVersion = sourceVersion;
    }

    void setSourceTimeMillis(long sourceTimeMillis) {
        this.sourceTimeMillis = sourceTimeMillis;
    }

    void setIfVersion(@Nullable Long ifVersion) {
        this.ifVersion = ifVersion;
    }

    void setIfDeletedVersion(@Nullable Long ifDeletedVersion) {
        this.ifDeletedVersion = ifDeletedVersion;
    }

    /** It takes effect only together with {@link #setIfDeletedVersion}. */
    void setMaxOverwrittenVersion(@Nullable Long maxOverwrittenVersion) {
        this.maxOverwrittenVersion = maxOverwrittenVersion;
    }

    WriteOperation buildPut(ByteString documentKey) {
        return addText(buildPutWithoutText(documentKey));
    }

    WriteOperation buildPutWithoutText(ByteString documentKey) {
        PutDocument.Builder put = PutDocument.newBuilder()
                .setHeader(
                        createHeader().setChunkList(Chunker.splitText(getText()).toBytes()));
        if (readers != null) {
            put.setReaders(readers);
        }
        return createBuilder(documentKey).setPut(put).build();
    }

    /** Returns the result of {@link #buildPutWithoutText} with the whole text, compressed. */
    WriteOperation addText(WriteOperation operation) {
        PutDocument.Builder put = operation.getPut().toBuilder();
        ByteString page = PageText.compressText(getText());
        return operation.toBuilder()
                .setPut(mayBecomeDelta(operation) ? put.setEditedText(page) : put.setPageText(page))
                .build();
    }

    /** A batch is usually an import, which has no base pages. */
    boolean mayBecomeDelta(WriteOperation operation) {
        return !batchElement
                && ChunkList.countChunks(operation.getPut().getHeader().getChunkList()) >= TextDeltas.MIN_CHUNK_COUNT;
    }

    byte[] getText() {
        return JsonInput.requireField(text, "text");
    }

    WriteOperation buildPatch(ByteString documentKey) {
        requireAbsent(text, "text", "patch");
        PatchDocument.Builder patch = PatchDocument.newBuilder();
        if (title != null) {
            patch.setTitleBytes(title);
        }
        if (readers != null) {
            patch.setReaders(readers);
        }
        if (attributes != null) {
            patch.setAttributes(AttributeList.newBuilder().addAllAttributes(attributes));
        }
        WriteOperation.Builder operation = createBuilder(documentKey).setPatch(patch);
        if (sourceVersion != null) {
            // A patch has no defaults, so its digest includes which fields it has. No put or delete digests a
            // page_text.
            ByteString presence = ByteString.copyFromUtf8(patch.hasTitle() + "," + patch.hasAttributes());
            operation.setOperationDigest(computeDigest(
                    normalizeContent().toBuilder().setPageText(presence).build(), readers));
        }
        return operation.build();
    }

    WriteOperation buildDelete(ByteString documentKey) {
        requireAbsent(text, "text", "delete");
        requireAbsent(title, "title", "delete");
        requireAbsent(readers, "readers", "delete");
        requireAbsent(attributes, "attributes", "delete");
        return createBuilder(documentKey)
                .setDelete(DeleteDocument.getDefaultInstance())
                .build();
    }

    WriteOperation buildRestriction(ByteString documentKey) {
        requireAbsent(text, "text", "restriction");
        requireAbsent(title, "title", "restriction");
        requireAbsent(attributes, "attributes", "restriction");
        Restriction.Builder restriction = Restriction.newBuilder();
        if (sourceVersion != null) {
            restriction.setSourceVersion(sourceVersion);
        }
        sourceVersion = null;
        return createBuilder(documentKey)
                .setPatch(PatchDocument.newBuilder().setReaders(JsonInput.requireField(readers, "readers")))
                .setRestriction(restriction)
                .build();
    }

    WriteOperation buildRestore(ByteString documentKey, RecordJson record) {
        requireAbsent(ifVersion, "if_version", "restore");
        Restore.Builder restore =
                record.createRestore(sourceVersion, text, createHeader().build(), readers);
        sourceVersion = null;
        if (!record.isDeleted()) {
            return buildPut(documentKey).toBuilder().setRestore(restore).build();
        }
        requireAbsent(text, "text", "deleted record");
        return createBuilder(documentKey)
                .setDelete(DeleteDocument.getDefaultInstance())
                .setRestore(restore)
                .build();
    }

    private WriteOperation.Builder createBuilder(ByteString documentKey) {
        WriteOperation.Builder operation =
                WriteOperation.newBuilder().setKey(documentKey).setBulk(bulk);
        if (ifDeletedVersion != null) {
            operation.setIfDeletedVersion(ifDeletedVersion);
            if (maxOverwrittenVersion != null) {
                operation.setMaxOverwrittenVersion(maxOverwrittenVersion);
            }
        }
        if (ifVersion != null) {
            operation.setIfVersion(ifVersion);
        }
        if (sourceTimeMillis != null) {
            if (sourceVersion == null) {
                throw ApiException.ofInvalidRequest("source_time_ms needs a put, patch or delete with source_version");
            }
            operation.setSourceTimeMillis(sourceTimeMillis);
        }
        if (sourceVersion != null) {
            PutDocument content = normalizeContent();
            operation.setSourceVersion(sourceVersion).setOperationDigest(computeDigest(content, readers));
            if (text != null && (readers == null || readers.equals(DEFAULT_READERS))) {
                operation.setEquivalentDigest(computeDigest(content, readers == null ? DEFAULT_READERS : null));
            }
        }
        return operation;
    }

    /**
     * Returns what the client sent, after defaults and with a hash for the text, and not the chunks or the compressed
     * page, which a later release can compute differently. The order of attributes and the notation of numbers do not
     * matter.
     */
    private PutDocument normalizeContent() {
        return normalizeContent(text, createHeader());
    }

    static PutDocument normalizeContent(byte @Nullable [] text, DocumentHeaderOrBuilder header) {
        PutDocument.Builder content = PutDocument.newBuilder();
        if (text != null) {
            content.setEditedText(ChunkHash.hashText(text, 0, text.length).toBytes());
        }
        return content.setHeader(DocumentHeader.newBuilder()
                        .setTitleBytes(header.getTitleBytes())
                        .addAllAttributes(Attributes.normalizeList(header.getAttributesList())))
                .build();
    }

    private DocumentHeader.Builder createHeader() {
        return DocumentHeader.newBuilder()
                .setTitleBytes(title == null ? ByteString.EMPTY : title)
                .addAllAttributes(attributes == null ? List.of() : attributes);
    }

    /** The digest is cryptographic, because a write with an equal one is acknowledged as a retry and has no effect. */
    static ByteString computeDigest(PutDocument content, @Nullable StringList readers) {
        byte[] bytes = (readers == null
                        ? content
                        : content.toBuilder().setReaders(readers).build())
                .toByteArray();
        return ChunkHash.hashText(bytes, 0, bytes.length).toBytes();
    }

    private static void requireAbsent(@Nullable Object value, String name, String operation) {
        if (value != null) {
            throw ApiException.ofInvalidRequest("unknown field \"" + name + "\" for a " + operation);
        }
    }
}
