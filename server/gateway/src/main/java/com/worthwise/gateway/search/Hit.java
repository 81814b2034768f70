package com.worthwise.gateway.search;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.AttributeJson;
import com.worthwise.gateway.http.JsonBuffer;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.ChunkContext;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.text.ChunkHash;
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
    private static final byte[] VERSION_PREFIX = ",\"version\":".getBytes(US_ASCII);
    private static final byte[] CHUNK_INDEX_PREFIX = ",\"chunk_index\":".getBytes(US_ASCII);
    private static final byte[] CHUNK_HASH_PREFIX = ",\"chunk_hash\":\"".getBytes(US_ASCII);
    private static final byte[] TITLE_PREFIX = "\",\"title\":".getBytes(US_ASCII);
    private static final byte[] START_BYTE_PREFIX = ",\"start_byte\":".getBytes(US_ASCII);
    private static final byte[] TEXT_PREFIX = ",\"text\":".getBytes(US_ASCII);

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
        JsonBuffer output = JsonOutput.startField(json, "document_id");
        output.appendString(Keys.getDocumentIdBytes(hit.candidate.getDocumentKey()));
        output.append(VERSION_PREFIX).appendNumber(hit.row.getVersion());
        output.append(CHUNK_INDEX_PREFIX).appendNumber(hit.chunkIndex);
        ChunkHash hash = hit.chunks.getHash(hit.chunkIndex);
        output.append(CHUNK_HASH_PREFIX).appendHex(hash.high()).appendHex(hash.low());
        output.append(TITLE_PREFIX).appendString(header.getTitleBytes());
        output.append(START_BYTE_PREFIX).appendNumber(hit.chunks.getStartByte(hit.chunkIndex));
        output.append(TEXT_PREFIX).appendString(hit.text);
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
