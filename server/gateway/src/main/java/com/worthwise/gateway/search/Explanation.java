package com.worthwise.gateway.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.worthwise.protocol.message.EmbeddingState;
import com.worthwise.protocol.message.GetDocumentResponse;
import com.worthwise.protocol.text.ChunkList;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why a search did or did not return one document.
 *
 * @param stored the document as the log had it after the search
 * @param embedding null unless a vector replica has answered for that version
 */
record Explanation(
        Reason reason,
        String detail,
        GetDocumentResponse stored,
        @Nullable EmbeddingState embedding) {
    /** Of several reasons for a missing document, the first applies. */
    enum Reason {
        ABSENT,
        READERS,
        FILTER,
        PENDING,
        REJECTED,
        PARTIAL,
        OUTRANKED,
        RETURNED
    }

    void writeField(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("explanation");
        json.writeStringField("reason", reason.name().toLowerCase(Locale.ROOT));
        json.writeStringField("detail", detail);
        if (stored.hasDocument()) {
            json.writeNumberField("version", stored.getDocument().getVersion());
            json.writeNumberField(
                    "chunk_count",
                    ChunkList.countChunks(stored.getDocument().getHeader().getChunkList()));
        } else if (stored.getWorkspace().getDeleted() || stored.getTombstoneVersion() > 0) {
            json.writeNumberField(
                    "deleted_version",
                    stored.getWorkspace().getDeleted()
                            ? stored.getWorkspace().getDeletedVersion()
                            : stored.getTombstoneVersion());
        }
        if (embedding != null) {
            json.writeNumberField("pending_chunk_count", embedding.getPendingChunkCount());
            json.writeNumberField("rejected_chunk_count", embedding.getRejectedChunkCount());
        }
        json.writeEndObject();
    }
}
