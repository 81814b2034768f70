package com.worthwise.gateway.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.ChunkContext;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.text.ChunkList;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A candidate that passed every check, with the metadata row that is pinned for its document. */
record Hit(
        Candidate candidate,
        DocumentMetadata row,
        ChunkList chunks,
        int chunkIndex,
        ByteString text,
        @Nullable ChunkContext context) {
    Hit(Candidate candidate, DocumentMetadata row, ChunkList chunks, int chunkIndex, ByteString text) {
        this(candidate, row, chunks, chunkIndex, text, null);
    }

    DocumentHeader parseHeader() {
        try {
            return DocumentHeader.parseFrom(row.getTitleAndAttributes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Hit copyText() {
        return new Hit(candidate, row, chunks, chunkIndex, ByteString.copyFrom(text.asReadOnlyByteBuffer()));
    }

    static void writeFields(JsonGenerator json, Hit hit) throws IOException {
        DocumentHeader header = hit.parseHeader();
        json.writeStringField("document_id", Keys.getDocumentId(hit.candidate.getDocumentKey()));
        json.writeNumberField("version", hit.row.getVersion());
        json.writeNumberField("chunk_index", hit.chunkIndex);
        json.writeStringField("chunk_hash", hit.chunks.getHash(hit.chunkIndex).toString());
        JsonOutput.writeTextField(json, "title", header.getTitleBytes());
        json.writeNumberField("start_byte", hit.chunks.getStartByte(hit.chunkIndex));
        JsonOutput.writeTextField(json, "text", hit.text);
        if (hit.context != null) {
            json.writeObjectFieldStart("context");
            json.writeNumberField("start_byte", hit.context.getStartByte());
            JsonOutput.writeTextField(json, "text", hit.context.getText());
            json.writeEndObject();
        }
        AttributeJson.writeAttributesField(json, header.getAttributesList());
        json.writeNumberField("score", Math.clamp(hit.candidate.getScore(), -1f, 1f));
    }
}
