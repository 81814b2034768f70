package com.worthwise.gateway.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.DocumentMetadata;
import java.io.IOException;

/** A chunk that passed every check, with the metadata row that is pinned for its document. */
record Hit(
        ByteString documentKey, DocumentMetadata row, ChunkList chunks, int chunkIndex, ByteString text, float score) {
    static void writeFields(JsonGenerator json, Hit hit) throws IOException {
        DocumentHeader header = DocumentHeader.parseFrom(hit.row.getTitleAndAttributes());
        json.writeStringField("document_id", Keys.getDocumentId(hit.documentKey));
        json.writeNumberField("version", hit.row.getVersion());
        json.writeNumberField("chunk_index", hit.chunkIndex);
        json.writeStringField("chunk_hash", hit.chunks.getHash(hit.chunkIndex).toString());
        JsonOutput.writeTextField(json, "title", header.getTitleBytes());
        json.writeNumberField("start_byte", hit.chunks.getStartByte(hit.chunkIndex));
        JsonOutput.writeTextField(json, "text", hit.text);
        AttributeJson.writeAttributesField(json, header.getAttributesList());
        json.writeNumberField("score", Math.clamp(hit.score, -1f, 1f));
    }
}
